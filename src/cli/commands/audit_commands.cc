#include "cli/commands/command_groups.h"
#include "cli/commands/standard_commands.h"

namespace handoff::cli {

CommandGroup make_audit_commands() {
  const Columns columns{{"ID", "id"},          {"TIME", "start_time"}, {"OPERATOR", "operator_name"},
                        {"CLIENT", "client"},  {"METHOD", "method"},   {"OUTCOME", "outcome"},
                        {"REQUEST", "request"}};
  return {"audit",
          "Who asked for drains and destructive commands",
          {make_list_command("List the latest 10,000 such requests", client::kListAuditEvents, columns)}};
}

}  // namespace handoff::cli
