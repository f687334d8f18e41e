#include "host/hypervisor/qemu/transfer/resume_gate.h"

#include <absl/strings/str_replace.h>

#include "base/common/guards.h"
#include "base/common/scope_exit.h"
#include "host/hypervisor/qemu/command_line.h"
#include "host/hypervisor/qemu/transfer/directory_listener.h"

namespace handoff::qemu {
namespace {

constexpr const char* kNodeName = "handoff-gate";
constexpr const char* kBitmapExportName = "handoff-bitmap";
// A query reads each drive once, and wait_for_second_request needs two reads.
constexpr std::array kQueryDriveIds{"handoff-query-0", "handoff-query-1"};
// One cluster for the header, and one for the refcount table.
constexpr uint64_t kImageSize = 2 * kSectorSize;

// The fields are big-endian, and all others are 0.
std::string make_empty_qcow2_image() {
  std::string image = "QFI\xfb";
  image.resize(kImageSize);
  image[7] = 2;   // version
  image[23] = 9;  // cluster_bits
  image[54] = 2;  // refcount_table_offset = 0x200
  image[59] = 1;  // refcount_table_clusters
  return image;
}

// It has one sector of zeros, and one bitmap, which QEMU does not load because it is marked as in use.
std::string make_bitmap_qcow2_image() {
  constexpr size_t kExtensionOffset = 104;
  constexpr size_t kDirectoryOffset = 3 * kSectorSize;
  std::string image = make_empty_qcow2_image();
  image.resize(5 * kSectorSize);
  image[7] = 3;                   // version
  image[30] = 2;                  // size = 0x200
  image[39] = 1;                  // l1_size
  image[46] = 4;                  // l1_table_offset = 0x400
  image[95] = 1;                  // autoclear_features: the bitmaps are valid
  image[99] = 4;                  // refcount_order
  image[103] = kExtensionOffset;  // header_length
  image.replace(kExtensionOffset, 4, "\x23\x85\x28\x75");
  image[kExtensionOffset + 7] = 24;    // the length of the extension
  image[kExtensionOffset + 11] = 1;    // nb_bitmaps
  image[kExtensionOffset + 23] = 32;   // bitmap_directory_size
  image[kExtensionOffset + 30] = 6;    // bitmap_directory_offset = 0x600
  image[kDirectoryOffset + 6] = 8;     // bitmap_table_offset = 0x800
  image[kDirectoryOffset + 11] = 1;    // bitmap_table_size
  image[kDirectoryOffset + 15] = 1;    // flags: in use
  image[kDirectoryOffset + 16] = 1;    // type
  image[kDirectoryOffset + 17] = 9;    // granularity_bits
  image[kDirectoryOffset + 19] = 1;    // name_size
  image[kDirectoryOffset + 24] = 'b';  // name
  return image;
}

// Returns the output of the command.
Task<Result<Json>> run_human_command(QmpClient& monitor, const std::string& command_line) {
  return monitor.execute_command("human-monitor-command", {{"command-line", command_line}});
}

}  // namespace

class ResumeGate::RequestQueue {
 public:
  Task<> wait_for_answer() {
    const uint64_t request_index = request_count_++;
    changed_.notify_all();
    while (request_index >= answer_limit_) {
      co_await changed_.wait();
    }
  }
  void hold_requests() { request_count_ = answer_limit_ = 0; }
  // Lets the first request_count reads since hold_requests proceed.
  void answer_requests(uint64_t request_count) {
    answer_limit_ = request_count;
    changed_.notify_all();
  }
  uint64_t get_request_count() const { return request_count_; }
  Task<> wait_for_requests(uint64_t request_count) {
    while (request_count_ < request_count) {
      co_await changed_.wait();
    }
  }

 private:
  uint64_t request_count_ = 0;
  uint64_t answer_limit_ = UINT64_MAX;
  Condition changed_;
};

class ResumeGate::Image final : public BlockDevice {
 public:
  Image(std::string contents, std::shared_ptr<RequestQueue> requests)
      : contents_(std::move(contents)), requests_(std::move(requests)) {}

  uint64_t get_size() const override { return contents_.size(); }

  Task<Result<BufferList>> read(ByteRange range) override {
    co_await requests_->wait_for_answer();
    co_return BufferList(1, Buffer::copy_from(contents_.substr(range.offset, range.length)));
  }

