// A failure of the leader, or a restore of etcd, at each transaction of each main operation.

#include "base/common/log.h"
#include "tests/simulation/fleet/test_fleet.h"
#include "tests/simulation/random_faults/fault_exposure.h"

namespace handoff::sim {
namespace {

using Backup = MemoryMetadataStore::Backup;

// Exceeds host_restart_timeout, after which a new leader acts on the hosts that it has not heard from.
constexpr Duration kObservationDuration = 70s;
constexpr Duration kCommandTimeout = 90s;
constexpr GuestOptions kQuietGuest{.region_size = 128 * kKiB,
                                   .queue_depth = 1,
                                   .max_request_interval = 1s,
                                   .max_cache_hit_interval = 5s,
                                   .flush_share = 0,
                                   .read_share = 0.2};

enum class Fault {
  // These two start after etcd has applied the transaction, and before the leader has the response.
  kLeaderCrash,
  kLeaderFreeze,
  // At the same point, etcd returns to its state before the transaction, or before the operation.
  kRestoreOfPreviousState,
  kRestoreOfInitialState,
  // After the operation, etcd returns to its state after the transaction.
  kLateRestore,
};

void PrintTo(Fault fault, std::ostream* output) {
  static constexpr const char* kNames[] = {"leader_crash", "leader_freeze", "restore_of_previous_state",
                                           "restore_of_initial_state", "late_restore"};
  *output << kNames[static_cast<size_t>(fault)];
}

// Each call of send_commands must end in the same state, as an operator repeats a command that has failed.
class Operation : public TestFleet {
 public:
  Operation() : TestFleet({.seed = next_seed, .uses_qemu_specs = true, .storage = {.server_count = 4}}) {
    // Changes that occur during a transaction share the next one.
    controllers.get_store().delay = 1us;
  }
  virtual ~Operation() = default;

  virtual Task<Result<>> send_commands() = 0;
  // Must have no effect that a repetition of the check would notice.
  virtual void expect_result() = 0;
  virtual void expect_intact_data() {}

  static inline uint64_t next_seed = 1;
  FaultExposure exposure{*this};

 protected:
  static Result<> require(bool condition, const google::protobuf::Message& state) {
    return condition ? Result<>()
                     : make_error(ErrorCode::kFailedPrecondition, "{}", state.ShortDebugString());
  }
  template <typename Response>
  static Result<> accept_error(const Result<Response>& response, std::optional<ErrorCode> code = {}) {
    return response || response.error().code == code ? Result<>() : Failure(response.error());
  }
};

// A guest on `source` that never flushes.
class VmOperation : public Operation {
 protected:
  VmOperation() { exposure.watch_vm(vm); }

  Task<Result<>> send_stop(std::string method_name) {
    const auto guard = exposure.expose_vm(vm);
    CO_RETURN_IF_ERROR(accept_error(co_await stop_vm(vm, method_name), ErrorCode::kNotFound));
    vm.record_stop();
    co_return {};
  }
  void expect_running(size_t boot_count) {
    EXPECT_OK(run(wait_until_vm_runs(*this, vm)));
    EXPECT_EQ(vm.get_boot_count(), boot_count);
  }

