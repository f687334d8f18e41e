#pragma once

#include "replication/repair/repair.h"
#include "storage/engine/format/index_format.h"
#include "storage/messages/state.pb.h"
#include "storage/scrub/scrubber.h"
#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {

inline constexpr uint64_t kRecordCount = 8;

struct IndexDamage {
  // Removes the extents that end after this offset, as a copy from a corrupt index table omits them.
  uint64_t max_end_offset = kMaxDiskSize;
  // Removes the attributes that format version 1 did not have at first.
  bool should_remove_verification = false;
  // Removes the epochs of the extents, which earlier releases did not store.
  bool should_remove_epochs = false;
  // Removes the attributes that version 0.2.0 did not store.
  bool should_remove_later_attributes = false;
};

inline std::string remove_verification(std::string_view encoded_log) {
  engine::format::LogValue log;
  ReplicaAttributes attributes;
  EXPECT_TRUE(log.ParseFromString(std::string(encoded_log)));
  if (log.log_id() != kFormatMarkerLogId) {
    EXPECT_TRUE(attributes.ParseFromString(log.attributes()));
    attributes.clear_copied_sequence();
    attributes.clear_verified_sequence();
    log.set_attributes(attributes.SerializeAsString());
  }
  return log.SerializeAsString();
}

inline std::string remove_later_attributes(std::string_view encoded_log) {
  engine::format::LogValue log;
  ReplicaAttributes attributes;
  EXPECT_TRUE(log.ParseFromString(std::string(encoded_log)));
  if (log.log_id() != kFormatMarkerLogId) {
    EXPECT_TRUE(attributes.ParseFromString(log.attributes()));
    const std::set<int> released_numbers{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 15, 20, 21, 22, 23};
    std::vector<const google::protobuf::FieldDescriptor*> fields;
    ReplicaAttributes::GetReflection()->ListFields(attributes, &fields);
    for (const google::protobuf::FieldDescriptor* field : fields) {
      if (!released_numbers.contains(field->number())) {
        ReplicaAttributes::GetReflection()->ClearField(&attributes, field);
      }
    }
    log.set_attributes(attributes.SerializeAsString());
  }
  return log.SerializeAsString();
}

inline std::string remove_epoch(std::string_view encoded_extent) {
  engine::format::ExtentValue extent;
  EXPECT_TRUE(extent.ParseFromString(std::string(encoded_extent)));
  extent.clear_epoch();
  return extent.SerializeAsString();
}

inline Task<Result<std::unique_ptr<engine::KeyValueStore>>> open_damaged_index(Runtime& runtime,
                                                                               std::string directory,
                                                                               IndexDamage damage) {
  CO_ASSIGN_OR_RETURN(auto store, co_await engine::open_simulated_store(runtime, std::move(directory)));
  std::vector<engine::KeyValueUpdate> updates;
  const auto snapshot = store->get_snapshot();
  const auto cursor = snapshot->create_cursor("\xff", engine::ReadMode::kBlocking);
  for (cursor->seek(""); cursor->is_valid(); cursor->advance()) {
    const std::string key(cursor->get_key());
    if (key.front() == static_cast<char>(engine::KeyType::kExtent) &&
        key.substr(9) > engine::encode_extent_key(0, damage.max_end_offset).substr(9)) {
      updates.push_back({key});
    } else if (key.front() == static_cast<char>(engine::KeyType::kExtent) && damage.should_remove_epochs) {
      updates.push_back({key, remove_epoch(cursor->get_value())});
    } else if (key.front() == static_cast<char>(engine::KeyType::kLog) && damage.should_remove_verification) {
      updates.push_back({key, remove_verification(cursor->get_value())});
    } else if (key.front() == static_cast<char>(engine::KeyType::kLog) &&
               damage.should_remove_later_attributes) {
      updates.push_back({key, remove_later_attributes(cursor->get_value())});
    }
  }
  if (!updates.empty()) {
    CO_RETURN_IF_ERROR(co_await store->write_batch(std::move(updates)));
  }
  co_return std::move(store);
}

