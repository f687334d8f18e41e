#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <cmath>

#include "host/hypervisor/workload/workload_spec.h"
#include "tests/support/require_success.h"
#include "tools/guest/load_curve.h"
#include "tools/guest/request_generator.h"

namespace handoff::guest {
namespace {

using checker::Operation;
using checker::Request;

constexpr size_t kSampleCount = 50000;

Result<wire::WorkloadSpec> parse_spec(const std::string& text) {
  wire::WorkloadSpec spec;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &spec));
  return workload::resolve_spec(spec);
}

std::vector<Request> generate_requests(const std::string& spec, uint64_t disk_size, uint64_t base_size = 0) {
  wire::CreateGuestRequest config;
  *config.mutable_spec() = test::require_success(parse_spec(spec));
  config.add_disks()->set_size(disk_size);
  config.mutable_disks(0)->set_base_size(base_size);
  const RequestGenerator generator(config);
  std::vector<Request> requests;
  for (wire::GuestState state; requests.size() < kSampleCount; state.set_arrival_index(requests.size())) {
    const auto [request, sequential_offset] = generator.generate_arrival(state);
    EXPECT_GT(request.sector_count, 0);
    EXPECT_LE(request.get_end_sector() * kSectorSize, disk_size);
    state.set_sequential_offset(sequential_offset.value_or(0));
    requests.push_back(request);
  }
  return requests;
}

double get_share(const auto& samples, auto predicate) {
  return static_cast<double>(std::ranges::count_if(samples, predicate)) / kSampleCount;
}

TEST(WorkloadTest, RejectsFieldsOutOfRangeByName) {
  for (const std::string text :
       {"read_share: nan", "requests_per_second: -1", "working_set_bytes: 0", "queue_depth: 0",
        "alignment_bytes: 1536", "alignment_bytes: 256", "zipf_exponent: inf",
        "sizes: {bytes: 1000 weight: 1}", "sizes: {bytes: 512}", "sizes: {bytes: 2097152 weight: 1}",
        "burst_period_ns: 0 burst_factor: 2"}) {
    const Result<wire::WorkloadSpec> spec = parse_spec(text);
    ASSERT_FALSE(spec) << text;
    EXPECT_THAT(spec.error().message, testing::HasSubstr(text.substr(0, text.find(':'))));
  }
}

TEST(WorkloadTest, ZipfRanksMatchDistribution) {
  constexpr uint64_t kRankCount = 20;
  for (const double exponent : {0.0, 0.9, 1.0, 2.5}) {
    Random random(1, 2);
    std::vector<uint64_t> ranks(kSampleCount);
    std::ranges::generate(ranks, [&] { return random.generate_zipf_rank(kRankCount, exponent); });
    double total_weight = 0;
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      total_weight += std::pow(rank + 1, -exponent);
    }
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      EXPECT_NEAR(get_share(ranks, [&](uint64_t sample) { return sample == rank; }),
                  std::pow(rank + 1, -exponent) / total_weight, 0.008);
    }
  }
}

TEST(WorkloadTest, BurstsMultiplyRate) {
  const LoadCurve curve(*parse_spec("requests_per_second: 100 burst_factor: 5"));
  for (const auto& [time, load] : {std::pair(500ms, 250), {2s, 600}, {10s, 1400}, {20500ms, 3050}}) {
    EXPECT_NEAR(curve.get_load(time), load, 1e-6);
    EXPECT_EQ(curve.get_guest_time(load), time);
  }
}

TEST(WorkloadTest, FollowsSharesSizesAndAlignment) {
  const auto requests = generate_requests(
      "read_share: 0.2 discard_share: 0.1 fua_share: 0.5 sequential_share: 0.4 alignment_bytes: 512 "
      "sizes: {bytes: 512 weight: 3} sizes: {bytes: 8192 weight: 1}",
      kGiB);
  EXPECT_NEAR(get_share(requests, &Request::is_mutation), 0.8, 0.01);
  EXPECT_NEAR(get_share(requests, &Request::is_fua), 0.4, 0.01);
  EXPECT_NEAR(get_share(requests, [](Request request) { return request.operation == Operation::kDiscard; }),
              0.08, 0.01);
  EXPECT_NEAR(get_share(requests, [](Request request) { return request.sector_count == 1; }), 0.75, 0.01);
  EXPECT_NEAR(get_share(requests, [](Request request) { return request.first_sector % 8 == 0; }), 0.125,
              0.01);
  uint64_t end_sector = 0;
  const auto is_sequential = [&](Request request) {
    return request.first_sector == std::exchange(end_sector, request.get_end_sector());
  };
  EXPECT_NEAR(get_share(requests, is_sequential), 0.4, 0.01);
}

TEST(WorkloadTest, SeparatesBaseHotSetFromWorkingSet) {
  const auto requests = generate_requests("base_share: 0.5 base_write_share: 0.1", kGiB, 3 * kMiB);
  const auto is_base = [](Request request) { return request.first_sector * kSectorSize < 3 * kMiB; };
  EXPECT_NEAR(get_share(requests, is_base), 0.5, 0.01);
  EXPECT_NEAR(get_share(requests, [&](Request request) { return is_base(request) && request.is_mutation(); }),
              0.05, 0.01);
}

TEST(WorkloadTest, SpreadsWorkingSetOverDisk) {
  for (const uint64_t disk_size : {8 * kMiB + kSectorSize, 33 * kMiB, kMaxDiskSize}) {
    std::set<uint64_t> part_indexes;
    for (const Request& request : generate_requests("spread_working_set: true", disk_size)) {
      part_indexes.insert(request.first_sector * kSectorSize * 64 / disk_size);
    }
    EXPECT_GE(part_indexes.size(), 60);
  }
}

}  // namespace
}  // namespace handoff::guest
