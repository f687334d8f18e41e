#include <thread>

#include "cli/commands/command_groups.h"
#include "cli/commands/file_transfer.h"

namespace handoff::cli {
namespace {

constexpr Duration kCatalogReplayTimeout = 5min;

Result<Output> check_reboot(Invocation& invocation) {
  v1::CheckStorageRebootRequest request;
  const std::vector<std::string>& names = invocation.get_strings("NAME");
  request.mutable_names()->Assign(names.begin(), names.end());
  ASSIGN_OR_RETURN(const v1::StorageRebootCheck check, invocation.call(client::kCheckStorageReboot, request));
  Output output(check);
  if (!check.is_safe()) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("not safe to reboot: {} logs would have no current quorum",
                                  check.blocking_log_count())});
  }
  return output;
}

Result<Output> declare_server_lost(Invocation& invocation) {
  v1::DeclareLostRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_accepts_data_loss(invocation.has_argument("--accept-data-loss"));
  ASSIGN_OR_RETURN(const v1::StorageServer server,
                   invocation.call(client::kDeclareStorageServerLost, request));
  return Output(server);
}

Result<Output> rebalance_storage(Invocation& invocation) {
  ASSIGN_OR_RETURN(const v1::RebalancePlan plan, invocation.call(client::kRebalanceStorage));
  return Output(plan);
}

Result<Output> verify_storage(Invocation& invocation) {
  v1::VerifyStorageRequest request;
  request.set_disk(invocation.get_string("--disk"));
  request.set_image(invocation.get_string("--image"));
  ASSIGN_OR_RETURN(const v1::StorageVerification verification,
                   invocation.call(client::kVerifyStorage, request));
  Output output(verification);
  if (verification.mismatched_log_count() > 0) {
    output.set_error(
        {ErrorCode::kCorruption, fmt::format("the replicas of {} logs differed or were corrupt; run the "
                                             "command again to see what was not repaired",
                                             verification.mismatched_log_count())});
  } else if (verification.unverified_log_count() > 0) {
    output.set_error({ErrorCode::kUnavailable,
                      fmt::format("{} logs could not be compared", verification.unverified_log_count())});
  }
  return output;
}

Result<> wait_for_recovered_catalog(Invocation& invocation) {
  for (const auto deadline = std::chrono::steady_clock::now() + kCatalogReplayTimeout;;) {
    ASSIGN_OR_RETURN(const v1::Catalog catalog, invocation.call(client::kGetCatalog));
    if (!catalog.status().is_read_only()) {
      return {};
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kFailedPrecondition, "the catalog's log was recovered, but {}",
                        catalog.status().reason());
    }
    std::this_thread::sleep_for(200ms);
  }
}

Result<Output> recover_storage(Invocation& invocation) {
  v1::RecoverStorageRequest request;
  request.set_disk(invocation.get_string("--disk"));
  request.set_image(invocation.get_string("--image"));
  request.set_is_dry_run(invocation.has_argument("--dry-run"));
  request.set_accepts_data_loss(invocation.has_argument("--accept-data-loss"));
  request.set_takes_catalog_from_etcd(invocation.has_argument("--catalog-from-etcd"));
  ASSIGN_OR_RETURN(v1::StorageRecovery recovery, invocation.call(client::kRecoverStorage, request));
  if (recovery.is_incomplete() && recovery.catalog().state() == v1::RECOVERY_STATE_RECOVERED) {
    const v1::LogRecovery catalog = recovery.catalog();
    RETURN_IF_ERROR(wait_for_recovered_catalog(invocation));
    request.clear_takes_catalog_from_etcd();
    ASSIGN_OR_RETURN(recovery, invocation.call(client::kRecoverStorage, request));
    *recovery.mutable_catalog() = catalog;
  }
  Output output(recovery);
  output.set_columns("logs", {{"SUBJECT", "subject"},
                              {"VM", "vm"},
                              {"STATE", "state"},
                              {"SOURCE", "source"},
                              {"LOSS", "data_loss"},
                              {"LOST WRITES", "loss_description"},
                              {"REASON", "reason"}});
  if (!recovery.has_catalog()) {
    output.hide_in_text({"catalog", "is_incomplete"});
  }
  if (const v1::LogRecovery& catalog = recovery.catalog(); !catalog.reason().empty()) {
    output.set_error({ErrorCode::kFailedPrecondition, "cannot recover the catalog: " + catalog.reason()});
  } else if (!request.is_dry_run() && !request.accepts_data_loss() &&
             catalog.data_loss() != v1::DATA_LOSS_NONE) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      "nothing was recovered, because the catalog may lose commands; pass --accept-data-loss "
                      "to recover it"});
  } else if (!request.is_dry_run() && recovery.lossy_log_count() > 0 && !request.accepts_data_loss()) {
    output.set_error(
        {ErrorCode::kFailedPrecondition, fmt::format("no log was recovered, because {} logs may lose flushed "
                                                     "writes; pass --accept-data-loss to recover them",
                                                     recovery.lossy_log_count())});
  } else if (recovery.blocked_log_count() + recovery.failed_log_count() > 0) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("{} logs are blocked and {} have failed", recovery.blocked_log_count(),
                                  recovery.failed_log_count())});
  }
  return output;
}

