#include "tests/unit/engine/log_model.h"

#include <algorithm>
#include <cstring>

#include "base/common/ranges.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::engine {
namespace {

constexpr uint64_t kSectorCount = 600;
constexpr ByteRange kModelRange{0, kSectorCount* kSectorSize};

bool are_states_equal(const LogState& left, const LogState& right) {
  return left.attributes == right.attributes && left.applied == right.applied &&
         left.metadata == right.metadata && left.epoch_ends == right.epoch_ends &&
         std::ranges::equal(left.tail, right.tail, [](const auto& a, const auto& b) { return *a == *b; });
}

Buffer make_sector(uint64_t value) {
  return Buffer::copy_from(
      std::as_bytes(std::span<const uint64_t>(std::vector(kSectorSize / sizeof(value), value))));
}

uint64_t decode_sector(const Buffer& sector) {
  uint64_t value = 0;
  std::memcpy(&value, sector.data(), sizeof(value));
  EXPECT_EQ(std::memcmp(sector.data(), sector.data() + sizeof(value), kSectorSize - sizeof(value)), 0);
  return value;
}

}  // namespace

LogModel::LogModel(LogId log_id, uint64_t seed, ModelCoverage& coverage)
    : log_id_(log_id), random_(seed), coverage_(coverage), contents_{Sectors(kSectorCount)} {}

Task<> LogModel::verify_recovered_state(Engine& engine) {
  if (engine.find_log(log_id_) == nullptr) {
    engine.set_attributes(log_id_, "");
  }
  const LogState& recovered = *engine.find_log(log_id_);
  const auto match =
      std::find_if(recoverable_states_.rbegin(), recoverable_states_.rend(), [&](LogState state) {
        while (!state.tail.empty() && state.applied.sequence < recovered.applied.sequence) {
          state.apply_first_record();
        }
        return are_states_equal(state, recovered);
      });
  CO_ASSERT_TRUE(match != recoverable_states_.rend());
  CO_ASSERT_TRUE(std::ranges::count(applied_epochs_, recovered.applied.epoch) > 0);
  coverage_.lost_mutation_count += match - recoverable_states_.rbegin();
  state_ = recovered;
  recoverable_states_ = {state_};
  applied_epochs_.push_back(state_.applied.epoch);

  CO_ASSERT_OK_AND_ASSIGN(const ExtentData data, co_await engine.read(log_id_, kModelRange));
  Sectors sectors(kSectorCount);
  apply_data(data, sectors);
  CO_ASSERT_TRUE(matches_contents(sectors, state_.applied.epoch, /*has_merged_extents=*/true));
  sectors.assign(kSectorCount, {});
  for (ByteRange range = kModelRange; range.length > 0;) {
    CO_ASSERT_OK_AND_ASSIGN(const LogPage page,
                            co_await engine.read_page(log_id_, {range, Sequence(0), kMiB}));
    apply_data(page.data, sectors);
    range = make_range(page.next_offset, range.end());
  }
  CO_ASSERT_TRUE(matches_contents(sectors, state_.applied.epoch));
  co_await verify_tail(engine);
  if (imported_sectors_.contains(state_.applied.epoch)) {
    drop_data(engine);
  }
}

Task<> LogModel::run_mutations(Engine& engine) {
  while (!testing::Test::HasFailure()) {
    co_await apply_random_mutation(engine);
    CO_ASSERT_TRUE(are_states_equal(state_, *engine.find_log(log_id_)));
    if (generate_below(3) == 0) {
      const Sequence sequence = state_.applied.sequence + generate_below(state_.tail.size() + 3);
      engine.advance_commit(log_id_, sequence);
      advance_commit(sequence);
    }
    if (generate_below(6) == 0) {
      CO_ASSERT_OK(co_await engine.wait_until_durable(log_id_, wire::TRAFFIC_CLASS_WRITEBACK));
      CO_ASSERT_TRUE(are_states_equal(state_, *engine.find_durable_log(log_id_)));
      recoverable_states_ = {recoverable_states_.back()};
    } else if (generate_below(3) == 0) {
      co_await sleep_for(generate_below(100) == 0 ? 30ms : generate_below(300) * 1us);
    }
  }
}

