#include "protocol/host_reporter.h"

#include <gmock/gmock.h>

#include "base/rpc/server.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::wire {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The mock leader refuses only the reports of another term.
class HostReporterTest : public testing::Test {
 protected:
  HostReporterTest() {
    start_leader({kReportHost, kReportHostDifference});
    status.set_name("host");
    status.add_groups()->set_group_id(1);
    status.add_group_loads()->set_group_id(1);
  }

  void start_leader(std::initializer_list<rpc::Method<HostStatus, HostReportResponse>> methods) {
    server.emplace(runtime);
    for (const auto& method : methods) {
      server->register_handler(
          method, [this](rpc::Call<HostStatus> call) -> Task<Result<rpc::Reply<HostReportResponse>>> {
            rpc::Reply<HostReportResponse> reply{response};
            if (call.message.term_id() != 0 && call.message.term_id() != response.term_id()) {
              reply.message.set_refusal(REPORT_REFUSAL_UNKNOWN_BASE);
            } else {
              accepted_report = std::move(call.message);
            }
            co_return reply;
          });
    }
    EXPECT_OK(server->listen("default:7000"));
  }

  const HostStatus& send_report() {
    status.set_status_sequence(status.status_sequence() + 1);
    accepted_report.Clear();
    EXPECT_OK(simulation.run(reporter.send_report(status, 1s)));
    return accepted_report;
  }

  void add_witnesses(uint64_t count) {
    for (uint64_t server_id = 1; server_id <= count; ++server_id) {
      ServerWitness& witness = *status.add_witnesses();
      witness.set_server_id(server_id);
      witness.set_durable_counter(1);
    }
  }

  // Returns the IDs of the servers whose witnesses the leader receives.
  std::vector<uint64_t> send_witnesses() {
    std::vector<uint64_t> server_ids;
    visit_witnesses(send_report(),
                    [&](const ServerWitness& witness) { server_ids.push_back(witness.server_id()); });
    return server_ids;
  }

  sim::Simulation simulation;
  Runtime& runtime = simulation.get_default_node().get_runtime();
  HostStatus status;
  HostStatus accepted_report;
  HostReportResponse response = [] {
    HostReportResponse initial;
    initial.set_term_id(1);
    return initial;
  }();
  std::optional<rpc::Server> server;
  ControllerClient controller{runtime, {"default:7000"}};
  HostReporter reporter{controller};
};

TEST_F(HostReporterTest, SendsTheStableFieldsOnlyAfterAChangeOrToANewTerm) {
  EXPECT_EQ(send_report().groups_size(), 1);
  status.mutable_cache()->set_dirty_bytes(7);
  EXPECT_EQ(send_report().base_sequence(), 1);
  EXPECT_EQ(accepted_report.groups_size(), 0);
  EXPECT_EQ(accepted_report.cache().dirty_bytes(), 7);

  status.mutable_groups(0)->set_epoch(5);
  EXPECT_EQ(send_report().groups_size(), 1);
  EXPECT_EQ(send_report().base_sequence(), 3);
  response.set_term_id(2);
  EXPECT_EQ(send_report().groups_size(), 1);
}

TEST_F(HostReporterTest, SendsLoadsPeriodicallyUnlessTheLeaderNeedsThem) {
  EXPECT_EQ(send_report().group_loads_size(), 1);
  EXPECT_EQ(send_report().group_loads_size(), 0);
  simulation.run_for(30s);
  response.set_needs_group_loads(true);
  EXPECT_EQ(send_report().group_loads_size(), 1);
  EXPECT_EQ(send_report().group_loads_size(), 1);
}

TEST_F(HostReporterTest, RepeatsAWitnessOnlyIfItHasRisenOrWasIgnored) {
  add_witnesses(3);
  response.add_unknown_server_ids(3);
  EXPECT_THAT(send_witnesses(), ElementsAre(1, 2, 3));
  response.clear_unknown_server_ids();
  status.mutable_witnesses(0)->set_durable_counter(2);
  EXPECT_THAT(send_witnesses(), ElementsAre(1, 3));
  EXPECT_THAT(send_witnesses(), IsEmpty());
}

TEST_F(HostReporterTest, NewTermGetsUnstoredWitnessesAtOnceAndTheOthersGradually) {
  constexpr size_t kCount = HostReporter::kMaxRepeatedWitnessCount + 10;
  add_witnesses(kCount);
  send_report();
  response.set_term_id(2);
  EXPECT_EQ(send_witnesses().size(), kCount);

  simulation.run_for(1min);
  status.mutable_witnesses(kCount - 1)->set_durable_counter(2);
  send_report();
  simulation.run_for(1h);
  response.set_term_id(3);
  EXPECT_THAT(send_witnesses(), testing::AllOf(testing::SizeIs(kCount - 9), testing::Contains(kCount)));
  EXPECT_EQ(send_witnesses().size(), 9);
  EXPECT_THAT(send_witnesses(), IsEmpty());
}

TEST_F(HostReporterTest, ControllerOfVersion02GetsOnlyCompleteReports) {
  add_witnesses(2);
  send_report();
  server.reset();
  simulation.run_for(1s);
  start_leader({kReportHost});
  response.clear_term_id();
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(send_report().groups_size(), 1);
    EXPECT_EQ(accepted_report.witnesses_size(), 2);
  }
}

}  // namespace
}  // namespace handoff::wire