  VmOracle& vm = create_vm(0, kQuietGuest);
};

class CreateVm : public VmOperation {
 public:
  CreateVm() { EXPECT_OK(run(send_stop("DeleteVm"))); }
  Task<Result<>> send_commands() override { return start_vm(vm); }
  void expect_result() override { expect_running(2); }
};

class StartVm : public VmOperation {
 public:
  StartVm() { EXPECT_OK(run(send_stop("StopVm"))); }
  Task<Result<>> send_commands() override { return start_vm(vm); }
  void expect_result() override { expect_running(2); }
};

class StopVm : public VmOperation {
 public:
  Task<Result<>> send_commands() override { return send_stop("StopVm"); }
  void expect_result() override {
    EXPECT_EQ(get_value(run(call_with_name<v1::Vm>("GetVm", vm.name))).state(), v1::VM_STATE_STOPPED);
    EXPECT_THAT(vm.guests, testing::IsEmpty());
  }
};

class DeleteVm : public VmOperation {
 public:
  Task<Result<>> send_commands() override { return send_stop("DeleteVm"); }
  void expect_result() override {
    EXPECT_ERROR(run(call_with_name("GetVm", vm.name)), ErrorCode::kNotFound);
    EXPECT_THAT(vm.guests, testing::IsEmpty());
  }
};

class MigrateVm : public VmOperation {
 public:
  Task<Result<>> send_commands() override {
    CO_ASSIGN_OR_RETURN(const auto record, co_await call_with_name<v1::Vm>("GetVm", vm.name));
    if (record.state() != v1::VM_STATE_RUNNING || record.host() != destination.get_name()) {
      CO_ASSIGN_OR_RETURN(const auto migration, co_await migrate_vm(vm, destination.get_name()));
      CO_RETURN_IF_ERROR(
          require(migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED, migration));
    }
    co_return {};
  }
  void expect_result() override {
    expect_running(1);
    EXPECT_TRUE(is_served_on(vm, destination));
  }
};

class DrainHost : public VmOperation {
 public:
  Task<Result<>> send_commands() override {
    v1::DrainRequest request;
    request.add_hosts(source.get_name());
    CO_ASSIGN_OR_RETURN(auto drain, co_await call_api<v1::Drain>("StartDrain", request));
    v1::OperationRequest wait_request;
    wait_request.set_id(drain.id());
    wait_request.set_wait_ns(kCommandTimeout.count());
    CO_ASSIGN_OR_RETURN(drain, co_await call_api<v1::Drain>("GetDrain", wait_request));
    co_return require(drain.state() == v1::DRAIN_STATE_COMPLETED, drain);
  }
  void expect_result() override {
    expect_running(1);
    EXPECT_THAT(fetch_status(source).groups(), testing::IsEmpty());
    EXPECT_TRUE(get_value(run(call_with_name<v1::Host>("GetHost", source.get_name()))).is_cordoned());
  }
};

// The server is emptied once it has no replica, which must lose nothing although another one is down.
class ReplaceMembers : public VmOperation {
 public:
  Task<Result<>> send_commands() override {
    CO_ASSIGN_OR_RETURN(auto server,
                        co_await call_with_name<v1::StorageServer>("DecommissionStorageServer", name_));
    while (server.replica_count() > 0) {
      CO_RETURN_IF_ERROR(require(server.is_decommissioning(), server));
      co_await sleep_for(10ms);
      CO_ASSIGN_OR_RETURN(server, co_await call_with_name<v1::StorageServer>("GetStorageServer", name_));
    }
    co_return {};
  }
  void expect_result() override { expect_running(1); }
  void expect_intact_data() override {
    storage.get_node(0).kill();
    storage.get_node(0).get_disk().wipe();
    storage.get_node(1).kill();
    expect_running(1);
  }

 private:
  const std::string name_ = storage.get_node(0).get_name();
};

class CreateDisk : public Operation {
 public:
  Task<Result<>> send_commands() override {
    co_return accept_error(co_await start_disk_creation(kDiskName, kMiB, true), ErrorCode::kAlreadyExists);
  }
  void expect_result() override { EXPECT_OK(run(call_with_name("GetDisk", kDiskName))); }
  void expect_intact_data() override {
    DiskClient client = connect(attach_disk(source));
    EXPECT_OK(client.write_blocks(0, 'a'));
    EXPECT_OK(client.flush());
  }
};

// A disk on `source` with an unflushed write.
class DiskOperation : public Operation {
 public:
  void expect_intact_data() override {
    ASSERT_OK(run(detach_disk()));
    EXPECT_EQ(get_value(connect(attach_disk(hosts.at(2))).read_block(0)), 'a');
  }

 protected:
  DiskOperation() {
    create_disk(kDiskName, kMiB, true);
    EXPECT_OK(connect(attach_disk(source)).write_blocks(0, 'a'));
  }

  Task<Result<>> detach_disk() { co_return accept_error(co_await call_with_name("DetachDisk", kDiskName)); }
  v1::Disk get_disk() { return get_value(run(call_with_name<v1::Disk>("GetDisk", kDiskName))); }
  void expect_owner(const SimulatedHost& host) {
    const v1::Attachment owner = get_disk().owner();
    ASSERT_EQ(owner.host(), host.get_name());
    EXPECT_EQ(get_value(connect(owner).read_block(0)), 'a');
  }
};

class AttachDisk : public DiskOperation {
 public:
  AttachDisk() { EXPECT_OK(run(detach_disk())); }
  Task<Result<>> send_commands() override {
    co_return accept_error(co_await start_attach(kDiskName, destination.get_name(), v1::ATTACH_MODE_ACQUIRE));
  }
  void expect_result() override { expect_owner(destination); }
};

class TransferDisk : public DiskOperation {
 public:
  Task<Result<>> send_commands() override {
    CO_ASSIGN_OR_RETURN(const auto disk, co_await call_with_name<v1::Disk>("GetDisk", kDiskName));
    if (disk.owner().host() != destination.get_name()) {
      CO_ASSIGN_OR_RETURN(const auto migration, co_await start_transfer(kDiskName, destination.get_name()));
      CO_RETURN_IF_ERROR(
          require(migration.status().outcome() == wire::MIGRATION_OUTCOME_COMPLETED, migration));
    }
    co_return {};
  }
  void expect_result() override { expect_owner(destination); }
};

class DetachDisk : public DiskOperation {
 public:
  Task<Result<>> send_commands() override { return detach_disk(); }
  void expect_result() override {
    EXPECT_FALSE(get_disk().has_owner());
    EXPECT_THAT(fetch_status(source).groups(), testing::IsEmpty());
  }
};

class DeleteDisk : public DiskOperation {
 public:
  DeleteDisk() { EXPECT_OK(run(detach_disk())); }
  Task<Result<>> send_commands() override {
    co_return accept_error(co_await call_with_name("DeleteDisk", kDiskName), ErrorCode::kNotFound);
  }
  void expect_result() override {
    EXPECT_ERROR(run(call_with_name("GetDisk", kDiskName)), ErrorCode::kNotFound);
  }
  void expect_intact_data() override {}
};

struct OperationKind {
  std::string_view name;
  std::unique_ptr<Operation> (*create)();

