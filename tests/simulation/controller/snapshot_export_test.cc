#include <random>

#include "host/nbd/client.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {
namespace {

using enum ErrorCode;

class SnapshotExportTest : public ControllerTest {
 protected:
  static constexpr uint64_t kExportedSize = 5 * kMiB + kSectorSize;

  // Applies the same writes and discards to the disk and to `contents`. Returns the number of written bytes.
  uint64_t change_disk_randomly(const v1::Attachment& attachment, std::string& contents) {
    uint64_t written_bytes = 0;
    EXPECT_OK(
        simulation.get_topology().find_node(attachment.host())->run([&](Runtime& runtime) -> Task<Result<>> {
          CO_ASSIGN_OR_RETURN(const auto device,
                              co_await nbd::connect_to_uri(runtime.get_network(), attachment.nbd_uri()));
          for (int index = 0; index < 6; ++index) {
            const bool is_discard = random_() % 3 == 0;
            const uint64_t length = kSectorSize * (1 + random_() % (is_discard ? 3000 : 40));
            const uint64_t offset =
                kSectorSize * (random_() % ((contents.size() - length) / kSectorSize + 1));
            const std::string data(length, is_discard ? '\0' : static_cast<char>(1 + random_() % 255));
            contents.replace(offset, length, data);
            written_bytes += is_discard ? 0 : length;
            auto request = is_discard ? device->write_zeroes({offset, length}, false)
                                      : device->write(offset, Buffer::copy_from(data), false);
            CO_RETURN_IF_ERROR(co_await request);
          }
          co_return {};
        }));
    return written_bytes;
  }

  auto start_export(const std::string& request_text) {
    return controllers.call_leader("ExportVolume", {encode_request("ExportVolume", request_text)});
  }

  // Returns the number of data bytes.
  static uint64_t apply_chunks(const SimulatedControllers::Messages& messages, std::string& contents) {
    uint64_t data_bytes = 0;
    uint64_t end = 0;
    for (const std::string& message : messages) {
      v1::DataChunk chunk;
      chunk.ParseFromString(message);
      EXPECT_GE(chunk.offset(), end);
      const std::string data = chunk.data() + std::string(chunk.zero_length(), '\0');
      contents.replace(chunk.offset(), data.size(), data);
      end = chunk.offset() + data.size();
      data_bytes += chunk.data().size();
    }
    return data_bytes;
  }

  uint64_t apply_export(const std::string& request_text, std::string& contents) {
    return apply_chunks(get_value(simulation.run(start_export(request_text))), contents);
  }

  // Takes the snapshots s0, s1 and so on of a clone of a smaller image, and returns their contents.
  std::vector<std::string> create_snapshots(size_t snapshot_count) {
    std::string contents(kMiB + kSectorSize, 'b');
    import_image("base", contents.size(), {{0, contents.substr(0, kMiB)}, {kMiB, contents.substr(kMiB)}});
    contents.resize(kExportedSize);
    call("CreateDisk", fmt::format("name: 'd' base_image: 'base' size: {}", kExportedSize));
    const auto attachment = call<v1::Attachment>("AttachDisk", "name: 'd' host: 'host-0'");
    std::vector<std::string> states;
    for (size_t index = 0; index < snapshot_count; ++index) {
      written_bytes_.push_back(change_disk_randomly(attachment, contents));
      call("CreateSnapshot", fmt::format("name: 's{}' disk: 'd'", index));
      states.push_back(contents);
    }
    return states;
  }

  bool has_no_replicas() { return count_replicas(0) + count_replicas(1) + count_replicas(2) == 0; }

