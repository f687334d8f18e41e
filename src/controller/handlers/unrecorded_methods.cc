// The only way to remove a group or a log that has no record and no tombstone.

#include "common/log.h"
#include "controller/handlers/handler_support.h"
#include "io/combinators.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentDeletionCount = 64;

// Returns the ID of a log, group or volume, and those of the logs and the group that belong to that object.
std::set<uint64_t> expand_id(const UnrecordedLogs& logs, uint64_t id) {
  std::set<uint64_t> ids{id};
  for (const auto& [log_id, log] : logs) {
    const stored::LogLabel& label = log.label;
    const stored::Volume& volume = label.has_image() ? label.image().volume() : label.disk().volume();
    if (label.has_group() && (id == log_id || id == label.group().id())) {
      ids.insert({log_id, label.group().id()});
    } else if (id == volume.id() || contains_value(volume.log_ids(), id)) {
      ids.insert(volume.log_ids().begin(), volume.log_ids().end());
    }
  }
  return ids;
}

// The tombstones let the replica scan remove the replicas of the servers that are down.
Task<Result<>> delete_replicas(Term& term, const UnrecordedLog& log) {
  log_warning("deleting on the operator's command: {}", describe_unrecorded_log(term.inventory, log));
  for (const uint64_t server_id : log.holder_ids) {
    CO_RETURN_IF_ERROR(co_await repair::remove_replica(
        term.context.clients, term.inventory.servers.at(server_id).get_descriptor(), log.layout.log_id(), 0));
  }
  co_return {};
}

Task<Result<v1::UnrecordedDeletion>> delete_unrecorded(Term& term,
                                                       const v1::DeleteUnrecordedRequest& request) {
  if (request.all() == (request.id() != 0)) {
    co_return make_error(ErrorCode::kInvalidArgument, "pass either an ID or 'all': id={} all={}",
                         request.id(), request.all());
  }
  const LogSearch search = co_await search_unrecorded_logs(term.context);
  const std::set<uint64_t> ids = request.all() ? std::set<uint64_t>() : expand_id(search.logs, request.id());
  const auto is_selected = [&](uint64_t id) { return request.all() || ids.contains(id); };
  // A leader that has been deposed takes the logs and groups of its successor for unrecorded.
  co_await term.inventory.confirm_leadership();

  v1::UnrecordedDeletion deletion;
  for (const UnrecordedGroups::Entry& entry : term.unrecorded_groups.list_groups()) {
    if (is_selected(entry.group_id)) {
      CO_RETURN_IF_ERROR(co_await term.unrecorded_groups.close_group(entry));
      deletion.set_group_count(deletion.group_count() + 1);
    }
  }
  std::vector<uint64_t> log_ids;
  bool has_ownership_log = false;
  for (const auto& [log_id, log] : search.logs) {
    if (is_selected(log_id)) {
      log_ids.push_back(log_id);
      has_ownership_log |= log.label.has_group();
    }
  }
  deletion.set_log_count(log_ids.size());
  if (!request.all() && log_ids.empty() && deletion.group_count() == 0) {
    co_return make_error(ErrorCode::kNotFound,
                         "no server or host that is up has an unrecorded log, volume or group with id={}",
                         request.id());
  }
  Result<> result;
  co_await run_for_each(std::move(log_ids), kMaxConcurrentDeletionCount, [&](uint64_t log_id) -> Task<> {
    if (Result<> removal = co_await delete_replicas(term, search.logs.at(log_id)); !removal) {
      result = std::move(removal);
    }
  });
  // An owner that does not report may serve the disks until its storage lease ends.
  co_await sleep_for(has_ownership_log ? wire::kLeaseDuration : 0s);
  co_await term.scanner.request_scan().wait();
  CO_RETURN_IF_ERROR(result);
  co_return deletion;
}

}  // namespace

void add_unrecorded_methods(ApiRouter& router) { router.add_method("DeleteUnrecorded", delete_unrecorded); }

}  // namespace handoff::controller
