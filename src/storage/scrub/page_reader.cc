#include "storage/scrub/page_reader.h"

#include "base/memory/checksum.h"
#include "protocol/extents.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// The wait for records that are in flight.
constexpr Duration kPositionTimeout = 1s;

}  // namespace

Task<Result<rpc::Reply<wire::ExtentPage>>> read_replica_page(ShardContext& context, Replica& replica,
                                                             wire::ReadPageRequest request) {
  const ByteRange range{request.offset(), request.length()};
  CO_RETURN_IF_ERROR(wire::validate_range(range));
  const wire::Position minimum = wire::decode_position(request.minimum());
  const TimePoint deadline = get_time() + kPositionTimeout;
  while (replica.is_tombstone() || (!replica.make_readable(minimum) && !request.allows_lagging())) {
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition, "replica is behind: log_id={} position=({}, {})",
                           request.log_id(), minimum.epoch, minimum.sequence);
    }
    co_await sleep_for(10ms);
  }
  wire::ExtentPage header;
  const engine::LogState& log = replica.get_log();
  *header.mutable_committed() = wire::encode_position(log.applied);
  *header.mutable_epoch_ends() = wire::encode_positions(log.epoch_ends);
  header.set_metadata_crc32c(compute_crc32c(std::as_bytes(std::span(log.metadata))));
  header.set_is_lagging(!replica.contains_position(minimum) || replica.is_partly_copied() ||
                        replica.is_quarantined());
  header.set_is_verified(replica.is_verified() && !header.is_lagging());
  const ReplicaAttributes& attributes = replica.get_attributes();
  header.set_legacy_sequence(attributes.legacy_sequence());
  header.set_original_sequence(std::max(attributes.upgrade_sequence(), attributes.verified_sequence()));
  header.set_copied_sequence(attributes.copied_sequence());

  const uint64_t max_data_size =
      request.content() == wire::PAGE_CONTENT_VERSIONS ? 0 : std::max(request.max_data_size(), kBlockSize);
  CO_ASSIGN_OR_RETURN(engine::LogPage page, co_await context.engine.read_page(
                                                LogId(request.log_id()),
                                                {range, Sequence(request.after_sequence()), max_data_size}));
  header.set_next_offset(page.next_offset);
  const uint64_t data_size = get_total_size(page.data.payload);
  if (request.content() == wire::PAGE_CONTENT_CHECKSUMS) {
    for (const Buffer& buffer : std::exchange(page.data.payload, {})) {
      for (uint64_t offset = 0; offset < buffer.size(); offset += kSectorSize) {
        header.add_sector_crc32cs(compute_crc32c(buffer.as_span().subspan(offset, kSectorSize)));
      }
    }
    for (const engine::CorruptBlock& block : page.corrupt_blocks) {
      (*header.mutable_corrupt_block_crc32cs())[block.offset] = block.checksum;
    }
    context.statistics.scrubbed_bytes += data_size;
  }
  rpc::Reply<wire::ExtentPage> reply = encode_page(std::move(page.data));
  reply.message.MergeFrom(header);
  co_return std::move(reply);
}

}  // namespace handoff::storage