  std::mt19937_64 random_{get_seed()};
  // By snapshot index.
  std::vector<uint64_t> written_bytes_;
};

TEST_F(SnapshotExportTest, EachSnapshotIsItsPredecessorWithOnlyTheWrittenSectors) {
  const std::vector<std::string> states = create_snapshots(12);
  for (size_t index = 1; index < states.size(); ++index) {
    std::string whole(kExportedSize, '\0');
    apply_export(fmt::format("snapshot: 's{}'", index), whole);
    EXPECT_TRUE(whole == states[index]) << index;
    for (const size_t since_index : {index - 1, random_() % index}) {
      std::string contents = states[since_index];
      const uint64_t data_bytes =
          apply_export(fmt::format("snapshot: 's{}' since_snapshot: 's{}'", index, since_index), contents);
      EXPECT_TRUE(contents == states[index]) << since_index << " to " << index;
      // The host may round each of the 6 requests of a snapshot to blocks.
      EXPECT_LE(data_bytes, std::accumulate(&written_bytes_[since_index] + 1, &written_bytes_[index] + 1,
                                            (index - since_index) * 6 * 2 * kBlockSize));
    }
  }
}

TEST_F(SnapshotExportTest, ChangesStayExactWhileTheSnapshotsInBetweenAreDeleted) {
  const std::vector<std::string> states = create_snapshots(10);
  for (const int index : {4, 0, 7, 5, 1, 8, 3, 6}) {
    call("DeleteSnapshot", fmt::format("name: 's{}'", index));
    simulation.run_for(Duration(random_() % Duration(index % 2 == 0 ? 10ms : 3s).count()));
    std::string contents = states[2];
    apply_export("snapshot: 's9' since_snapshot: 's2'", contents);
    EXPECT_TRUE(contents == states[9]) << index;
    contents.assign(kExportedSize, '\0');
    apply_export("snapshot: 's2'", contents);
    EXPECT_TRUE(contents == states[2]) << index;
  }
}

TEST_F(SnapshotExportTest, RefusesChangesSinceASnapshotThatIsNoAncestor) {
  create_snapshots(2);
  call("DetachDisk", "name: 'd'");
  call("RevertDisk", "name: 'd' snapshot: 's0'");
  call("CreateSnapshot", "name: 'branch' disk: 'd'");
  for (const char* request :
       {"snapshot: 's0' since_snapshot: 's1'", "snapshot: 'branch' since_snapshot: 's1'"}) {
    EXPECT_TRUE(is_refused("ExportVolume", request, kFailedPrecondition, "does not build on"));
  }
  for (const char* request :
       {"disk: 'd' since_snapshot: 's0'", "snapshot: 's1' since_snapshot: 's0' ranges { length: 512 }"}) {
    EXPECT_TRUE(is_refused("ExportVolume", request, kInvalidArgument, "since_snapshot"));
  }
  EXPECT_THAT(export_volume("snapshot: 'branch' since_snapshot: 's0'"), testing::IsEmpty());
}

TEST_F(SnapshotExportTest, FailedImportOfADiskLeavesNothing) {
  const std::string block(kBlockSize, 'x');
  auto truncated = encode_import("d", kMiB, {{0, block}});
  truncated.pop_back();
  EXPECT_ERROR(simulation.run(controllers.call_leader("ImportDisk", truncated)), kCancelled);
  for (const auto& requests : {encode_import("d", kMiB, {{kMiB, block}}), encode_import("d", 0, {}),
                               encode_import("../d", kMiB, {})}) {
    EXPECT_ERROR(simulation.run(controllers.call_leader("ImportDisk", requests)), kInvalidArgument);
  }
  EXPECT_ERROR(simulation.run(controllers.call_leader("ImportDisk", encode_import("d", UINT64_MAX, {}))),
               kLimitExceeded);
  EXPECT_TRUE(call<v1::DiskList>("ListDisks").disks().empty());
  EXPECT_TRUE(wait_until([&] { return has_no_replicas(); }));
}

TEST_F(SnapshotExportTest, ImportOfADiskIsAtomicWheneverTheControllerCrashes) {
  const Chunks chunks{{kMiB, std::string(kBlockSize, 'x')}};
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay < 20ms; delay += 500us) {
    const int old_command_count = call<v1::CommandList>("ListCommands").commands_size();
    simulation.get_default_node().spawn([&](Runtime&) -> Task<> {
      std::ignore = co_await controllers.call_leader("ImportDisk", encode_import("d", 9 * kMiB, chunks));
    });
    simulation.run_for(delay);
    restart_leader();
    std::vector<v1::Command> commands;
    ASSERT_TRUE(wait_until([&] {
      const auto list = call<v1::CommandList>("ListCommands");
      commands.assign(list.commands().begin(), list.commands().end());
      return std::ranges::count(commands, v1::COMMAND_STATE_PENDING, &v1::Command::state) == 0;
    }));
    const bool has_succeeded =
        std::ssize(commands) > old_command_count &&
        std::ranges::max(commands, {}, &v1::Command::id).state() == v1::COMMAND_STATE_SUCCEEDED;
    outcomes.insert(has_succeeded);
    ASSERT_EQ(try_call("GetDisk", "name: 'd'").has_value(), has_succeeded) << to_milliseconds(delay);
    if (has_succeeded) {
      EXPECT_EQ(export_volume("disk: 'd'"), chunks);
      call("DeleteDisk", "name: 'd'");
    }
    ASSERT_TRUE(wait_until([&] { return has_no_replicas(); })) << to_milliseconds(delay);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

}  // namespace
}  // namespace handoff::sim
