#pragma once

#include "controller/state/record_keys.h"
#include "host/nbd/client.h"
#include "tests/simulation/controller/controller_test.h"

namespace handoff::sim {

// The contents of a disk are a string with one character for each of its first kBlockCount test blocks. '.'
// is a block of zeros, and is omitted at the end. '?' is a block with mixed bytes.
template <typename Base>
class SnapshotFixture : public Base {
 protected:
  using Base::Base;

  static constexpr size_t kBlockCount = 12;
  // The test blocks from this index on are in a disk's second log.
  static constexpr size_t kFirstHighBlockIndex = 10;
  static constexpr uint64_t kLargeSize = 41 * kGiB;

  static uint64_t get_block_offset(size_t index) {
    return (index < kFirstHighBlockIndex ? 0 : 40 * kGiB) + index * kBlockSize;
  }
  static std::string format_name(const std::string& name) { return fmt::format("name: '{}'", name); }
  static std::string trim_zeros(std::string contents) {
    contents.erase(contents.find_last_not_of('.') + 1);
    return contents;
  }
  static char describe_block(std::string_view block) {
    if (block.find_first_not_of(block.front()) != std::string_view::npos) {
      return '?';
    }
    return block.front() == 0 ? '.' : block.front();
  }

  v1::Disk describe_disk(const std::string& name) {
    return this->template call<v1::Disk>("GetDisk", format_name(name));
  }
  void attach_to_host(const std::string& name, size_t host_index = 0) {
    this->call("AttachDisk", fmt::format("name: '{}' host: 'host-{}'", name, host_index));
  }
  // Creates and attaches a disk. `options` is a part of the request.
  void add_disk(const std::string& name, const std::string& options = "size: 1073741824",
                size_t host_index = 0) {
    this->call("CreateDisk", fmt::format("name: '{}' {}", name, options));
    attach_to_host(name, host_index);
  }
  void add_clone(const std::string& name, const std::string& snapshot, size_t host_index = 0) {
    add_disk(name, fmt::format("snapshot: '{}'", snapshot), host_index);
  }
  void remove_disk(const std::string& name) {
    this->call("DetachDisk", format_name(name));
    this->call("DeleteDisk", format_name(name));
  }
  v1::Snapshot create_snapshot(const std::string& name, const std::string& disk) {
    return this->template call<v1::Snapshot>("CreateSnapshot",
                                             fmt::format("name: '{}' disk: '{}'", name, disk));
  }
  void delete_snapshot(const std::string& name) { this->call("DeleteSnapshot", format_name(name)); }
  std::vector<std::string> list_snapshot_names(const std::string& request_text = "") {
    std::vector<std::string> names;
    const auto list = this->template call<v1::SnapshotList>("ListSnapshots", request_text);
    std::ranges::transform(list.snapshots(), std::back_inserter(names), &v1::Snapshot::name);
    return names;
  }

  // Runs `use_device` with a connection to the disk's owner.
  void use_disk(const std::string& name, const std::function<Task<Result<>>(BlockDevice&)>& use_device) {
    const v1::Attachment owner = describe_disk(name).owner();
    const Result<> result =
        this->simulation.get_topology().find_node(owner.host())->run([&](Runtime& runtime) -> Task<Result<>> {
          CO_ASSIGN_OR_RETURN(const auto device,
                              co_await nbd::connect_to_uri(runtime.get_network(), owner.nbd_uri()));
          co_return co_await use_device(*device);
        });
    if (!result) {
      throw std::runtime_error(result.error().message);
    }
  }
  // A space leaves its block unchanged.
  void write_contents(const std::string& name, const std::string& contents, bool force_unit_access = false) {
    use_disk(name, [&](BlockDevice& device) -> Task<Result<>> {
      for (size_t index = 0; index < contents.size(); ++index) {
        const uint64_t offset = get_block_offset(index);
        if (contents[index] == '.') {
          CO_RETURN_IF_ERROR(co_await device.write_zeroes({offset, kBlockSize}, force_unit_access));
        } else if (contents[index] != ' ') {
          const Buffer data = Buffer::copy_from(std::string(kBlockSize, contents[index]));
          CO_RETURN_IF_ERROR(co_await device.write(offset, data, force_unit_access));
        }
      }
      co_return {};
    });
  }
  std::string read_contents(const std::string& name) {
    std::string contents;
    use_disk(name, [&](BlockDevice& device) -> Task<Result<>> {
      for (size_t index = 0; index < kBlockCount && get_block_offset(index) < device.get_size(); ++index) {
        CO_ASSIGN_OR_RETURN(const BufferList buffers,
                            co_await device.read({get_block_offset(index), kBlockSize}));
        std::string block;
        for (const Buffer& buffer : buffers) {
          block += buffer.as_string_view();
        }
        contents += describe_block(block);
      }
      co_return {};
    });
    return trim_zeros(contents);
  }
  std::string export_contents(const std::string& request_text) {
    std::string contents(kBlockCount, '.');
    for (const auto& [offset, data] : this->export_volume(request_text)) {
      for (size_t index = 0; index < kBlockCount; ++index) {
        if (const uint64_t start = get_block_offset(index); start >= offset && start < offset + data.size()) {
          contents[index] = describe_block(std::string_view(data).substr(start - offset, kBlockSize));
        }
      }
    }
    return trim_zeros(contents);
  }
  std::string export_snapshot(const std::string& reference) {
    return export_contents(fmt::format("snapshot: '{}'", reference));
  }

  template <typename Record>
  std::vector<Record> list_records() {
    std::vector<Record> records;
    for (const auto& [key, value] : this->controllers.get_store().create_backup()) {
      if (key.starts_with(controller::format_key_prefix<Record>())) {
        records.emplace_back().ParseFromString(value);
      }
    }
    return records;
  }
  // Waits until the catalog has that many layers, and none with a step in progress.
  [[nodiscard]] testing::AssertionResult wait_for_layer_count(size_t expected_count) {
    const auto is_settled = [](const stored::Layer& layer) {
      return !layer.volume().sealed_positions().empty() && !layer.has_replaced() &&
             layer.writer_log_id() == 0;
    };
    if (this->wait_until([&] {
          const auto layers = list_records<stored::Layer>();
          return layers.size() == expected_count && std::ranges::all_of(layers, is_settled);
        })) {
      return testing::AssertionSuccess();
    }
    testing::AssertionResult failure = testing::AssertionFailure();
    for (const stored::Layer& layer : list_records<stored::Layer>()) {
      failure << layer.ShortDebugString() << "\n";
    }
    return failure;
  }
  // Precondition: every disk, snapshot and image is deleted.
  void expect_empty_pool() {
    EXPECT_TRUE(wait_for_layer_count(0));
    // The catalog has one log.
    EXPECT_TRUE(this->wait_until([&] { return list_records<stored::Log>().size() == 1; }));
    for (size_t index = 0; index < this->storage.get_server_count(); ++index) {
      EXPECT_EQ(this->count_replicas(index), 0);
    }
  }
};

}  // namespace handoff::sim