Task<> LogModel::run_reads(Engine& engine) {
  while (true) {
    co_await sleep_for(generate_below(1000) * 1us);
    const ByteRange range = generate_range();
    const size_t first_index = applied_epochs_.size() - 1;
    const wire::Position initial_position = state_.applied;
    const size_t initial_drop_count = drop_count_;
    const auto was_dropped = [&](const auto& result) {
      return !result && result.error().code == ErrorCode::kNotFound && drop_count_ != initial_drop_count;
    };
    const Result<ExtentData> data = co_await engine.read(log_id_, range);
    if (was_dropped(data)) {
      continue;
    }
    CO_ASSERT_OK(data);
    uint64_t offset = range.offset;
    for (const VersionedExtent& extent : data->extents) {
      CO_ASSERT_TRUE(std::exchange(offset, extent.range.end()) == extent.range.offset);
    }
    CO_ASSERT_TRUE(offset == range.end());
    CO_ASSERT_TRUE(
        std::any_of(applied_epochs_.begin() + first_index, applied_epochs_.end(), [&](Epoch epoch) {
          Sectors sectors = contents_[epoch];
          apply_data(*data, sectors);
          return matches_contents(sectors, epoch, /*has_merged_extents=*/true);
        }));
    ++coverage_.read_count;
    if (generate_below(20) != 0) {
      continue;
    }
    const Result<LogPage> page = co_await engine.read_page(log_id_, {range, Sequence(0), kMiB});
    CO_ASSERT_TRUE(page || was_dropped(page));
    // A drop starts another history, to which the data does not belong.
    if (drop_count_ == initial_drop_count && !imported_sectors_.contains(initial_position.epoch) &&
        !imported_sectors_.contains(state_.applied.epoch)) {
      const ExtentData& repairs = page->data;
      const Result<> repaired = co_await engine.repair_extents(log_id_, repairs, initial_position.sequence);
      CO_ASSERT_TRUE(repaired || was_dropped(repaired) || repaired.error().code == ErrorCode::kNoSpace);
      coverage_.repaired_bytes += repaired ? get_total_size(repairs.payload) : 0;
    }
  }
}

Task<> LogModel::run_exports(Engine& engine) {
  while (!testing::Test::HasFailure()) {
    co_await sleep_for(generate_below(20) * 1ms);
    if (engine.find_durable_log(log_id_) != nullptr) {
      co_await verify_export(engine);
    }
  }
}

void LogModel::apply_data(const ExtentData& data, Sectors& sectors) {
  const Buffer payload = concatenate_buffers(data.payload);
  size_t payload_offset = 0;
  for (const VersionedExtent& extent : data.extents) {
    for (uint64_t offset = extent.range.offset; offset < extent.range.end(); offset += kSectorSize) {
      Sector& sector = sectors.at(offset / kSectorSize) = {extent.kind, extent.sequence};
      if (extent.kind == ExtentKind::kData) {
        sector.value = decode_sector(payload.slice(payload_offset, kSectorSize));
        payload_offset += kSectorSize;
      }
    }
  }
  EXPECT_EQ(payload_offset, payload.size());
}

ByteRange LogModel::generate_range() {
  const uint64_t first_index = generate_below(kSectorCount);
  return {first_index * kSectorSize, (1 + generate_below(kSectorCount - first_index)) * kSectorSize};
}

