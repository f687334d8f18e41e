#include "controller/history/vm_event_store.h"

#include <gmock/gmock.h>

#include "controller/catalog/record_set.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::controller {
namespace {

constexpr GroupId kFirstVm{1};
constexpr GroupId kSecondVm{2};
// The recent record has 8 to 15 events, and each chunk 8.
constexpr int kMaxEventCount = 15 + 8 * kVmEventChunkCount;

// `records` stands for the catalog. Each event has the next start time.
class VmEventStoreTest : public testing::Test {
 protected:
  struct Term {
    MetadataWriter writer;
    Inventory inventory{writer};
    std::optional<VmEventStore> events;
  };

  VmEventStoreTest() {
    for (const GroupId group_id : {kFirstVm, kSecondVm}) {
      stored::Group group;
      group.set_id(group_id);
      group.mutable_vm()->set_name(fmt::format("vm-{}", group_id));
      records.apply_mutation({format_key(group), group.SerializeAsString()});
    }
    start_term();
  }
  ~VmEventStoreTest() override {
    run_on_node([&] { term.reset(); });
  }

  void run_on_node(const std::function<void()>& function) {
    simulation.run([&](Runtime&) -> Task<> {
      function();
      co_return;
    });
  }
  void start_term(uint64_t max_total_chunk_bytes = VmEventStore::kMaxTotalChunkBytes) {
    run_on_node([&] { term = std::make_unique<Term>(); });
    ASSERT_OK(simulation.run(term->inventory.load_records(records.get_values())));
    run_on_node([&] {
      term->writer.set_status({});
      term->events.emplace(term->inventory, max_total_chunk_bytes);
    });
    commit_writes();
  }
  void commit_transaction() {
    run_on_node([&] {
      for (Mutation& mutation : term->writer.take_transaction()) {
        records.apply_mutation(std::move(mutation));
      }
      term->writer.finish_transaction();
    });
  }
  void commit_writes() {
    for (simulation.run_for(1s); term->writer.has_mutations(); simulation.run_for(1s)) {
      commit_transaction();
    }
  }
  void add_events(GroupId group_id, int event_count) {
    run_on_node([&] {
      for (int index = 0; index < event_count; ++index) {
        v1::VmEvent event;
        event.set_start_time_ns(++last_time_ns);
        event.set_description(std::string(100, 'x'));
        term->events->add_event(group_id, event);
      }
    });
  }
  // Fails the test unless the VM's events are consecutive and end at end_time_ns.
  int count_events(GroupId group_id, int64_t end_time_ns) {
    const std::list<v1::VmEvent> events = term->events->list_events(group_id).events;
    int64_t expected_time_ns = end_time_ns - std::ssize(events);
    for (const v1::VmEvent& event : events) {
      EXPECT_EQ(event.start_time_ns(), ++expected_time_ns);
    }
    return static_cast<int>(events.size());
  }
  size_t count_stored_chunks() const {
    return std::ranges::count_if(records.get_values(), [](const auto& entry) {
      return entry.first.starts_with(format_key_prefix<stored::VmEventChunk>());
    });
  }

  sim::Simulation simulation;
  RecordSet records;
  std::unique_ptr<Term> term;
  int64_t last_time_ns = 0;
};

TEST_F(VmEventStoreTest, TotalSizeLimitErasesTheOldestChunksOfAnyVm) {
  add_events(kFirstVm, 88);
  commit_writes();
  ASSERT_EQ(count_stored_chunks(), 10);
  // A chunk has about 850 bytes.
  start_term(12'500);
  add_events(kSecondVm, 88);
  commit_writes();
  start_term();
  EXPECT_EQ(count_stored_chunks(), 14);
  EXPECT_EQ(count_events(kFirstVm, 88), 8 + 4 * 8);
  EXPECT_TRUE(term->events->list_events(kFirstVm).is_truncated);
  EXPECT_EQ(count_events(kSecondVm, last_time_ns), 88);
  EXPECT_FALSE(term->events->list_events(kSecondVm).is_truncated);
}

TEST_F(VmEventStoreTest, ReadOnlyCatalogQueuesNoWriteAndBoundsTheEvents) {
  add_events(kFirstVm, 100);
  commit_writes();
  run_on_node([&] { term->writer.set_status(make_error(ErrorCode::kFailedPrecondition, "read-only")); });
  for (int index = 0; index < 10; ++index) {
    add_events(kFirstVm, 100);
    simulation.run_for(1s);
  }
  EXPECT_FALSE(term->writer.has_mutations());
  const int event_count = count_events(kFirstVm, last_time_ns);
  EXPECT_THAT(event_count, testing::AllOf(testing::Gt(kMaxEventCount - 8), testing::Le(kMaxEventCount)));

  run_on_node([&] { term->writer.set_status({}); });
  commit_writes();
  start_term();
  EXPECT_EQ(count_events(kFirstVm, last_time_ns), event_count);
}

TEST_F(VmEventStoreTest, BacklogAddsOneMutationToAnOperation) {
  run_on_node([&] { term->writer.set_status(make_error(ErrorCode::kFailedPrecondition, "read-only")); });
  add_events(kFirstVm, kMaxEventCount);
  run_on_node([&] { term->events->write_events(kFirstVm); });
  commit_transaction();
  EXPECT_EQ(count_stored_chunks(), 0);
  start_term();
  EXPECT_EQ(count_events(kFirstVm, last_time_ns), kMaxEventCount);
}

TEST_F(VmEventStoreTest, MalformedChunkTruncatesTheEventsBeforeIt) {
  add_events(kFirstVm, 40);
  commit_writes();
  records.apply_mutation({format_key_prefix<stored::VmEventChunk>() + "1/1", "\xff"});
  start_term();
  EXPECT_EQ(count_events(kFirstVm, last_time_ns), 24);
  EXPECT_TRUE(term->events->list_events(kFirstVm).is_truncated);
}

TEST_F(VmEventStoreTest, MalformedRecentRecordErasesItsChunks) {
  add_events(kFirstVm, 40);
  commit_writes();
  records.apply_mutation({format_key_prefix<stored::RecentVmEvents>() + "1", "\xff"});
  start_term();
  EXPECT_EQ(count_stored_chunks(), 0);
  EXPECT_THAT(term->events->list_events(kFirstVm).events, testing::IsEmpty());
}

}  // namespace
}  // namespace handoff::controller