  friend void PrintTo(const OperationKind& kind, std::ostream* output) { *output << kind.name; }
};

template <typename Derived>
OperationKind make_kind(std::string_view name) {
  return {name, []() -> std::unique_ptr<Operation> { return std::make_unique<Derived>(); }};
}

// Returns false, without a fault, if the operation has fewer than transaction_count transactions.
bool inject_fault(Operation& operation, Fault fault, size_t transaction_count, Future<Result<>> result) {
  MemoryMetadataStore& store = operation.controllers.get_store();
  const Backup initial_state = store.create_backup();
  Backup previous_state;
  for (size_t count = 0; count < transaction_count; ++count) {
    previous_state = store.create_backup();
    const uint64_t size = store.get_written_bytes();
    EXPECT_TRUE(operation.simulation.run_until(
        [&] { return store.get_written_bytes() > size || result.is_ready(); }, kCommandTimeout));
    if (store.get_written_bytes() == size) {
      return false;
    }
  }
  Node& leader = operation.controllers.get_node(operation.controllers.find_leader().value());
  switch (fault) {
    case Fault::kLeaderCrash:
      leader.kill();
      break;
    case Fault::kLeaderFreeze:
      leader.freeze();
      operation.simulation.run_for(10s);
      leader.thaw();
      break;
    case Fault::kRestoreOfPreviousState:
      operation.restore_backup(previous_state);
      break;
    case Fault::kRestoreOfInitialState:
      operation.restore_backup(initial_state);
      break;
    case Fault::kLateRestore:
      const Backup backup = store.create_backup();
      EXPECT_OK(operation.run(result.wait()));
      operation.restore_backup(backup);
      break;
  }
  return true;
}

class TransactionFaultTest : public testing::TestWithParam<std::tuple<OperationKind, Fault>> {};

TEST_P(TransactionFaultTest, OperationKeepsOrReachesItsResult) {
  const auto [kind, fault] = GetParam();
  for (size_t transaction_count = 1; !HasFailure(); ++transaction_count) {
    Operation::next_seed =
        100 * testing::UnitTest::GetInstance()->random_seed() * GTEST_FLAG_GET(shuffle) + transaction_count;
    SCOPED_TRACE(fmt::format("transaction_count={}", transaction_count));
    log_info("run started: transaction_count={}", transaction_count);
    const std::unique_ptr<Operation> operation = kind.create();
    Scheduler& random = operation->simulation.get_scheduler();
    operation->simulation.run_for(random.generate_duration(6s));
    const Future<Result<>> result;
    operation->get_operator_node().spawn(
        [&, result](Runtime&) -> Task<> { result.set_value(co_await operation->send_commands()); });
    if (!inject_fault(*operation, fault, transaction_count, result)) {
      EXPECT_OK(operation->run(result.wait()));
      EXPECT_GT(transaction_count, 1);
      return;
    }
    if (!operation->run(result.wait())) {
      operation->simulation.run_for(random.generate_bool(0.5) ? 0s : random.generate_duration(20s));
      Result<> repetition;
      ASSERT_TRUE(operation->wait_until(
          [&] { return (repetition = operation->run(operation->send_commands())).has_value(); },
          kCommandTimeout, 1s))
          << repetition.error().message;
    }
    operation->expect_result();
    operation->simulation.run_for(kObservationDuration);
    operation->expect_result();
    operation->expect_intact_data();
    EXPECT_OK(check_recovery(*operation, VmRestarts::kAllowed));
    EXPECT_OK(operation->exposure.check_boots());
  }
}

INSTANTIATE_TEST_SUITE_P(
    , TransactionFaultTest,
    testing::Combine(
        testing::Values(make_kind<CreateVm>("create_vm"), make_kind<StartVm>("start_vm"),
                        make_kind<StopVm>("stop_vm"), make_kind<DeleteVm>("delete_vm"),
                        make_kind<MigrateVm>("migrate_vm"), make_kind<DrainHost>("drain_host"),
                        make_kind<ReplaceMembers>("replace_members"), make_kind<CreateDisk>("create_disk"),
                        make_kind<AttachDisk>("attach_disk"), make_kind<TransferDisk>("transfer_disk"),
                        make_kind<DetachDisk>("detach_disk"), make_kind<DeleteDisk>("delete_disk")),
        testing::Values(Fault::kLeaderCrash, Fault::kLeaderFreeze, Fault::kRestoreOfPreviousState,
                        Fault::kRestoreOfInitialState, Fault::kLateRestore)),
    [](const auto& info) {
      return testing::PrintToString(std::get<0>(info.param)) + "_" +
             testing::PrintToString(std::get<1>(info.param));
    });

}  // namespace
}  // namespace handoff::sim
