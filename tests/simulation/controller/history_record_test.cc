// The audit log, the load history and the events of VMs are records of the catalog.

#include "api/history.pb.h"
#include "tests/simulation/controller/ownership_test.h"
#include "tests/support/controller/restore_check.h"

namespace handoff::sim {
namespace {

using controller::format_key_prefix;
using testing::Contains;
using testing::IsEmpty;
using testing::Not;
using testing::Property;

class HistoryRecordTest : public OwnershipTest {
 protected:
  HistoryRecordTest() : OwnershipTest({.host_count = 2}) {
    create_vm("web", "host-0");
    early_backup = create_backup();
    for (int index = 0; index < 10; ++index) {
      call("StopVm", "name: 'web'");
      call("StartVm", "name: 'web'");
    }
    run_drain("hosts: '" + get_vm("web").host() + "'");
    simulation.run_for(10s);
  }

  v1::VmHistory get_vm_history() { return call<v1::VmHistory>("GetVmHistory", "name: 'web'"); }
  v1::AuditEventList list_audit_events() { return call<v1::AuditEventList>("ListAuditEvents"); }
  v1::LoadHistory get_load_history() { return call<v1::LoadHistory>("GetLoadHistory"); }
  std::string describe_histories() {
    return get_vm_history().DebugString() + list_audit_events().DebugString() +
           get_load_history().DebugString();
  }
  // Fails the test if one of the kinds has no record.
  std::vector<std::string> list_history_keys() {
    std::vector<std::string> keys;
    for (const std::string& prefix :
         {format_key_prefix<v1::AuditEvent>(), format_key_prefix<stored::LoadChunk>(),
          format_key_prefix<stored::RecentVmEvents>(), format_key_prefix<stored::VmEventChunk>()}) {
      for (const auto& [key, value] : create_backup()) {
        if (key.starts_with(prefix)) {
          keys.push_back(key);
        }
      }
      EXPECT_THAT(keys, Contains(testing::StartsWith(prefix)));
    }
    return keys;
  }

  Backup early_backup;
};

TEST_F(HistoryRecordTest, RestoredOrEmptyEtcdChangesNoHistory) {
  const std::vector<std::string> keys = list_history_keys();
  const std::string expected = describe_histories();
  for (const Backup& backup : {early_backup, Backup()}) {
    ASSERT_OK(restore_and_compare(simulation, controllers, backup));
    EXPECT_EQ(describe_histories(), expected);
    EXPECT_EQ(list_history_keys(), keys);
  }
}

TEST_F(HistoryRecordTest, MalformedRecordsInTheCatalogAreErased) {
  std::vector<controller::Mutation> mutations;
  for (const std::string& key : list_history_keys()) {
    mutations.push_back({key, "\xff"});
  }
  controllers.commit_records(mutations);
  controllers.wait_for_catalog();
  EXPECT_THAT(list_audit_events().events(), IsEmpty());
  EXPECT_THAT(get_load_history().samples(), IsEmpty());
  EXPECT_THAT(create_backup(), Not(Contains(testing::Pair(testing::_, "\xff"))));
  expect_running("web", 11);

  call("StopVm", "name: 'web'");
  EXPECT_EQ(list_audit_events().events_size(), 1);
  EXPECT_EQ(get_vm_history().events().rbegin()->state(), v1::VM_STATE_STOPPED);
}

TEST_F(HistoryRecordTest, ReadOnlyCatalogAnswersAndLaterStoresTheEventsOfItsOutage) {
  const int event_count = get_vm_history().events_size();
  const std::string audit_text = list_audit_events().DebugString();
  const std::string load_text = get_load_history().DebugString();
  const auto has_stall = Contains(Property(&v1::VmEvent::state, v1::VM_STATE_STALLED));
  ASSERT_THAT(get_vm_history().events(), Not(has_stall));
  std::ranges::for_each(storage.get_nodes(), &Node::freeze);
  simulation.run_for(30s);
  ASSERT_FALSE(controllers.is_catalog_writable());
  EXPECT_GT(get_vm_history().events_size(), event_count);
  EXPECT_EQ(list_audit_events().DebugString(), audit_text);
  EXPECT_EQ(get_load_history().DebugString(), load_text);

  std::ranges::for_each(storage.get_nodes(), &Node::thaw);
  controllers.wait_for_catalog();
  simulation.run_for(5s);
  ASSERT_OK(restore_and_compare(simulation, controllers, {}));
  EXPECT_THAT(get_vm_history().events(), has_stall);
}

}  // namespace
}  // namespace handoff::sim
