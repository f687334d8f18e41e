#include "tests/support/simulator/files/simulated_file.h"

#include "base/common/scope_exit.h"
#include "base/memory/checksum.h"
#include "tests/support/simulator/elided_bytes.h"

namespace handoff::sim {

Result<> SimulatedFile::check_alignment(uint64_t offset, const Buffer& buffer) const {
  const uint64_t address_remainder = reinterpret_cast<uintptr_t>(buffer.data()) % kBlockSize;
  if (is_direct_ && (offset % kBlockSize != 0 || buffer.size() % kBlockSize != 0 || address_remainder != 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unaligned direct I/O: path={} offset={} length={} address_remainder={}", path_, offset,
                      buffer.size(), address_remainder);
  }
  return {};
}

Result<> SimulatedFile::check_usable() const {
  if (generation_ != disk_.generation_) {
    return make_error(ErrorCode::kIoError, "file was opened before a crash or disk replacement: path={}",
                      path_);
  }
  return {};
}

Task<Result<>> SimulatedFile::delay_operation(Duration latency, uint64_t size) {
  CO_RETURN_IF_ERROR(co_await disk_.delay_operation(latency, size));
  co_return check_usable();
}

Task<Result<size_t>> SimulatedFile::read_at(uint64_t offset, Buffer destination) {
  CO_RETURN_IF_ERROR(check_alignment(offset, destination));
  CO_RETURN_IF_ERROR(co_await delay_operation(disk_.options_.read_latency, destination.size()));
  if (disk_.failing_read_count_ > 0) {
    --disk_.failing_read_count_;
    co_return make_system_error(EIO, "read " + path_);
  }
  const size_t read_size = inode_->get_contents().read_at(offset, destination.as_span());
  ++disk_.statistics_.read_count;
  disk_.statistics_.read_bytes += read_size;
  co_return read_size;
}

Task<Result<>> SimulatedFile::write_at(uint64_t offset, BufferList buffers) {
  CO_RETURN_IF_ERROR(co_await write_change(offset, std::move(buffers)));
  co_return {};
}

Task<Result<uint64_t>> SimulatedFile::write_change(uint64_t offset, BufferList buffers) {
  for (const Buffer& buffer : buffers) {
    CO_RETURN_IF_ERROR(check_alignment(offset, buffer));
  }
  const size_t size = get_total_size(buffers);
  if (size == 0) {
    co_return 0;
  }
  // The write takes effect halfway through its latency, so a cancelled write may or may not take effect.
  const Duration half_latency = disk_.options_.write_latency / 2;
  CO_RETURN_IF_ERROR(co_await delay_operation(half_latency, size));
  CO_RETURN_IF_ERROR(disk_.reserve_space(*inode_, offset + size));
  // A stored marker could be read with less than its payload, and would then elide the real bytes after it.
  const BufferList parts = copy_around_elided_bytes(buffers, /*should_keep_markers=*/false);
  disk_.scheduler_.add_to_trace(compute_crc32c(parts));
  ++disk_.statistics_.write_count;
  disk_.statistics_.written_bytes += size;
  const uint64_t sequence = inode_->write_at(offset, PackedBuffer(parts));
  const ScopeExit complete([inode = inode_, sequence] { inode->mark_completed(sequence); });
  CO_RETURN_IF_ERROR(co_await delay_operation(half_latency));
  co_return sequence;
}

Task<Result<>> SimulatedFile::delay_sync(uint64_t sequence) {
  CO_RETURN_IF_ERROR(co_await delay_operation(disk_.options_.sync_latency));
  ++disk_.statistics_.sync_count;
  if (std::exchange(disk_.should_fail_next_sync_, false)) {
    inode_->discard_changes(sequence);
    co_return make_system_error(EIO, "sync " + path_);
  }
  co_return {};
}

Task<Result<>> SimulatedFile::sync_data() {
  const uint64_t sequence = inode_->get_completed_sequence();
  CO_RETURN_IF_ERROR(co_await delay_sync(sequence));
  inode_->sync_changes(sequence);
  co_return {};
}

// As with RWF_DSYNC on a device with FUA, earlier writes stay unsynced.
Task<Result<>> SimulatedFile::write_durably_at(uint64_t offset, BufferList buffers) {
  CO_ASSIGN_OR_RETURN(const uint64_t sequence, co_await write_change(offset, std::move(buffers)));
  CO_RETURN_IF_ERROR(co_await delay_sync(sequence));
  inode_->sync_change(sequence);
  co_return {};
}

Task<Result<>> SimulatedFile::allocate(uint64_t size) {
  CO_RETURN_IF_ERROR(co_await delay_operation(disk_.options_.write_latency));
  if (size > inode_->get_contents().get_size()) {
    CO_RETURN_IF_ERROR(disk_.reserve_space(*inode_, size));
    inode_->mark_completed(inode_->set_size(size));
  }
  co_return {};
}

Task<Result<uint64_t>> SimulatedFile::get_size() {
  CO_RETURN_IF_ERROR(check_usable());
  co_return inode_->get_contents().get_size();
}

}  // namespace handoff::sim