ExtentData LogModel::generate_data(Sequence sequence) {
  ExtentData data;
  for (uint64_t index = generate_below(kSectorCount + 50); index < kSectorCount;) {
    const uint64_t count =
        std::min(1 + generate_below(generate_below(25) == 0 ? 200 : 12), kSectorCount - index);
    const ExtentKind kind = generate_below(count > 12 ? 2 : 6) == 0 ? ExtentKind::kZero : ExtentKind::kData;
    data.extents.push_back({{index * kSectorSize, count * kSectorSize}, kind, sequence});
    if (kind == ExtentKind::kData) {
      std::generate_n(std::back_inserter(data.payload), count, [&] { return make_sector(random_()); });
    }
    index += count + (generate_below(4) == 0 ? 0 : generate_below(kSectorCount));
  }
  return data;
}

Record LogModel::generate_record(wire::Position previous) {
  const wire::Position position{Epoch(contents_.size()), previous.sequence + 1};
  const ExtentData data = generate_data(position.sequence);
  contents_.push_back(contents_[previous.epoch]);
  apply_data(data, contents_.back());
  Record record{{position}, concatenate_buffers(data.payload)};
  for (const VersionedExtent& extent : data.extents) {
    record.header.extents.push_back({extent.range, extent.kind});
  }
  if (generate_below(4) == 0) {
    record.header.metadata = generate_below(4) == 0 ? "" : std::to_string(random_());
  }
  payloads_[position.epoch] = record.payload;
  return record;
}

Task<> LogModel::apply_random_mutation(Engine& engine) {
  const uint64_t choice = generate_below(400);
  if (choice == 0) {
    co_return drop_data(engine);
  }
  if (choice < 15) {
    co_return co_await import_random_data(engine);
  }
  if (choice < 35) {
    state_.attributes = std::to_string(random_()) + std::string(generate_below(6000), 'a');
    engine.set_attributes(log_id_, state_.attributes);
  } else if (choice < 60 && !state_.tail.empty()) {
    state_.tail.resize(generate_below(state_.tail.size()));
    engine.truncate_tail(log_id_, state_.get_last_position().sequence);
  } else {
    const auto traffic_class = static_cast<wire::TrafficClass>(generate_below(wire::TrafficClass_ARRAYSIZE));
    CO_ASSERT_OK(co_await engine.wait_for_capacity(traffic_class));
    const Record record = generate_record(state_.get_last_position());
    const Result<> appended = engine.append_record(log_id_, record, traffic_class);
    if (!appended) {
      EXPECT_ERROR(appended, ErrorCode::kNoSpace);
      co_return;
    }
    state_.tail.push_back(std::make_shared<RecordHeader>(record.header));
  }
  recoverable_states_.push_back(state_);
  if (generate_below(30) == 0) {
    co_await verify_tail(engine);
  }
}

void LogModel::drop_data(Engine& engine) {
  engine.drop_data(log_id_);
  state_ = {.attributes = state_.attributes};
  applied_epochs_.push_back(Epoch(0));
  recoverable_states_.push_back(state_);
  ++drop_count_;
}

bool LogModel::matches_contents(const Sectors& sectors, Epoch epoch, bool has_merged_extents) const {
  const auto [first, last] = imported_sectors_.equal_range(epoch);
  for (size_t index = 0; index < kSectorCount; ++index) {
    const auto matches_sector = [&](Sector expected) {
      if (has_merged_extents) {
        expected.sequence = std::max(expected.sequence, sectors[index].sequence);
      }
      return sectors[index] == expected;
    };
    if (!matches_sector(contents_[epoch][index]) &&
        std::none_of(first, last, [&](const auto& entry) { return matches_sector(entry.second[index]); })) {
      return false;
    }
  }
  return true;
}