Result<Output> list_unrecorded_volumes(Invocation& invocation) {
  ASSIGN_OR_RETURN(const v1::StoredVolumeList list, invocation.call(client::kListUnrecordedVolumes));
  Output output(list);
  output.set_columns("volumes", {{"VOLUME", "volume_id"},
                                 {"KIND", "kind"},
                                 {"ORIGINAL NAME", "original_name"},
                                 {"SIZE", "size"},
                                 {"CREATED", "create_time"}});
  return output;
}

}  // namespace

CommandGroup make_storage_commands() {
  const ObjectKind server{"storage server", "storage-0"};
  const Columns columns{
      {"NAME", "name"},       {"STATE", "state"},           {"DECOMMISSIONING", "is_decommissioning"},
      {"ZONE", "zone"},       {"DOMAIN", "failure_domain"}, {"REPLICAS", "replica_count"},
      {"LIVE", "live_bytes"}, {"USED", "used_bytes"},       {"CAPACITY", "capacity_bytes"},
      {"FULL", "is_full"},    {"ADDRESS", "address"}};
  return {
      "storage",
      "Storage servers and their replicas",
      {
          make_list_command("List storage servers", client::kListStorageServers, columns),
          server.make_command("show", "Show a storage server", client::kGetStorageServer),
          {.verb = "check-reboot",
           .help = "Exit with 0 only if every log keeps a current quorum without these servers",
           .parameters = {{"NAME", kNameType, "Servers that would be down at the same time",
                           Arity::kOneOrMore}},
           .examples = {"storage-0"},
           .run = check_reboot},
          server.make_command("decommission", "Start to move every replica off a server",
                              client::kDecommissionStorageServer),
          server.make_command("recommission", "Let a decommissioned server receive replicas again",
                              client::kRecommissionStorageServer),
          {.verb = "declare-lost",
           .help = "Rebuild the replicas of a server that is down, empty or damaged",
           .parameters = {{"NAME", kNameType, "The storage server"},
                          {"--accept-data-loss", kFlagType,
                           "Also continue the logs whose last flushed writes may be only on that server"}},
           .examples = {"storage-0", "storage-0 --accept-data-loss"},
           .run = declare_server_lost},
          {.verb = "rebalance",
           .help = "Start to move replicas from the fullest servers to the emptiest",
           .examples = {""},
           .run = rebalance_storage,
           .notes = "'handoff cluster status' shows the moves as replica_health.repairing_log_count."},
          {.verb = "verify",
           .help = "Compare and repair replicas; exit with 0 only if all were compared and matched",
           .parameters = {{"--disk", kNameType, "Only this disk"}, {"--image", kNameType, "Only this image"}},
           .examples = {"", "--disk web-root"},
           .run = verify_storage},
          {.verb = "recover",
           .help = "Rebuild logs that have lost their quorum from their most advanced replica",
           .parameters = {{"--dry-run", kFlagType, "Only show what would be recovered, and what may be lost"},
                          {"--accept-data-loss", kFlagType, "Proceed although flushed writes may be lost"},
                          {"--catalog-from-etcd", kFlagType,
                           "Replace the catalog's records with those in etcd"},
                          {"--disk", kNameType, "Only this disk"},
                          {"--image", kNameType, "Only this image"}},
           .examples = {"--dry-run", "--disk web-root --accept-data-loss"},
           .run = recover_storage,
           .notes =
               "Use it only if the missing replicas will not return. One that returns later is deleted."},
          {.verb = "list-unrecorded",
           .help = "List the disks and images that servers have and the catalog lacks",
           .examples = {""},
           .run = list_unrecorded_volumes},
          make_volume_export_command(),
          server.make_delete_command("Remove a server that is down and empty from the inventory",
                                     client::kDeleteStorageServer),
      }};
}

}  // namespace handoff::cli
