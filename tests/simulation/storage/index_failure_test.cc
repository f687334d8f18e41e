#include "tests/simulation/storage/test_host.h"

namespace handoff::storage {
namespace {

// Like the RocksDB store, it reports an unreadable table file as kCorruption.
class FailedCursor final : public engine::KeyValueCursor {
 public:
  void seek(std::string_view /*key*/) override {}
  void advance() override {}
  bool is_valid() const override { return false; }
  std::string_view get_key() const override { return {}; }
  std::string_view get_value() const override { return {}; }
  Result<> get_status() const override { return make_error(ErrorCode::kCorruption, "the device has failed"); }
};

class FailingSnapshot final : public engine::KeyValueSnapshot {
 public:
  FailingSnapshot(std::shared_ptr<const KeyValueSnapshot> snapshot, const bool& is_failed)
      : snapshot_(std::move(snapshot)), is_failed_(is_failed) {}

  std::unique_ptr<engine::KeyValueCursor> create_cursor(std::string end_key,
                                                        engine::ReadMode mode) const override {
    return is_failed_ ? std::make_unique<FailedCursor>() : snapshot_->create_cursor(std::move(end_key), mode);
  }

 private:
  std::shared_ptr<const KeyValueSnapshot> snapshot_;
  const bool& is_failed_;
};

class FailingStore final : public engine::KeyValueStore {
 public:
  FailingStore(std::unique_ptr<KeyValueStore> store, const bool& is_failed)
      : store_(std::move(store)), is_failed_(is_failed) {}

  static Task<Result<std::unique_ptr<KeyValueStore>>> open(Runtime& runtime, std::string directory,
                                                           const bool& is_failed) {
    CO_ASSIGN_OR_RETURN(auto store, co_await engine::open_simulated_store(runtime, std::move(directory)));
    co_return std::make_unique<FailingStore>(std::move(store), is_failed);
  }

  Task<Result<>> write_batch(std::vector<engine::KeyValueUpdate> updates) override {
    return store_->write_batch(std::move(updates));
  }
  std::shared_ptr<const engine::KeyValueSnapshot> get_snapshot() override {
    return std::make_shared<FailingSnapshot>(store_->get_snapshot(), is_failed_);
  }

 private:
  std::unique_ptr<KeyValueStore> store_;
  const bool& is_failed_;
};

struct IndexFailureFlag {
  bool is_index_failed = false;
};

class IndexFailureTest : protected IndexFailureFlag, public StorageTest {
 protected:
  IndexFailureTest()
      : StorageTest({.open_index = [this](Runtime& runtime, std::string directory) {
          return FailingStore::open(runtime, std::move(directory), is_index_failed);
        }}) {}
};

TEST_F(IndexFailureTest, FailedLookupTakesTheShardOfflineAndIsNoCorruptRange) {
  const TestWrite write = write_records({0, 1, 2}, 2);
  ASSERT_TRUE(first_host.check_data(0, write));
  simulation.run_for(5s);

  is_index_failed = true;
  EXPECT_ERROR(first_host.try_call(0, wire::kRead, TestHost::make_read(write.get_position(), write.range)),
               ErrorCode::kUnavailable);
  simulation.run_for(1ms);
  const wire::StorageStatus status = storage.get_status(0);
  ASSERT_EQ(status.offline_shards_size(), 1);
  EXPECT_TRUE(status.offline_shards(0).is_damaged());

  is_index_failed = false;
  simulation.run_for(10s);
  EXPECT_TRUE(first_host.check_data(0, write));
}

}  // namespace
}  // namespace handoff::storage
