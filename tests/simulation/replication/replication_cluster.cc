#include "tests/simulation/replication/replication_cluster.h"

#include <cstring>
#include <deque>

#include "protocol/membership.h"
#include "protocol/methods/storage_methods.h"

namespace handoff::replication {
namespace {

Buffer create_blocks(uint64_t version, uint64_t block_count) {
  const std::vector<uint64_t> words(block_count * kBlockSize / sizeof(version), version);
  return Buffer::copy_from(std::as_bytes(std::span(words)));
}

}  // namespace

Future<Result<>> append_blocks(VolumeStore& disk, uint64_t block_index, uint64_t version,
                               wire::TrafficClass traffic_class, uint64_t block_count) {
  const ByteRange range{block_index * kBlockSize, block_count * kBlockSize};
  return disk.append(disk.get_geometry().get_log_index(range.offset), {{range}},
                     {create_blocks(version, block_count)}, traffic_class);
}

Task<Result<uint64_t>> read_version(VolumeStore& disk, uint64_t block_index) {
  CO_ASSIGN_OR_RETURN(const auto contents,
                      co_await disk.read({block_index * kBlockSize, kBlockSize}, wire::TRAFFIC_CLASS_GUEST));
  uint64_t version = 0;
  if (!contents.data.empty()) {
    std::memcpy(&version, contents.data.data(), sizeof(version));
    EXPECT_TRUE(contents.data.as_string_view() == create_blocks(version, 1).as_string_view());
  }
  co_return version;
}

void Host::restart_process() {
  node.restart();
  node.call([&] {
    group.reset();
    two_step_destination.reset();
    pool =
        std::make_unique<StoragePool>(node.get_runtime(), node.get_name(), kDefaultMaxReplicaWait, platform);
  });
}

void Host::open_group(const wire::GroupLayout& layout) {
  node.call([&] { group = std::make_unique<OwnershipGroup>(*pool, layout); });
}

bool Host::can_serve() {
  return group && node.call([&] { return group->can_serve(); });
}

Future<Result<>> Host::start_write(uint64_t block_index, uint64_t version) {
  return node.call([&] { return append_blocks(group->get_disk(0), block_index, version); });
}

Result<> Host::write_block(uint64_t block_index, uint64_t version, Duration timeout) {
  return run(start_write(block_index, version).wait(), timeout);
}

Result<uint64_t> Host::read_block(uint64_t block_index, Duration timeout) {
  return run(read_version(group->get_disk(0), block_index), timeout);
}

Task<Result<>> Host::write_back(uint64_t record_count) {
  VolumeStore& disk = group->get_disk(0);
  std::deque<Future<Result<>>> commits;
  for (uint64_t index = 0; index < record_count; ++index) {
    CO_RETURN_IF_ERROR(co_await disk.wait_for_capacity(0, kMiB, wire::TRAFFIC_CLASS_WRITEBACK));
    commits.push_back(append_blocks(disk, index * kBlocksPerRecord % kBlocksPerSegment, record_count,
                                    wire::TRAFFIC_CLASS_WRITEBACK, kBlocksPerRecord));
    if (commits.size() == 8) {
      CO_RETURN_IF_ERROR(co_await commits.front().wait());
      commits.pop_front();
    }
  }
  co_return co_await commits.back().wait();
}

ReplicationCluster::ReplicationCluster(uint64_t seed, sim::SimulatedStorageOptions options)
    : simulation(seed), storage(simulation, std::move(options)) {}

wire::GroupLayout ReplicationCluster::create_group() {
  wire::GroupLayout group;
  *group.mutable_ownership_log() = storage.create_log({0, 1, 2});
  group.set_group_id(group.ownership_log().log_id());
  wire::VolumeLayout& overlay = *group.add_disks()->mutable_overlay();
  overlay.set_volume_id(group.group_id());
  overlay.set_size(kGiB);
  overlay.set_segment_size(kBlocksPerSegment * kBlockSize);
  *overlay.add_logs() = storage.create_log({0, 1, 2});
  *overlay.add_logs() = storage.create_log({0, 1, 2});
  return group;
}

void ReplicationCluster::resize_disk(uint64_t size) {
  wire::VolumeLayout& overlay = *layout.mutable_disks(0)->mutable_overlay();
  overlay.set_size(size);
  overlay.set_is_resized(true);
}

Result<> ReplicationCluster::acquire_group(Host& host, wire::OpenMode mode) {
  host.open_group(layout);
  return host.run(host.group->acquire_ownership(mode));
}

Result<wire::Release> ReplicationCluster::release_group(Host& source, Host& destination) {
  destination.open_group(source.group->get_layout());
  RETURN_IF_ERROR(destination.run(destination.group->connect_logs()));
  return source.run(source.group->get_source().release_ownership(kMigrationId, destination.node.get_name()));
}

Result<> ReplicationCluster::complete_handoff(Host& source, Host& destination) {
  ASSIGN_OR_RETURN(const wire::Release release, release_group(source, destination));
  return destination.run(destination.group->get_destination().resume_released(release));
}

Result<> ReplicationCluster::prepare_handoff(Host& source, Host& destination) {
  ASSIGN_OR_RETURN(const wire::Release release, release_group(source, destination));
  destination.node.call([&] {
    destination.two_step_destination =
        std::make_unique<TwoStepDestination>(*destination.pool, destination.group->get_layout(), release);
  });
  return destination.run(destination.two_step_destination->commit_prepared_record());
}

void ReplicationCluster::partition_servers(Host& host, const std::vector<size_t>& server_indexes) {
  for (const size_t index : server_indexes) {
    simulation.get_topology().partition_nodes({&host.node}, {&storage.get_node(index)});
  }
}

void ReplicationCluster::reset_connections(sim::Node& client) {
  for (sim::Node* server : storage.get_nodes()) {
    simulation.get_topology().reset_connections(client, *server);
  }
}

void ReplicationCluster::heal_and_drop_traffic(Host& host) {
  reset_connections(host.node);
  simulation.get_topology().heal_partitions();
}

void ReplicationCluster::crash_host(Host& host) {
  // In this order, because the sockets of a killed process may still deliver what they hold.
  heal_and_drop_traffic(host);
  host.restart_process();
  simulation.run_for(10ms);
}

void ReplicationCluster::fence_replica(size_t server_index, Epoch epoch) {
  const wire::StorageServer server = storage.get_server(server_index);
  wire::FenceRequest request;
  request.mutable_witness()->set_server_id(server.server_id());
  request.set_log_id(layout.ownership_log().log_id());
  request.set_membership_number(layout.ownership_log().membership().number());
  request.set_epoch(epoch);
  request.set_max_promised_epoch(epoch - 3);
  request.mutable_holder()->set_host_name("crashed-host");
  request.mutable_holder()->set_incarnation(1);
  rpc::Client& client =
      storage.get_admin_pool().get_client(wire::get_log_endpoint(server, LogId(request.log_id())));
  ASSERT_OK_AND_ASSIGN(const auto reply,
                       storage.get_admin_node().run(client.call(wire::kFence, request, 1s)));
  ASSERT_EQ(reply.message.status(), wire::LOG_STATUS_OK);
}

Task<Result<wire::Membership>> ReplicationCluster::replace_server(wire::LogLayout& log, size_t old_index,
                                                                  size_t new_index) {
  return repair::replace_member(storage.get_admin_pool(), log,
                                ServerId(storage.get_server(old_index).server_id()),
                                storage.get_server(new_index), create_membership_store(log));
}

repair::StoreMembership create_membership_store(wire::LogLayout& log) {
  return [&log](wire::Membership next) -> Task<Result<>> {
    *log.mutable_membership() = std::move(next);
    co_return {};
  };
}

std::vector<wire::LogLayout*> ReplicationCluster::list_logs() {
  wire::VolumeLayout& overlay = *layout.mutable_disks(0)->mutable_overlay();
  return {layout.mutable_ownership_log(), overlay.mutable_logs(0), overlay.mutable_logs(1)};
}

wire::ReplicaState ReplicationCluster::get_replica_state(size_t server_index, const wire::LogLayout& log) {
  return storage.probe_replica(server_index, LogId(log.log_id())).value().state();
}

void ReplicationCluster::expect_identical_replicas() {
  reset_connections(storage.get_admin_node());
  simulation.run_for(2s);
  for (const wire::LogLayout* log : list_logs()) {
    ASSERT_OK_AND_ASSIGN(const auto comparison, storage.get_admin_node().run(repair::compare_replicas(
                                                    storage.get_admin_pool(), *log)));
    for (const wire::ComparisonFinding& finding : comparison.findings) {
      ADD_FAILURE() << "log_id=" << log->log_id() << " " << finding.ShortDebugString();
    }
  }
  // A repair in the background would otherwise hide a difference.
  for (size_t index = 0; index < storage.get_server_count(); ++index) {
    if (storage.is_serving(index)) {
      EXPECT_EQ(storage.get_status(index).divergent_range_count(), 0U) << "server_index=" << index;
    }
  }
}

void AttachedGroupTest::SetUp() {
  ASSERT_OK(acquire_group(first_host));
  ASSERT_OK(first_host.write_block(0, 1));
  // New replicas assume that a lease is outstanding.
  simulation.run_for(wire::kLeaseDuration + 100ms);
}

Result<> HandoffProtocolTest::start_handoff() {
  if (GetParam() == HandoffProtocol::kTwoSteps) {
    return prepare_handoff(first_host, second_host);
  }
  ASSIGN_OR_RETURN(release_, release_group(first_host, second_host));
  return {};
}

Task<Result<>> HandoffProtocolTest::resume_destination() {
  return GetParam() == HandoffProtocol::kTwoSteps
             ? second_host.two_step_destination->commit_record(wire::OWNERSHIP_STATE_RESUMED)
             : second_host.group->get_destination().resume_released(release_);
}

Task<Result<>> HandoffProtocolTest::abort_destination() {
  return GetParam() == HandoffProtocol::kTwoSteps
             ? second_host.two_step_destination->commit_record(wire::OWNERSHIP_STATE_SURRENDERED)
             : second_host.group->get_destination().abort_acquisition();
}

}  // namespace handoff::replication