// The model cannot continue the history of an unfinished import, so it drops the log then.
Task<> LogModel::import_random_data(Engine& engine) {
  CO_ASSERT_OK_AND_ASSIGN(const auto import, engine.begin_import(log_id_));
  const Sequence sequence = state_.applied.sequence + 1 + generate_below(5);
  Sectors sectors = contents_[state_.applied.epoch];
  for (Sequence page_sequence = state_.applied.sequence + 2; page_sequence <= sequence; ++page_sequence) {
    const ExtentData page = generate_data(page_sequence);
    apply_data(page, sectors);
    imported_sectors_.emplace(state_.applied.epoch, sectors);
    if (const Result<> added = co_await import->add_page(page); !added) {
      EXPECT_ERROR(added, ErrorCode::kNoSpace);
      co_return drop_data(engine);
    }
  }
  CO_ASSERT_OK(co_await import->flush_pages());
  LogExport imported{{state_.attributes, {Epoch(contents_.size()), sequence}, std::to_string(random_())}};
  imported.state.epoch_ends = {state_.applied};
  contents_.push_back(std::move(sectors));
  imported.tail.resize(generate_below(4));
  for (Record& record : imported.tail) {
    record = generate_record(imported.state.get_last_position());
    imported.state.tail.push_back(std::make_shared<RecordHeader>(record.header));
  }
  if (const Result<> installed = import->install_log(imported); !installed) {
    EXPECT_ERROR(installed, ErrorCode::kNoSpace);
    co_return drop_data(engine);
  }
  state_ = imported.state;
  applied_epochs_.push_back(state_.applied.epoch);
  recoverable_states_.push_back(state_);
  ++coverage_.install_count;
}

Task<> LogModel::verify_tail(Engine& engine) {
  for (const auto& header : state_.tail) {
    CO_ASSERT_OK_AND_ASSIGN(const Record record,
                            co_await engine.read_tail_record(log_id_, header->position.sequence));
    verify_record(record, *header);
  }
}

Task<> LogModel::verify_export(Engine& engine) {
  CO_ASSERT_OK_AND_ASSIGN(const LogExport snapshot, co_await engine.export_log(log_id_));
  CO_ASSERT_TRUE(snapshot.tail.size() == snapshot.state.tail.size());
  for (size_t index = 0; index < snapshot.tail.size(); ++index) {
    verify_record(snapshot.tail[index], *snapshot.state.tail[index]);
  }
  const Sequence after_sequence =
      state_.applied.sequence - std::min<uint64_t>(state_.applied.sequence, generate_below(100));
  const size_t initial_drop_count = drop_count_;
  for (uint64_t offset = 0; offset < kMaxDiskSize;) {
    const size_t first_index = applied_epochs_.size() - 1;
    const Result<LogPage> page =
        co_await engine.read_page(log_id_, {{offset, kMaxDiskSize - offset}, after_sequence, kMiB});
    if (drop_count_ != initial_drop_count) {
      co_return;
    }
    CO_ASSERT_OK(page);
    CO_ASSERT_TRUE(
        std::any_of(applied_epochs_.begin() + first_index, applied_epochs_.end(), [&](Epoch epoch) {
          // Within the page, the newer sectors must come from the page.
          Sectors sectors = contents_[epoch];
          for (uint64_t index = offset / kSectorSize;
               index < std::min(kSectorCount, page->next_offset / kSectorSize); ++index) {
            if (sectors[index].sequence > after_sequence) {
              sectors[index] = {.value = 1};
            }
          }
          apply_data(page->data, sectors);
          return matches_contents(sectors, epoch);
        }));
    for (const VersionedExtent& extent : page->data.extents) {
      CO_ASSERT_TRUE(extent.sequence > after_sequence);
    }
    offset = page->next_offset;
  }
  ++coverage_.export_count;
}

void LogModel::verify_record(const Record& record, const RecordHeader& expected_header) const {
  ASSERT_TRUE(record.header == expected_header);
  EXPECT_TRUE(record.payload.as_string_view() ==
              payloads_.at(expected_header.position.epoch).as_string_view());
}

void LogModel::advance_commit(Sequence sequence) {
  while (!state_.tail.empty() && state_.applied.sequence < sequence) {
    state_.apply_first_record();
    applied_epochs_.push_back(state_.applied.epoch);
  }
}

}  // namespace handoff::engine
