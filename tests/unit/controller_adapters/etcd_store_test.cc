// Runs against three real etcd members with mutual TLS.

#include "controller/etcd/etcd_store.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/io/combinators.h"
#include "base/process/subprocess.h"
#include "base/runtime/shard_group.h"
#include "cli/local_cluster/port_registry.h"
#include "controller/metadata/leader_election.h"
#include "controller/metadata/metadata_writer.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/test_authority.h"

namespace handoff::controller {
namespace {

using test::require_success;

constexpr size_t kMemberCount = 3;
constexpr Duration kTestTimeout = 2min;

class EtcdStoreTest : public testing::Test {
 protected:
  // Runs `body` on the event loop, with a running cluster.
  void run_test(const std::function<Task<>()>& body) {
    shards_->run_and_wait(0, [&]() -> Task<> {
      start_members();
      store = require_success(connect_to_etcd(shards_->get_runtime(0), endpoints_,
                                              authority_.issue_files({Role::kController, "a"})));
      const auto run_body = [&]() -> Task<Result<>> {
        co_await body();
        co_return {};
      };
      EXPECT_OK(co_await run_with_timeout(run_body(), kTestTimeout, "the test"));
      store.reset();
      for (const auto& member : members) {
        EXPECT_OK(member->send_signal(SIGKILL));
        EXPECT_OK(co_await member->wait_for_exit());
      }
      members.clear();
    });
    for (size_t index = 0; index < kMemberCount && HasFailure(); ++index) {
      std::cerr << "--- log of etcd-" << index << "\n" << std::ifstream(get_log_path(index)).rdbuf();
    }
  }

  Task<std::unique_ptr<LeaderElection>> elect_leader(std::string name) {
    while (true) {
      auto election = std::make_unique<LeaderElection>(*store, name, "address");
      if (co_await election->acquire_leadership(true)) {
        co_return election;
      }
      co_await sleep_for(100ms);
    }
  }

  Task<size_t> find_etcd_leader(size_t expected_up_count) {
    while (true) {
      const auto list = (co_await store->list_members()).value_or(std::vector<StoreMember>());
      const auto leader = std::ranges::find_if(list, &StoreMember::is_leader);
      if (leader != list.end() &&
          std::cmp_equal(std::ranges::count_if(list, &StoreMember::is_up), expected_up_count)) {
        co_return leader - list.begin();
      }
      co_await sleep_for(100ms);
    }
  }

  std::vector<std::unique_ptr<Subprocess>> members;
  std::unique_ptr<MetadataStore> store;

 private:
  std::string get_log_path(size_t index) const {
    return directory_.get_child_path(fmt::format("etcd-{}.log", index));
  }

  void start_members() {
    // A concurrent test could take an ephemeral port before etcd listens on it.
    const auto reserve_address = [&] {
      auto ports = require_success(cluster::PortRegistry::lock(directory_.get_path()));
      return cluster::format_loopback_address(require_success(ports.reserve_port()));
    };
    std::vector<std::string> peer_urls;
    std::string initial_cluster;
    for (size_t index = 0; index < kMemberCount; ++index) {
      endpoints_.push_back(reserve_address());
      peer_urls.push_back("http://" + reserve_address());
      initial_cluster += fmt::format("{}etcd-{}={}", index == 0 ? "" : ",", index, peer_urls.back());
    }
    const security::TlsFiles tls = authority_.issue_files({Role::kController, "etcd"});
    for (size_t index = 0; index < kMemberCount; ++index) {
      const std::string name = fmt::format("etcd-{}", index);
      members.push_back(require_success(Subprocess::start(
          {.arguments = {"etcd", "--name=" + name, "--data-dir=" + directory_.get_child_path(name),
                         "--listen-client-urls=https://" + endpoints_[index],
                         "--advertise-client-urls=https://" + endpoints_[index],
                         "--listen-peer-urls=" + peer_urls[index],
                         "--initial-advertise-peer-urls=" + peer_urls[index],
                         "--initial-cluster=" + initial_cluster, "--client-cert-auth",
                         "--trusted-ca-file=" + tls.ca, "--cert-file=" + tls.certificate,
                         "--key-file=" + tls.key},
           .output_path = get_log_path(index)})));
    }
  }

