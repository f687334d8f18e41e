#include "base/daemon/metrics_server.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include "base/daemon/prometheus_format.h"
#include "base/uring/socket_address.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/test_authority.h"

namespace handoff::daemon {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

Result<std::unique_ptr<MetricsServer>> start_server(
    const std::string& address, const std::optional<security::TlsFiles>& files = std::nullopt) {
  std::optional<security::TlsContext> tls;
  if (files) {
    ASSIGN_OR_RETURN(tls, security::TlsContext::load(*files));
  }
  return MetricsServer::start(
      address, tls,
      {.check_health = [] { return Result<>(); },
       .collect_metrics = [] { return make_error(ErrorCode::kTimeout, "no response"); }});
}

int get_port(const MetricsServer& server) {
  return std::stoi(server.get_address().substr(server.get_address().rfind(':') + 1));
}

// Returns 0 if there was no response.
int get_status(const httplib::Result& response) { return response ? response->status : 0; }

TEST(PrometheusFormatTest, SumsShardsEscapesLabelsAndScalesDurations) {
  Histogram pauses;
  pauses.record(250ms);
  MetricsSnapshot shard;
  shard.add_counter("reads_total", "Reads.", 3, {{"disk", "a\"\n"}});
  shard.add_gauge("dirty_bytes", "Dirty bytes.", 5);
  shard.add_duration_histogram("pause_seconds", "Pauses.", pauses);
  MetricsSnapshot total = shard;
  total.merge(shard);

  const std::string text = format_prometheus_text(total);
  EXPECT_THAT(text, HasSubstr(R"(reads_total{disk="a\"\n"} 6)"));
  EXPECT_THAT(text, HasSubstr("# TYPE dirty_bytes gauge\ndirty_bytes 10\n"));
  EXPECT_THAT(text, HasSubstr("pause_seconds_sum 0.5\n"));
  EXPECT_THAT(text, ContainsRegex("le=\"0.134[0-9]*\"} 0\npause_seconds_bucket.le=\"0.268[0-9]*\"} 2\n"));
}

TEST(PrometheusFormatTest, HasABucketThatEndsAtThePauseBound) {
  Histogram pauses;
  pauses.record(300ms);
  pauses.record(303ms);
  MetricsSnapshot snapshot;
  snapshot.add_duration_histogram("pause_seconds", "Pauses.", pauses);
  EXPECT_THAT(format_prometheus_text(snapshot), ContainsRegex("le=\"0.301[0-9]*\"} 1\n"));
}

TEST(MetricsServerTest, AnswersEachRequestWithItsStatus) {
  ASSERT_OK_AND_ASSIGN(const auto server, start_server("127.0.0.1:0"));
  httplib::Client client("127.0.0.1", get_port(*server));
  EXPECT_EQ(get_status(client.Get("/metrics")), 503);
  EXPECT_EQ(get_status(client.Get("/")), 404);
  EXPECT_EQ(get_status(client.Post("/healthz")), 405);
  for (const char* range : {"bytes=900-", "bytes=-900", "bytes=0-1,900-999"}) {
    EXPECT_NE(get_status(client.Get("/healthz", {{"Range", range}})), 0) << range;
  }
  EXPECT_NE(get_status(client.Get("/healthz", {{"Range", "bytes=0-" + std::string(8150, '1')}})), 0);
  EXPECT_EQ(get_status(client.Get("/healthz")), 200);
}

TEST(MetricsServerTest, ListensAgainAfterAFailedAccept) {
  ASSERT_OK_AND_ASSIGN(const auto server, start_server("127.0.0.1:0"));
  httplib::Client client("127.0.0.1", get_port(*server));
  int listener_count = 0;
  for (int descriptor = 0; descriptor < FD_SETSIZE && listener_count == 0; ++descriptor) {
    uring::SocketAddress address;
    if (getsockname(descriptor, address.as_sockaddr(), &address.length) == 0 &&
        address.to_string() == server->get_address()) {
      // accept then fails with EINVAL.
      listener_count += shutdown(descriptor, SHUT_RDWR) == 0 ? 1 : 0;
    }
  }
  ASSERT_EQ(listener_count, 1);
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (get_status(client.Get("/healthz")) != 200) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(10ms);
  }
}

TEST(MetricsServerTest, RefusesAPortInUse) {
  ASSERT_OK_AND_ASSIGN(const auto server, start_server("127.0.0.1:0"));
  EXPECT_ERROR(start_server(server->get_address()), ErrorCode::kAlreadyExists);
}

TEST(MetricsServerTest, RequiresMutualTlsBeyondLoopback) {
  EXPECT_ERROR(start_server("0.0.0.0:0"), ErrorCode::kInvalidArgument);

  const test::TestAuthority authority;
  const test::TestAuthority other_authority;
  ASSERT_OK_AND_ASSIGN(const auto server,
                       start_server("0.0.0.0:0", authority.issue_files({Role::kHost, "host-0"})));
  const auto get_health_status = [&](const security::TlsFiles& files) {
    httplib::SSLClient client("127.0.0.1", get_port(*server), files.certificate, files.key);
    // The test certificate has no alternative name.
    client.enable_server_certificate_verification(false);
    // Not the group that the daemons use among themselves.
    EXPECT_EQ(SSL_CTX_set1_groups_list(client.ssl_context(), "P-256"), 1);
    return get_status(client.Get("/healthz"));
  };
  EXPECT_EQ(get_health_status({}), 0);
  EXPECT_EQ(get_health_status(other_authority.issue_files({Role::kOperator, "scraper"})), 0);
  EXPECT_EQ(get_health_status(authority.issue_files({Role::kOperator, "scraper"})), 200);
}

TEST(MetricsServerTest, RefusesALargeRequest) {
  ASSERT_OK_AND_ASSIGN(const auto server, start_server("127.0.0.1:0"));
  httplib::Client client("127.0.0.1", get_port(*server));
  httplib::Headers headers;
  for (int index = 0; index < 64; ++index) {
    headers.emplace("X-Padding", std::string(1000, 'x'));
    if (index == 8) {
      EXPECT_EQ(get_status(client.Get("/healthz", headers)), 200);
    }
  }
  EXPECT_NE(get_status(client.Get("/healthz", headers)), 200);
  EXPECT_EQ(get_status(client.Get("/healthz")), 200);
}

}  // namespace
}  // namespace handoff::daemon
