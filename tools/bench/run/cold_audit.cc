#include "tools/bench/run/cold_audit.h"

#include <bit>
#include <random>

#include "base/io/combinators.h"
#include "base/runtime/shard_group.h"
#include "host/nbd/client.h"
#include "tools/bench/run/final_checks.h"

namespace handoff::bench {
namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kQueueDepth = 8;

// Each doubling of the size limit is half as likely, so that every size covers about the same share of the
// data. The order is random, because readahead would merge sequential reads.
std::vector<ByteRange> plan_reads(const checker::DiskAudit& audit, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<ByteRange> reads;
  for (const checker::AuditRange& range : audit.get_written_ranges()) {
    const uint64_t end_offset = range.offset + range.length;
    for (uint64_t offset = range.offset; offset < end_offset; offset = reads.back().end()) {
      const uint64_t max_sector_count = uint64_t{8} << std::min(std::countr_zero(random()), 8);
      reads.push_back(
          {offset, std::min((1 + random() % max_sector_count) * kSectorSize, end_offset - offset)});
    }
  }
  std::ranges::shuffle(reads, random);
  return reads;
}

Task<Result<>> read_disk(RunContext& context, Network& network, std::string uri,
                         const checker::DiskAudit& audit, Synchronized<AuditReport>& shared_report) {
  CO_ASSIGN_OR_RETURN(const auto device, co_await nbd::connect_to_uri(network, std::move(uri)));
  const checker::AuditMode mode = get_audit_mode(context, audit);
  std::vector<ByteRange> reads = plan_reads(audit, context.plan.seed ^ audit.get_disk().volume_id);
  const auto read_remaining_ranges = [&]() -> Task<Result<>> {
    while (!reads.empty()) {
      CO_RETURN_IF_ERROR(context.cancellation.check_cancelled());
      const ByteRange range = reads.back();
      reads.pop_back();
      CO_ASSIGN_OR_RETURN(
          const BufferList data,
          co_await run_with_timeout(device->read(range), context.scenario.step_timeout, "a read"));
      const checker::ViolationList violations =
          audit.check_contents(range.offset, concatenate_buffers(data).as_span(), mode);
      const auto report = shared_report.lock();
      report->violations.merge(violations);
      ++report->cold_read_count;
      report->cold_read_bytes += range.length;
    }
    co_return {};
  };
  std::vector<Task<Result<>>> tasks;
  std::generate_n(std::back_inserter(tasks), kQueueDepth, std::ref(read_remaining_ranges));
  co_return co_await run_all(std::move(tasks));
}

Result<> audit_through_host(RunContext& context, const std::string& host_name,
                            const checker::DiskAudit& audit, Synchronized<AuditReport>& report) {
  v1::AttachDiskRequest attach_request;
  attach_request.set_name(audit.get_disk().name);
  attach_request.set_host(host_name);
  ASSIGN_OR_RETURN(const v1::Attachment attachment, context.call_api(client::kAttachDisk, attach_request));
  ASSIGN_OR_RETURN(const auto shards, ShardGroup::start({}));
  RETURN_IF_ERROR(shards->run_and_wait(0, [&] {
    return read_disk(context, shards->get_runtime(0).get_network(), attachment.nbd_uri(), audit, report);
  }));
  v1::DetachDiskRequest detach_request;
  detach_request.set_name(audit.get_disk().name);
  RETURN_IF_ERROR(context.call_api(client::kDetachDisk, detach_request));
  return {};
}

}  // namespace

Result<> run_cold_audit(RunContext& context, std::span<const checker::DiskAudit> audits,
                        Synchronized<AuditReport>& report) {
  context.report_progress("restarting the storage servers, and reading {} disks through NBD", audits.size());
  for (const PlannedVm& vm : context.plan.vms) {
    v1::DeleteVmRequest request;
    request.set_name(vm.name);
    RETURN_IF_ERROR(context.call_api(client::kDeleteVm, request));
  }
  RETURN_IF_ERROR(context.testbed.restart_storage_servers(context.scenario.fleet));
  RETURN_IF_ERROR(context.wait_until([&] { return check_replica_health(context); }));
  return run_concurrently(audits.size(), kThreadCount, [&](size_t index) {
    const std::string& host_name = context.host_names[index % context.host_names.size()];
    return add_error_context(audit_through_host(context, host_name, audits[index], report),
                             "read disk " + audits[index].get_disk().name);
  });
}

}  // namespace handoff::bench
