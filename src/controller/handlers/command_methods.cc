#include "controller/handlers/handler_support.h"

namespace handoff::controller {
namespace {

Task<Result<v1::Command>> get_command(LeadershipTerm& term, const v1::OperationRequest& request) {
  return term.commands.wait_for_command(request.id(), get_wait_deadline(request));
}

Result<v1::CommandList> list_commands(LeadershipTerm& term, const v1::ListCommandsRequest& request) {
  ASSIGN_OR_RETURN(const uint64_t last_id, parse_page_token(request.page_token()));
  v1::CommandList list;
  fill_page(term.inventory.commands, last_id, list, [&](const Command& entry) -> v1::Command* {
    const stored::Command& record = entry.record;
    if (request.only_pending() && record.status().state() != v1::COMMAND_STATE_PENDING) {
      return nullptr;
    }
    v1::Command& command = *list.add_commands() = record.status();
    command.clear_response();
    return &command;
  });
  return list;
}

}  // namespace

void add_command_methods(ApiRouter& router) {
  router.add_method("GetCommand", get_command);
  router.add_method("ListCommands", list_commands);
}

}  // namespace handoff::controller