struct IndexDamageHolder {
  IndexDamage next_damage;
};

class CopyVerificationTest : protected IndexDamageHolder, public StorageTest {
 protected:
  explicit CopyVerificationTest(size_t server_count = 4)
      : StorageTest({.server_count = server_count,
                     .device_bytes_per_second = 100 * kMiB,
                     .open_index = [this](Runtime& runtime, std::string directory) {
                       return open_damaged_index(runtime, std::move(directory), next_damage);
                     }}) {}

  // The record that write_records gives this sequence.
  static TestWrite get_write(uint64_t sequence) {
    return {.previous = {Epoch(sequence == 1 ? 0U : 3U), Sequence(sequence - 1)},
            .seed = 99 + sequence,
            .range = {(sequence - 1) * kMiB, kMiB}};
  }

  // Also applies all records, and waits until the indexes have them.
  void write_committed_records(const std::vector<size_t>& server_indexes, uint64_t count = kRecordCount) {
    last = write_records(server_indexes, count).get_position();
    for (const size_t index : server_indexes) {
      EXPECT_TRUE(first_host.check_data(index, get_write(count)));
    }
    simulation.run_for(5s);
  }

  void restart_with_damage(size_t server_index, IndexDamage damage) {
    storage.get_node(server_index).kill();
    next_damage = damage;
    restart_server(server_index);
    next_damage = {};
  }

  void expect_all_data(size_t server_index) {
    for (uint64_t sequence = 1; sequence <= last.sequence; ++sequence) {
      EXPECT_TRUE(first_host.check_data(server_index, get_write(sequence), last))
          << "server_index=" << server_index << " sequence=" << sequence;
    }
  }

  // A refusal is not a wrong answer.
  void expect_no_wrong_data(size_t server_index) {
    for (uint64_t sequence = last.sequence; sequence > 0; --sequence) {
      const TestWrite write = get_write(sequence);
      wire::ReadRequest request = TestHost::make_read(last, write.range);
      ASSERT_OK_AND_ASSIGN(const auto reply, first_host.try_call(server_index, wire::kRead, request));
      EXPECT_TRUE(reply.message.status() == wire::LOG_STATUS_BEHIND ||
                  concatenate_buffers(reply.payload).as_string_view() == write.get_data().as_string_view())
          << "server_index=" << server_index << " sequence=" << sequence;
      request.set_allocation_only(true);
      const wire::ReadResponse allocation = first_host.call(server_index, wire::kRead, request);
      EXPECT_EQ(
          std::ranges::count(allocation.extents().kinds(), static_cast<uint32_t>(ExtentKind::kUnallocated)),
          0);
    }
  }

  Task<Result<wire::Membership>> replace_server(size_t old_index, size_t new_index) {
    return repair::replace_member(pool, log, ServerId(storage.get_server(old_index).server_id()),
                                  storage.get_server(new_index),
                                  [this](wire::Membership next) -> Task<Result<>> {
                                    *log.mutable_membership() = std::move(next);
                                    first_host.log = second_host.log = log;
                                    co_return {};
                                  });
  }

  Result<wire::LogResponse> catch_up_from(size_t server_index, size_t source_index) {
    wire::CatchUpRequest request;
    *request.mutable_source() = storage.get_server(source_index);
    ASSIGN_OR_RETURN(auto reply, second_host.try_call(server_index, wire::kCatchUp, request));
    return std::move(reply.message);
  }

  void corrupt_block(size_t server_index, const TestWrite& write) {
    ASSERT_GT(storage.get_node(server_index)
                  .get_disk()
                  .corrupt_pattern(write.get_data().as_string_view().substr(0, 32)),
              0U);
  }

  wire::Position last;
};

}  // namespace handoff::storage
