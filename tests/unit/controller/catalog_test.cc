#include <gmock/gmock.h>

#include "base/rpc/client_pool.h"
#include "base/rpc/server.h"
#include "controller/catalog/effect_gate.h"
#include "controller/catalog/frames.h"
#include "protocol/methods/host_methods.h"
#include "tests/unit/controller/leader_fixture.h"

namespace handoff::controller {
namespace {

using CatalogTest = LeaderFixture;

TEST_F(CatalogTest, FrameDistinguishesAnEmptyValueFromADeletion) {
  const std::vector<Mutation> mutations{{"a", ""}, {"b", std::nullopt}, {"c", std::string(600, '\0')}};
  const Buffer frame = encode_frame(kGiB, mutations);
  const DecodedFrame decoded = decode_frame(kGiB, frame.as_string_view()).value().value();
  EXPECT_EQ(decoded.size, 2 * kSectorSize);
  ASSERT_EQ(decoded.mutations.size(), mutations.size());
  for (size_t index = 0; index < mutations.size(); ++index) {
    EXPECT_EQ(decoded.mutations[index].key, mutations[index].key);
    EXPECT_EQ(decoded.mutations[index].value, mutations[index].value);
  }
  EXPECT_FALSE(decode_frame(kGiB, frame.as_string_view().substr(0, kSectorSize)).value());
  EXPECT_ERROR(decode_frame(0, frame.as_string_view()), ErrorCode::kCorruption);
}

TEST_F(CatalogTest, FrameWithAChangedBitIsNeverDecoded) {
  const std::vector<Mutation> mutations{{"key", "value"}};
  std::string bytes(encode_frame(0, mutations).as_string_view());
  for (size_t bit_index = 0; bit_index < 8 * (bytes.find("value") + 5); ++bit_index) {
    bytes[bit_index / 8] ^= 1 << bit_index % 8;
    EXPECT_FALSE(decode_frame(0, bytes).value_or(std::nullopt)) << "bit_index=" << bit_index;
    bytes[bit_index / 8] ^= 1 << bit_index % 8;
  }
}

TEST_F(CatalogTest, SyncWaitsForAWritableCatalogEvenWithoutAWrite) {
  bool has_returned = false;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await writer.sync();
    has_returned = true;
  });
  EXPECT_FALSE(simulation.run(writer.try_sync(0)));
  simulation.run_for(1h);
  EXPECT_FALSE(has_returned);
  writer.set_status({});
  EXPECT_TRUE(simulation.run_until([&] { return has_returned; }, 1ms));
}

TEST_F(CatalogTest, ReadOnlyLeaderSendsOnlyRequestsThatChangeNothing) {
  Runtime& runtime = simulation.get_default_node().get_runtime();
  rpc::Server server(runtime);
  int close_count = 0;
  server.register_handler(wire::kCloseGroup,
                          [&](const auto&) -> Task<Result<rpc::Reply<wire::CloseGroupResponse>>> {
                            ++close_count;
                            co_return rpc::Reply<wire::CloseGroupResponse>();
                          });
  server.register_handler(wire::kGetHostStatus,
                          [](const auto&) -> Task<Result<rpc::Reply<wire::HostStatus>>> {
                            co_return rpc::Reply<wire::HostStatus>();
                          });
  rpc::ClientPool clients(runtime, create_effect_gate(writer));
  rpc::Client& client = clients.get_client({server.listen("default:7000").value(), 0, {Role::kHost, ""}});
  EXPECT_OK(simulation.run(client.call(wire::kGetHostStatus, {}, 1s)));
  EXPECT_ERROR(simulation.run(client.call(wire::kCloseGroup, {}, 1s)), ErrorCode::kTimeout);
  EXPECT_EQ(close_count, 0);
  writer.set_status({});
  EXPECT_OK(simulation.run(client.call(wire::kCloseGroup, {}, 1s)));
  EXPECT_EQ(close_count, 1);
}

TEST_F(CatalogTest, SlowLoadYieldsAndStartsTheTimeoutsOfHostsAtItsEnd) {
  RecordMap records;
  for (int index = 0; index < 5000; ++index) {
    stored::Host host;
    host.set_name(fmt::format("host-{}", index));
    records[format_key(host)] = host.SerializeAsString();
  }
  sim::Node& node = simulation.get_default_node();
  Result<> result = make_error(ErrorCode::kInternal, "the load has not ended");
  node.spawn([&](Runtime&) -> Task<> { result = co_await inventory.load_records(records); });
  ASSERT_TRUE(simulation.run_until([&] { return !inventory.hosts.empty(); }));
  ASSERT_LT(inventory.hosts.size(), records.size());
  node.freeze();
  simulation.run_for(1min);
  node.thaw();
  ASSERT_TRUE(simulation.run_until([&] { return result.has_value(); }));
  for (const auto& [name, host] : inventory.hosts) {
    ASSERT_FALSE(host->reports.is_interrupted()) << name;
  }
}

// etcd's cost of a page is the number of keys in the requested range.
struct CountingStore : sim::MemoryMetadataStore {
  using MemoryMetadataStore::MemoryMetadataStore;

  Task<Result<std::vector<Entry>>> read_page(std::string first_key, std::string end_key) override {
    visited_key_count += std::distance(keys.lower_bound(first_key), keys.lower_bound(end_key));
    return MemoryMetadataStore::read_page(std::move(first_key), std::move(end_key));
  }

  Backup keys;
  uint64_t visited_key_count = 0;
};

TEST_F(CatalogTest, ReadingAPrefixVisitsEachKeyABoundedNumberOfTimes) {
  constexpr size_t kKeyCount = 50'000;
  for (const bool are_keys_random : {false, true}) {
    CountingStore counting_store(simulation);
    while (counting_store.keys.size() < kKeyCount) {
      const uint64_t number = are_keys_random ? simulation.get_default_node().get_runtime().generate_random()
                                              : counting_store.keys.size();
      counting_store.keys[fmt::format("/data/vm-{}", number)] = "value";
    }
    counting_store.restore_backup(counting_store.keys);
    ASSERT_OK_AND_ASSIGN(const auto entries, simulation.run(read_prefix(counting_store, "/data/")));
    EXPECT_TRUE(std::ranges::equal(entries, counting_store.keys, {}, &Entry::key,
                                   &sim::MemoryMetadataStore::Backup::value_type::first));
    // Requests for the whole remainder would visit each key 250 times.
    EXPECT_LT(counting_store.visited_key_count, 25 * kKeyCount);
  }
}

}  // namespace
}  // namespace handoff::controller
