// The only way to remove a group or a log that has no record and no tombstone.

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "controller/handlers/catalog_methods.h"
#include "controller/handlers/handler_support.h"
#include "controller/state/layer_chain.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentDeletionCount = 64;
constexpr Duration kCloseTimeout = 30s;

// Returns the ID of a log, group or volume, and those of the logs and the group that belong to that object.
std::set<uint64_t> expand_id(const UnrecordedLogs& logs, uint64_t id) {
  std::set<uint64_t> ids{id};
  for (const auto& [log_id, log] : logs) {
    const stored::LogLabel& label = log.label;
    const stored::Volume& volume = get_labeled_volume(label);
    if (label.has_group() && (id == log_id || id == label.group().id())) {
      ids.insert({log_id, label.group().id()});
    } else if (id == get_labeled_id(label) || contains_value(volume.log_ids(), id) ||
               contains_value(log.resized_log_ids, id)) {
      ids.insert(volume.log_ids().begin(), volume.log_ids().end());
      ids.insert(log.resized_log_ids.begin(), log.resized_log_ids.end());
    }
  }
  return ids;
}

// The deletion of an image or a layer would also destroy the volumes above it, which `ids` do not select.
Result<> check_has_no_clone(const UnrecordedLogs& logs, const std::set<uint64_t>& ids) {
  std::set<uint64_t> volume_ids;
  for (const auto& [log_id, log] : logs) {
    if (get_labeled_id(log.label) != 0 && ids.contains(log_id)) {
      volume_ids.insert(get_labeled_id(log.label));
    }
  }
  for (const auto& [log_id, log] : logs) {
    const stored::LogLabel& label = log.label;
    const bool is_on_image = !label.has_group() && !label.volume_ids().empty();
    if (volume_ids.contains(get_labeled_base_id(label))) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the {} is the base of disk {}; export and delete that first: volume_id={:016x}",
                        is_on_image ? "image" : "layer",
                        label.has_layer() ? label.layer().disk() : label.disk().name(),
                        uint64_t{get_labeled_id(label)});
    }
  }
  return {};
}

// Fails if the host's group, which `layout` describes, reads or writes one of log_ids.
Result<> check_group_lacks_logs(const Inventory& inventory, const std::string& host_name,
                                const wire::GroupLayout& layout, const std::set<LogId>& log_ids) {
  const auto has_selected_log = [&](const wire::VolumeLayout& volume) {
    return std::ranges::any_of(
        volume.logs(), [&](const wire::LogLayout& log) { return log_ids.contains(LogId(log.log_id())); });
  };
  for (const wire::DiskLayout& disk : layout.disks()) {
    if (has_selected_log(disk.overlay()) || has_selected_log(disk.base()) ||
        std::ranges::any_of(disk.layers(), has_selected_log)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "disk {} on host {} uses that data; {}, and export the data afterwards",
          sanitize_reason(disk.name()), host_name,
          inventory.groups.contains(GroupId(layout.group_id()))
              ? "stop its VM or detach it"
              : fmt::format("shut its guest down, run 'handoff cluster delete-unrecorded --id {}'",
                            layout.group_id()));
    }
  }
  return {};
}

Task<Result<>> check_host_lacks_logs(LeadershipTerm& term, std::string host_name,
                                     const std::set<LogId>& log_ids, const std::set<GroupId>& closing_ids) {
  const auto fail_without_answer = [&](const Error& cause) -> Result<> {
    if (!term.inventory.cluster.may_lack_records() || !term.inventory.find_host(host_name)) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "host {0} may use that data; start it, or run 'handoff host delete {0}': {1}",
                      host_name, cause.message);
  };
  const Result<HostStatusPointer> status = co_await term.host_client.fetch_status(host_name);
  if (!status) {
    co_return fail_without_answer(status.error());
  }
  for (const wire::GroupStatus& group : (*status)->groups()) {
    if (closing_ids.contains(GroupId(group.group_id()))) {
      continue;
    }
    wire::DescribeGroupRequest request;
    request.set_group_id(group.group_id());
    if (const auto description = co_await term.host_client.call(host_name, wire::kDescribeGroup, request)) {
      CO_RETURN_IF_ERROR(check_group_lacks_logs(term.inventory, host_name, description->layout(), log_ids));
    } else if (description.error().code != ErrorCode::kNotFound) {
      co_return fail_without_answer(description.error());
    }
  }
  co_return {};
}

// Fails if a record, or a group other than closing_ids, may need one of log_ids. An unconfirmed record does
// not show its logs: a lost resize, snapshot, revert, merge or flattening has given it unrecorded ones.
Task<Result<>> check_data_is_unused(LeadershipTerm& term, const LogSearch& search, std::set<LogId> log_ids,
                                    std::set<GroupId> closing_ids) {
  if (log_ids.empty()) {
    co_return {};
  }
  if (const uint64_t count = describe_catalog(term).unconfirmed_count(); count > 0) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "unrecorded data may belong to the {} records that need a confirmation; run 'handoff "
        "catalog confirm --all' first",
        count);
  }
  if (term.inventory.cluster.may_lack_records()) {
    CO_RETURN_IF_ERROR(search.completeness);
  }
  std::vector<Task<Result<>>> checks;
  checks.reserve(term.inventory.hosts.size());
  for (const auto& [name, host] : term.inventory.hosts) {
    checks.push_back(check_host_lacks_logs(term, name, log_ids, closing_ids));
  }
  co_return co_await run_all(std::move(checks));
}