  test::TemporaryDirectory directory_;
  test::TestAuthority authority_;
  std::vector<std::string> endpoints_;
  std::unique_ptr<ShardGroup> shards_ = require_success(ShardGroup::start({}));
};

TEST_F(EtcdStoreTest, LoadsSeveralPagesOfGroupCommittedWrites) {
  run_test([&]() -> Task<> {
    const auto election = co_await elect_leader("a");
    MetadataWriter writer;
    for (int index = 0; index < 9000; ++index) {
      writer.write({fmt::format("/data/{:04}", index), std::string(index < 3 ? kMiB : 1, '\0')});
    }
    writer.write({"/data/0000", std::nullopt});
    writer.write({"/data0", "outside the prefix"});
    while (writer.has_mutations()) {
      CO_ASSERT_OK(co_await election->commit_as_leader(writer.take_transaction()));
    }
    CO_ASSERT_OK_AND_ASSIGN(const auto entries, co_await read_prefix(*store, "/data/"));
    CO_ASSERT_TRUE(entries.size() == 8999);
    EXPECT_EQ(entries.front().value.size(), kMiB);
    EXPECT_EQ(entries.back().key, "/data/8999");
  });
}

TEST_F(EtcdStoreTest, FencesADeposedLeaderAndEndsLeases) {
  run_test([&]() -> Task<> {
    const auto deposed = co_await elect_leader("a");
    auto restarted = co_await elect_leader("a");
    EXPECT_ERROR(co_await deposed->commit_as_leader({{"/data/key", "stale"}}), ErrorCode::kNotOwner);
    EXPECT_TRUE((co_await read_prefix(*store, "/data/")).value().empty());

    restarted.reset();
    const auto successor = co_await elect_leader("b");
    EXPECT_OK(co_await successor->commit_as_leader({{"/data/key", "current"}}));

    CO_ASSERT_OK_AND_ASSIGN(const int64_t lease_id, co_await store->grant_lease(60s));
    EXPECT_OK(co_await store->renew_lease(lease_id));
    EXPECT_OK(co_await store->revoke_lease(lease_id));
    EXPECT_ERROR(co_await store->renew_lease(lease_id), ErrorCode::kNotFound);
  });
}

TEST_F(EtcdStoreTest, WatchMissesNoChangeWhenItsMemberIsKilled) {
  run_test([&]() -> Task<> {
    co_await find_etcd_leader(kMemberCount);
    CO_ASSERT_OK_AND_ASSIGN(const auto watch, co_await store->watch_range("/data/", "/data0"));
    RecordMap followed;
    const auto commit_and_follow = [&](std::vector<Mutation> mutations, RecordMap expected) -> Task<> {
      while (!co_await store->commit({"/absent", std::nullopt, mutations})) {
        co_await sleep_for(100ms);
      }
      while (followed != expected) {
        CO_ASSERT_OK_AND_ASSIGN(const auto changes, co_await watch->read_changes(get_time() + 1s));
        for (const Mutation& change : changes) {
          followed.erase(change.key);
          if (change.value) {
            followed[change.key] = *change.value;
          }
        }
      }
    };
    co_await commit_and_follow({{"/data/a", "1"}, {"/data/b", ""}, {"/other", "2"}},
                               {{"/data/a", "1"}, {"/data/b", ""}});
    // The store leaves the first member only if that fails.
    CO_ASSERT_OK(members[0]->send_signal(SIGKILL));
    co_await commit_and_follow({{"/data/a", std::nullopt}, {"/data/c", "3"}},
                               {{"/data/b", ""}, {"/data/c", "3"}});
  });
}

TEST_F(EtcdStoreTest, KeepsCommittingWhileEachMemberInTurnIsFrozenAndTheLeaderIsKilled) {
  run_test([&]() -> Task<> {
    auto election = co_await elect_leader("a");
    const auto commit_key = [&](std::string key) -> Task<> {
      const TimePoint start_time = get_time();
      int term_count = 1;
      for (; !co_await election->commit_as_leader({{"/data/" + key, ""}}); ++term_count) {
        election = co_await elect_leader("a");
      }
      log_info("committed: key={} duration_ms={:.0f} term_count={}", key,
               to_milliseconds(get_time() - start_time), term_count);
    };
    for (size_t index = 0; index < kMemberCount; ++index) {
      CO_ASSERT_OK(members[index]->send_signal(SIGSTOP));
      co_await commit_key(fmt::format("frozen-{}", index));
      CO_ASSERT_OK(members[index]->send_signal(SIGCONT));
      co_await find_etcd_leader(kMemberCount);
    }
    CO_ASSERT_OK(members[co_await find_etcd_leader(kMemberCount)]->send_signal(SIGKILL));
    co_await commit_key("killed");
    co_await find_etcd_leader(kMemberCount - 1);
    EXPECT_EQ((co_await read_prefix(*store, "/data/")).value().size(), kMemberCount + 1);
  });
}

}  // namespace
}  // namespace handoff::controller
