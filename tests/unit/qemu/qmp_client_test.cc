#include "host/hypervisor/qemu/monitor/qmp_client.h"

#include <gmock/gmock.h>

#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::qemu {
namespace {

class QmpClientTest : public testing::Test {
 protected:
  // Executes a command, after which the monitor sends `text`.
  Result<Json> exchange_messages(const std::string& text) {
    return simulation_.run([&](Runtime& /*runtime*/) {
      monitor_writer_.enqueue(Buffer::copy_from(text));
      return client_.execute_command("query-status");
    });
  }

  sim::Simulation simulation_;
  sim::StreamPair streams_ =
      sim::connect_nodes(simulation_.get_default_node(), simulation_.get_default_node());
  StreamWriter monitor_writer_{*streams_.server};
  std::vector<std::string> event_names_;
  QmpClient client_{std::move(streams_.client),
                    [this](const Json& event) { event_names_.push_back(get_string(event, "/event")); }};
};

TEST_F(QmpClientTest, ALateResponseDoesNotAnswerTheNextCommand) {
  EXPECT_ERROR(exchange_messages(R"({"id": 1, "ret)"), ErrorCode::kTimeout);
  ASSERT_OK_AND_ASSIGN(const Json value, exchange_messages(R"(urn": "late"}
    {"event": "STOP"}
    {"id": "2", "return": "wrong type of ID"}
    {"id": 2, "return": "current"}
  )"));
  EXPECT_EQ(value, "current");
  EXPECT_THAT(event_names_, testing::ElementsAre("STOP"));
}

TEST_F(QmpClientTest, MalformedInputFailsAllLaterCommands) {
  EXPECT_ERROR(exchange_messages("[1,\n"), ErrorCode::kProtocolError);
  EXPECT_ERROR(exchange_messages("{\"id\": 2, \"return\": {}}\n"), ErrorCode::kProtocolError);
}

TEST_F(QmpClientTest, RefusesAnOversizedMessage) {
  EXPECT_ERROR(exchange_messages(std::string(2 * kMiB, ' ')), ErrorCode::kProtocolError);
}

}  // namespace
}  // namespace handoff::qemu
