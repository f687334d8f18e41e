#include "tools/guest/request_generator.h"

#include <bit>

namespace handoff::guest {
namespace {

using checker::Operation;
using checker::Purpose;
using checker::Request;

constexpr uint64_t kMinChunkSize = 64 * kKiB;
constexpr uint64_t kSequentialDirtyRequestSize = 64 * kKiB;
// Scattered initial dirty data takes one block in this many, unless it is spread over the disk.
constexpr uint64_t kScatterStride = 4;
// A multiple of every request alignment.
constexpr uint64_t kRegionAlignment = 1 * kMiB;

Request make_request(Operation operation, Purpose purpose, size_t disk_index, ByteRange range) {
  return {.operation = operation,
          .purpose = purpose,
          .disk_index = static_cast<uint16_t>(disk_index),
          .sector_count = static_cast<uint32_t>(range.length / kSectorSize),
          .first_sector = range.offset / kSectorSize};
}

ByteRange get_prefix(ByteRange range, uint64_t max_length) {
  return {range.offset, std::min(range.length, max_length)};
}

}  // namespace

RequestGenerator::RequestGenerator(const wire::CreateGuestRequest& config)
    : config_(config), spec_(config.spec()), chunk_size_(std::max(kMinChunkSize, spec_.alignment_bytes())) {
  for (const wire::RequestSize& size : spec_.sizes()) {
    total_size_weight_ += size.weight();
    chunk_size_ = std::max(chunk_size_, std::bit_ceil(size.bytes()));
  }
  uint64_t max_dirty_size = 0;
  for (const wire::GuestDisk& disk : config.disks()) {
    disks_.push_back(make_regions(disk));
    max_dirty_size = std::max(max_dirty_size, disks_.back().initial_dirty_set.get_size());
  }
  if (spec_.initial_dirty_bytes() > 0) {
    const uint64_t request_size = get_initial_dirty_request_size();
    initial_dirty_request_count_ = align_up(max_dirty_size, request_size) / request_size * disks_.size();
  }
  for (const wire::AgingPass& pass : spec_.aging_passes()) {
    for (size_t index = 0; index < disks_.size(); ++index) {
      const uint64_t count =
          align_up(disks_[index].working_set.get_size(), pass.stride_bytes()) / pass.stride_bytes();
      aging_passes_.push_back({&pass, index, ScatteredOrder(count)});
      initial_dirty_request_count_ += count;
    }
  }
}

// The other regions follow the hot set if the disk has room, so that only base_write_share overrides it.
RequestGenerator::DiskRegions RequestGenerator::make_regions(const wire::GuestDisk& disk) const {
  const uint64_t hot_size =
      spec_.base_share() > 0
          ? align_down(std::min({spec_.base_hot_set_bytes(), disk.base_size(), disk.size()}), kSectorSize)
          : 0;
  const uint64_t hot_end = align_up(hot_size, kRegionAlignment);
  const ByteRange region =
      hot_end < disk.size() ? ByteRange{hot_end, disk.size() - hot_end} : ByteRange{0, disk.size()};
  const auto make_set = [&](uint64_t size, uint64_t stride, uint64_t chunk_size) {
    return WorkingSet(spec_.spread_working_set() ? region : get_prefix(region, size * stride), size,
                      chunk_size);
  };

  const uint64_t dirty_size =
      std::max(kBlockSize, align_up(spec_.initial_dirty_bytes() / config_.disks_size(), kBlockSize));
  DiskRegions regions{
      .working_set = make_set(align_up(spec_.working_set_bytes(), kSectorSize), 1, chunk_size_),
      .initial_dirty_set = spec_.scatter_initial_dirty()
                               ? make_set(dirty_size, kScatterStride, kBlockSize)
                               : WorkingSet(get_prefix(region, dirty_size), dirty_size, dirty_size)};
  if (hot_size > 0) {
    regions.base_hot_set.emplace(ByteRange{0, hot_size}, hot_size, hot_size);
  }
  return regions;
}

RequestGenerator::Arrival RequestGenerator::generate_arrival(const wire::GuestState& state) const {
  Random random(state.seed(), state.arrival_index());
  size_t disk_index = random.generate_below(disks_.size());
  const bool is_base = disks_[disk_index].base_hot_set && random.generate_bool(spec_.base_share());
  const bool is_sequential = !is_base && random.generate_bool(spec_.sequential_share());
  if (is_sequential) {
    disk_index = state.sequential_disk_index();
  }
  const WorkingSet& set = is_base ? *disks_[disk_index].base_hot_set : disks_[disk_index].working_set;

  const uint64_t size = generate_size(random);
  const uint64_t natural_alignment = size < kBlockSize ? kSectorSize : kBlockSize;
  const uint64_t alignment = spec_.has_alignment_bytes() ? spec_.alignment_bytes() : natural_alignment;
  const uint64_t offset = is_sequential ? align_up(state.sequential_offset(), alignment) % set.get_size()
                                        : align_down(generate_offset(random, set), alignment);

  Operation operation = Operation::kRead;
  if (random.generate_bool(is_base ? spec_.base_write_share() : 1 - spec_.read_share())) {
    operation = random.generate_bool(spec_.discard_share()) ? Operation::kDiscard : Operation::kWrite;
  }
  Arrival arrival{
      make_request(operation, Purpose::kWorkload, disk_index, set.map_range(offset, size, alignment))};
  arrival.request.is_fua = arrival.request.is_mutation() && random.generate_bool(spec_.fua_share());
  if (!is_base) {
    arrival.sequential_offset = offset + size;
  }
  return arrival;
}

std::vector<Request> RequestGenerator::generate_resume_probes(const wire::GuestState& state) const {
  const size_t disk_index = state.last_write_disk_index();
  const uint64_t remaining_size =
      config_.disks(static_cast<int>(disk_index)).size() - state.last_write_offset();
  const WorkingSet& set = disks_[disk_index].working_set;
  Random random(state.seed(), ~state.next_counter());
  return {make_request(Operation::kRead, Purpose::kResumeProbe, disk_index,
                       {state.last_write_offset(), std::min(kBlockSize, remaining_size)}),
          make_request(Operation::kWrite, Purpose::kResumeProbe, disk_index,
                       set.map_range(generate_offset(random, set), kBlockSize, kBlockSize))};
}

Request RequestGenerator::generate_initial_dirty_write(uint64_t index) const {
  for (const DiskAgingPass& pass : aging_passes_) {
    if (index < pass.order.get_count()) {
      const uint64_t offset = pass.order.get_index(index) * pass.spec->stride_bytes();
      return make_request(
          Operation::kWrite, Purpose::kInitialDirty, pass.disk_index,
          disks_[pass.disk_index].working_set.map_range(offset, pass.spec->bytes(), kSectorSize));
    }
    index -= pass.order.get_count();
  }
  const size_t disk_index = index % disks_.size();
  const uint64_t rank = index / disks_.size();
  const WorkingSet& set = disks_[disk_index].initial_dirty_set;
  const uint64_t size = get_initial_dirty_request_size();
  const uint64_t offset =
      spec_.scatter_initial_dirty() ? set.get_block_offset(rank) : rank * size % set.get_size();
  return make_request(Operation::kWrite, Purpose::kInitialDirty, disk_index,
                      set.map_range(offset, size, kSectorSize));
}

uint64_t RequestGenerator::get_initial_dirty_request_size() const {
  return spec_.scatter_initial_dirty() ? kBlockSize : kSequentialDirtyRequestSize;
}

uint64_t RequestGenerator::generate_size(Random& random) const {
  double remaining_weight = random.generate_fraction() * total_size_weight_;
  int index = 0;
  while (index + 1 < spec_.sizes_size() && remaining_weight >= spec_.sizes(index).weight()) {
    remaining_weight -= spec_.sizes(index++).weight();
  }
  return spec_.sizes(index).bytes();
}

uint64_t RequestGenerator::generate_offset(Random& random, const WorkingSet& set) const {
  const uint64_t rank = random.generate_zipf_rank(set.get_block_count(), spec_.zipf_exponent());
  return (set.get_block_offset(rank) + random.generate_below(kBlockSize)) % set.get_size();
}

}  // namespace handoff::guest
