#include "controller/storage/quorum_evidence.h"

#include "controller/catalog/catalog.h"
#include "controller/context/host_client.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"

namespace handoff::controller {
namespace {

Task<Result<wire::LogEnd>> read_end_from_owner(const TermContext& context, wire::LogLayout log) {
  Inventory& inventory = context.inventory;
  const stored::Log& record = inventory.logs.at(LogId(log.log_id())).record;
  wire::ReadLogEndRequest request;
  request.set_group_id(record.group_id());
  if (const Disk* disk = find_owning_disk(inventory, record)) {
    request.set_group_id(disk->group_id);
  }
  CO_ASSIGN_OR_RETURN(const auto group, inventory.find_group(GroupId(request.group_id())));
  *request.mutable_log() = std::move(log);
  HostClient hosts(context);
  co_return co_await hosts.call(group->record.owner().host(), wire::kReadLogEnd, std::move(request));
}

}  // namespace

Task<wire::QuorumEvidence> read_quorum_evidence(const TermContext& context, wire::LogLayout log) {
  if (!context.inventory.logs.contains(LogId(log.log_id()))) {
    co_return wire::QuorumEvidence();
  }
  // The evidence in `log` may be as old as the start of a copy.
  wire::LogLayout current = build_log_layout(context.inventory, LogId(log.log_id()));
  wire::QuorumEvidence evidence = wire::get_quorum_evidence(current);
  if (context.inventory.logs.at(LogId(log.log_id())).record.is_catalog()) {
    context.catalog.add_evidence(log, evidence);
  } else if (evidence.end_source == wire::KnownEnd::kNone) {
    *current.mutable_membership() = log.membership();
    if (const auto end = co_await read_end_from_owner(context, std::move(current))) {
      evidence.end_source = wire::KnownEnd::kFromOwner;
      evidence.end = wire::decode_position(end->committed());
      evidence.max_promised_epoch = Epoch(end->epoch());
    }
  }
  co_return std::move(evidence);
}

}  // namespace handoff::controller