// False if a log of the group has permanently lost its quorum. No recovery covers a log without a record, so
// the owner would wait forever.
bool can_flush(const LogSearch& search, GroupId group_id) {
  if (!search.completeness) {
    return true;
  }
  const auto has_quorum = [&](uint64_t log_id) {
    const auto log = search.logs.find(LogId(log_id));
    return log != search.logs.end() &&
           wire::has_quorum(log->second.layout.membership(), [&](const wire::StorageServer& member) {
             return log->second.holder_ids.contains(ServerId(member.server_id()));
           });
  };
  const auto ownership_log = std::ranges::find(
      search.logs, group_id, [](const auto& entry) { return entry.second.label.group().id(); });
  if (ownership_log == search.logs.end() || !has_quorum(ownership_log->first)) {
    return false;
  }
  return std::ranges::all_of(search.logs | std::views::values, [&](const UnrecordedLog& log) {
    const stored::Volume& volume = log.label.disk().volume();
    return !contains_value(ownership_log->second.label.volume_ids(), get_disk_id(log.label.disk())) ||
           std::ranges::all_of(volume.log_ids(), has_quorum);
  });
}

// A host answers kTimeout while it flushes, and once more before it detaches a standalone disk.
Task<Result<>> close_until_deadline(LeadershipTerm& term, UnrecordedGroups::Entry entry, TimePoint deadline) {
  while (true) {
    const Result<> result = co_await term.unrecorded_groups.close_group(entry);
    if (result) {
      co_return {};
    }
    if (result.error().code != ErrorCode::kTimeout || get_time() >= deadline) {
      co_return make_error(ErrorCode::kPending, "group {} is not closed yet; repeat the command: {}",
                           entry.group_id, result.error().message);
    }
  }
}

Task<Result<>> close_groups(LeadershipTerm& term, const std::vector<UnrecordedGroups::Entry>& entries,
                            Duration timeout) {
  std::vector<Task<Result<>>> closes;
  closes.reserve(entries.size());
  for (const UnrecordedGroups::Entry& entry : entries) {
    closes.push_back(close_until_deadline(term, entry, get_time() + timeout));
  }
  for (const Result<>& result : co_await collect_results(std::move(closes))) {
    CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

// The tombstones let the replica scan remove the replicas of the servers that are down.
Task<Result<>> delete_replicas(LeadershipTerm& term, const UnrecordedLog& log) {
  log_warning("deleting on the operator's command: {}", describe_unrecorded_log(term.inventory, log));
  for (const ServerId server_id : log.holder_ids) {
    CO_RETURN_IF_ERROR(co_await repair::remove_replica(term.context.clients,
                                                       term.inventory.servers.at(server_id).get_descriptor(),
                                                       LogId(log.layout.log_id()), 0));
  }
  co_return {};
}

Task<Result<v1::UnrecordedDeletion>> delete_unrecorded(LeadershipTerm& term,
                                                       const v1::DeleteUnrecordedRequest& request) {
  if (request.all() == (request.id() != 0)) {
    co_return make_error(ErrorCode::kInvalidArgument, "pass either an ID or 'all': id={} all={}",
                         request.id(), request.all());
  }
  const LogSearch search = co_await search_unrecorded_logs(term.context);
  const std::set<uint64_t> ids = request.all() ? std::set<uint64_t>() : expand_id(search.logs, request.id());
  CO_RETURN_IF_ERROR(check_has_no_clone(search.logs, ids));
  const auto is_selected = [&](uint64_t id) { return request.all() || ids.contains(id); };
  // A leader that has been deposed takes the logs and groups of its successor for unrecorded.
  co_await term.inventory.confirm_leadership();

  std::vector<UnrecordedGroups::Entry> flushable_groups;
  std::vector<UnrecordedGroups::Entry> unflushable_groups;
  std::set<GroupId> closing_ids;
  for (const UnrecordedGroups::Entry& entry : term.unrecorded_groups.list_groups()) {
    if (is_selected(entry.group_id)) {
      closing_ids.insert(entry.group_id);
      (can_flush(search, entry.group_id) ? flushable_groups : unflushable_groups).push_back(entry);
    }
  }
  std::set<LogId> data_log_ids;
  for (const auto& [log_id, log] : search.logs) {
    if (is_selected(log_id) && !log.label.has_group()) {
      data_log_ids.insert(log_id);
    }
  }
  CO_RETURN_IF_ERROR(
      co_await check_data_is_unused(term, search, std::move(data_log_ids), std::move(closing_ids)));
  v1::UnrecordedDeletion deletion;
  deletion.set_group_count(flushable_groups.size() + unflushable_groups.size());
  CO_RETURN_IF_ERROR(co_await close_groups(term, flushable_groups, kCloseTimeout));
  // This ends their guests, and flushes what it can. The tombstones then end the ownership.
  std::ignore = co_await close_groups(term, unflushable_groups, 0s);

  std::vector<LogId> log_ids;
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
  co_await run_for_each(std::move(log_ids), kMaxConcurrentDeletionCount, [&](LogId log_id) -> Task<> {
    if (Result<> removal = co_await delete_replicas(term, search.logs.at(log_id)); !removal) {
      result = make_error(ErrorCode::kPending, "log {} is not deleted yet; repeat the command: {}", log_id,
                          removal.error().message);
    }
  });
  // An owner that does not report may serve the disks until its storage lease ends.
  co_await sleep_for(has_ownership_log ? wire::kLeaseDuration : 0s);
  term.unrecorded_readers.request_search();
  co_await term.scanner.request_scan().wait();
  CO_RETURN_IF_ERROR(result);
  CO_RETURN_IF_ERROR(co_await close_groups(term, unflushable_groups, kCloseTimeout));
  co_return deletion;
}

}  // namespace

void add_unrecorded_methods(ApiRouter& router) { router.add_method("DeleteUnrecorded", delete_unrecorded); }

}  // namespace handoff::controller