  Task<Result<>> write(uint64_t offset, Buffer data, bool force_unit_access) override {
    return write_zeroes({offset, data.size()}, force_unit_access);
  }
  Task<Result<>> write_zeroes(ByteRange /*range*/, bool /*force_unit_access*/) override {
    co_return make_error(ErrorCode::kPermissionDenied, "the resume gate is read-only");
  }
  Task<Result<>> flush() override { co_return {}; }
  Task<Result<std::vector<Extent>>> get_block_status(ByteRange range, StatusScope /*scope*/) override {
    co_return std::vector<Extent>(1, {range});
  }

 private:
  std::string contents_;
  std::shared_ptr<RequestQueue> requests_;
};

Task<Result<std::unique_ptr<ResumeGate>>> ResumeGate::listen(std::string socket_path) {
  CO_ASSIGN_OR_RETURN(auto listener, co_await listen_in_directory("unix:" + socket_path));
  std::unique_ptr<ResumeGate> gate(new ResumeGate(std::move(listener), std::move(socket_path)));
  CO_RETURN_IF_ERROR(gate->server_.add_export(
      kNodeName, std::make_shared<Image>(make_empty_qcow2_image(), gate->requests_)));
  CO_RETURN_IF_ERROR(gate->server_.add_export(
      kBitmapExportName, std::make_shared<Image>(make_bitmap_qcow2_image(), gate->requests_)));
  co_return gate;
}

ResumeGate::ResumeGate(std::unique_ptr<Listener> listener, std::string socket_path)
    : socket_path_(std::move(socket_path)),
      requests_(std::make_shared<RequestQueue>()),
      server_(std::move(listener)) {}

Task<Result<>> ResumeGate::add_block_node(QmpClient& monitor) {
  Json node{{"node-name", kNodeName}};
  // The node of an earlier attempt may have lost its connection in a restart of handoff-host.
  std::ignore = co_await monitor.execute_command("blockdev-del", node);
  co_await remove_query_drives(monitor);
  node["driver"] = "qcow2";
  node["read-only"] = true;
  node["file"] = {{"driver", "nbd"},
                  {"server", {{"type", "unix"}, {"path", socket_path_}}},
                  {"export", kNodeName},
                  {"reconnect-delay", kReconnectDelay.count()}};
  CO_RETURN_IF_ERROR(co_await monitor.execute_command("blockdev-add", std::move(node)));
  has_block_node_ = true;
  co_return {};
}

Task<Result<>> ResumeGate::close(QmpClient& monitor) {
  if (!has_block_node_) {
    CO_RETURN_IF_ERROR(co_await add_block_node(monitor));
  }
  hold_requests();
  co_return {};
}

// query-block omits a node without a drive, and only the human monitor can add one that has no device. The
// open of a drive reads its header. The guest cannot run meanwhile, because libvirt has not sent it.
Task<Result<>> ResumeGate::block_device_queries(QmpClient& monitor) {
  open();
  const ScopeExit close_again([this] { hold_requests(); });
  for (const char* drive_id : kQueryDriveIds) {
    const std::string command_line = fmt::format(
        R"(drive_add 0 "if=none,id={},readonly=on,format=qcow2,file.driver=nbd,file.server.type=unix,)"
        R"(file.server.path={},file.export={},file.reconnect-delay={}")",
        drive_id, absl::StrReplaceAll(socket_path_, {{",", ",,"}, {"\\", "\\\\"}, {"\"", "\\\""}}),
        kBitmapExportName, kReconnectDelay.count());
    CO_ASSIGN_OR_RETURN(const Json output, co_await run_human_command(monitor, command_line));
    if (!get_string(output, "").ends_with("OK\r\n")) {
      co_return make_error(ErrorCode::kFailedPrecondition, "QEMU cannot add the drive {}: {}", drive_id,
                           format_json(output));
    }
  }
  co_return {};
}

Task<> ResumeGate::remove_query_drives(QmpClient& monitor) {
  for (const char* drive_id : kQueryDriveIds) {
    std::ignore = co_await run_human_command(monitor, fmt::format("drive_del {}", drive_id));
  }
}

void ResumeGate::hold_requests() {
  requests_->hold_requests();
  if (!is_guard_enabled("resume_gate")) {
    open();
  }
}

void ResumeGate::open() { requests_->answer_requests(UINT64_MAX); }

bool ResumeGate::has_request() const { return requests_->get_request_count() > 0; }

Task<> ResumeGate::wait_for_request() const { return requests_->wait_for_requests(1); }

// QEMU needs the header in order to find the refcount table.
Task<> ResumeGate::wait_for_second_request() {
  requests_->answer_requests(1);
  return requests_->wait_for_requests(2);
}

}  // namespace handoff::qemu
