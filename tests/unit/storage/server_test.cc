// The server on real threads, sockets and files. tests/simulation/storage covers the protocol.

#include "storage/server.h"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "base/runtime/shard_group.h"
#include "protocol/membership.h"
#include "protocol/methods/storage_methods.h"
#include "replication/repair/repair.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/temporary_directory.h"

namespace handoff::storage {
namespace {

class ServerTest : public testing::Test {
 protected:
  using Body = std::function<Task<>(Server&, rpc::ClientPool&)>;

  // Returns the result of the start. Runs `body` if it succeeded.
  Result<> run_server(size_t shard_count, const Body& body) {
    const auto group = ShardGroup::start({.shard_count = shard_count}).value();
    return group->run_and_wait(0, [&]() -> Task<Result<>> {
      Server server(group->get_runtimes(), {.name = "storage-0",
                                            .data_directory = directory.get_path(),
                                            .listen_address = "127.0.0.1:0",
                                            .open_index = engine::open_rocksdb_store});
      rpc::ClientPool pool(group->get_runtime(0));
      Result<> result = co_await server.start();
      if (result) {
        co_await body(server, pool);
      }
      co_await server.stop();
      co_return std::move(result);
    });
  }

  static Task<> create_logs(Server& server, rpc::ClientPool& pool) {
    wire::LogLayout log;
    log.mutable_membership()->set_number(1);
    *log.mutable_membership()->add_members() = server.get_identity();
    for (const LogId log_id : {LogId(1), LogId(2)}) {
      log.set_log_id(log_id);
      CO_ASSERT_OK(co_await repair::create_log(pool, log));
    }
  }

  test::TemporaryDirectory directory;
};

TEST_F(ServerTest, KeepsItsLogsAndRefusesAnotherShardCount) {
  ASSERT_OK(run_server(2, create_logs));
  EXPECT_ERROR(run_server(3, create_logs), ErrorCode::kFailedPrecondition);
  EXPECT_OK(run_server(2, [](Server& server, rpc::ClientPool& pool) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto logs, co_await repair::list_logs(pool, server.get_identity()));
    EXPECT_EQ(logs.size(), 2U);
  }));
}

TEST_F(ServerTest, RefusesNewerFormatVersion) {
  std::ofstream(directory.get_child_path("identity")) << "format_version: 3\nnew_field: 1\n";
  EXPECT_ERROR(run_server(2, create_logs), ErrorCode::kFailedPrecondition);
}

TEST_F(ServerTest, UpgradesTheFormatVersionOfAReleasedDirectory) {
  ASSERT_OK(run_server(2, create_logs));
  const std::string path = directory.get_child_path("identity");
  // Overwrites the first line only.
  std::fstream(path) << "format_version: 1";
  EXPECT_OK(run_server(2, [](Server& server, rpc::ClientPool& pool) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto logs, co_await repair::list_logs(pool, server.get_identity()));
    EXPECT_EQ(logs.size(), 2U);
  }));
  std::ifstream file(path);
  std::string first_line;
  std::getline(file, first_line);
  EXPECT_EQ(first_line, "format_version: 2");
}

TEST_F(ServerTest, QuarantinesOnlyTheWitnessedShardAndKeepsItsAddress) {
  EXPECT_OK(run_server(2, [](Server& server, rpc::ClientPool& pool) -> Task<> {
    co_await create_logs(server, pool);
    const wire::StorageServer original = server.get_identity();
    wire::ListLogsRequest request;
    request.mutable_witness()->set_server_id(original.server_id());
    request.mutable_witness()->set_durable_counter(1000);
    EXPECT_FALSE(co_await pool.get_client(wire::get_log_endpoint(original, LogId(1)))
                     .call(wire::kListLogs, request, 60s));

    for (const TimePoint deadline = get_time() + 60s;; co_await sleep_for(10ms)) {
      CO_ASSERT_TRUE(get_time() < deadline);
      if (const auto logs = co_await repair::list_logs(pool, original)) {
        CO_ASSERT_TRUE(logs->size() == 2);
        EXPECT_EQ(logs->at(0).trust, wire::REPLICA_TRUST_QUARANTINED);
        EXPECT_EQ(logs->at(1).trust, wire::REPLICA_TRUST_CONFIRMED);
        co_return;
      }
    }
  }));
}

TEST(BootRecordTest, OutlivesItsMapping) {
  const ServerId server_id{std::random_device()()};
  const std::string path = fmt::format("/dev/shm/handoff-storage-{:016x}-0", server_id);
  open_shared_boot_record(server_id, 0).value()->durable_counter = 7;
  EXPECT_EQ(open_shared_boot_record(server_id, 0).value()->durable_counter, 7U);
  ASSERT_TRUE(std::filesystem::remove(path));
  EXPECT_EQ(open_shared_boot_record(server_id, 0).value()->durable_counter, 0U);
  std::filesystem::remove(path);
}

class RestoredBootRecordTest : public testing::Test {
 protected:
  ~RestoredBootRecordTest() override { std::filesystem::remove(path); }

  uint64_t read_start_id() const {
    return open_shared_boot_record(ServerId(server_id), 0).value()->start_id.load();
  }
  void write_file(const std::string& contents) const { std::ofstream(path, std::ios::binary) << contents; }

  const uint64_t server_id = std::random_device()();
  const std::string path = fmt::format("/dev/shm/handoff-storage-{:016x}-0", server_id);
};

TEST_F(RestoredBootRecordTest, CopyOfTheFileVouchesForNothing) {
  open_shared_boot_record(ServerId(server_id), 0).value()->start_id = StartId(7);
  ASSERT_EQ(read_start_id(), 7U);
  std::ostringstream backup;
  backup << std::ifstream(path, std::ios::binary).rdbuf();
  // Longer than the granularity of file times.
  std::this_thread::sleep_for(20ms);
  write_file(backup.str());

  EXPECT_EQ(read_start_id(), 0U);
}

// That version has 512 bytes of clock readings before the ctime.
TEST_F(RestoredBootRecordTest, RecordHasTheLayoutOfTheSecondRelease) {
  open_shared_boot_record(ServerId(server_id), 0).value()->start_id = StartId(7);
  std::array<int64_t, 67> fields{};
  ASSERT_EQ(std::filesystem::file_size(path), sizeof(fields));
  std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(fields.data()), sizeof(fields));
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);

  EXPECT_EQ(fields.front(), 7);
  EXPECT_EQ(fields.back(), status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec);
}

TEST_F(RestoredBootRecordTest, RecordOfAnEarlierReleaseStillVouches) {
  const std::array<uint64_t, 2> fields{7, 9};
  write_file({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});

  EXPECT_EQ(read_start_id(), 7U);
  EXPECT_EQ(read_start_id(), 7U);
}

}  // namespace
}  // namespace handoff::storage
