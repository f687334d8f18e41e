#include "cli/commands/command_groups.h"
#include "cli/commands/standard_commands.h"

namespace handoff::cli {
namespace {

Result<Output> show_catalog(Invocation& invocation) {
  ASSIGN_OR_RETURN(const v1::Catalog catalog, invocation.call(client::kGetCatalog));
  Output output(catalog);
  output.set_columns("unconfirmed",
                     {{"KIND", "kind"}, {"NAME", "name"}, {"VM", "vm"}, {"VOLUME", "volume_id"}});
  return output;
}

Result<Output> confirm_records(Invocation& invocation) {
  if (invocation.has_argument("NAME") == invocation.has_argument("--all")) {
    return invocation.make_usage_error("pass either NAME or --all");
  }
  if (invocation.has_argument("--all") && invocation.has_argument("--force")) {
    return invocation.make_usage_error("--force needs a NAME");
  }
  v1::ConfirmRecordsRequest request;
  if (invocation.has_argument("--all")) {
    request.set_all(true);
  } else {
    request.set_name(invocation.get_string("NAME"));
  }
  request.set_force(invocation.has_argument("--force"));
  ASSIGN_OR_RETURN(const v1::RecordConfirmation confirmation,
                   invocation.call(client::kConfirmRecords, request));
  Output output(confirmation);
  output.set_columns("refused", {{"KIND", "kind"}, {"NAME", "name"}, {"REASON", "reason"}});
  if (confirmation.refused_count() > 0) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("{} records were not confirmed; the first: {}",
                                  confirmation.refused_count(), confirmation.refused(0).reason())});
  }
  return output;
}

}  // namespace

CommandGroup make_catalog_commands() {
  return {
      "catalog",
      "The replicated log that has the records of all VMs, disks and images",
      {
          {.verb = "show",
           .help = "Show the catalog's state, and the records that need a confirmation",
           .examples = {""},
           .run = show_catalog},
          {.verb = "confirm",
           .help = "After a recovery of the catalog, make records usable again",
           .parameters = {{"NAME", kNameType, "A VM with its disks, a disk or an image"},
                          {"--all", kFlagType, "Every record that nothing contradicts"},
                          {"--force", kFlagType,
                           "Remove an outdated record and keep its data; apply another contradicted one"}},
           .examples = {"web", "--all"},
           .run = confirm_records,
           .notes = "A confirmed record takes effect: a VM starts or stops as it says."},
      }};
}

}  // namespace handoff::cli
