#include "host/hypervisor/qemu/transfer/resume_gate.h"

#include "base/common/guards.h"
#include "host/hypervisor/qemu/command_line.h"
#include "host/hypervisor/qemu/transfer/directory_listener.h"

namespace handoff::qemu {
namespace {

constexpr const char* kNodeName = "handoff-gate";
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

}  // namespace

class ResumeGate::Image final : public BlockDevice {
 public:
  uint64_t get_size() const override { return kImageSize; }

  Task<Result<BufferList>> read(ByteRange range) override {
    const uint64_t request_index = request_count_++;
    changed_.notify_all();
    while (request_index >= answer_limit_) {
      co_await changed_.wait();
    }
    co_return BufferList(1, Buffer::copy_from(make_empty_qcow2_image().substr(range.offset, range.length)));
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

Task<Result<std::unique_ptr<ResumeGate>>> ResumeGate::listen(std::string socket_path) {
  CO_ASSIGN_OR_RETURN(auto listener, co_await listen_in_directory("unix:" + socket_path));
  std::unique_ptr<ResumeGate> gate(new ResumeGate(std::move(listener), std::move(socket_path)));
  CO_RETURN_IF_ERROR(gate->server_.add_export(kNodeName, gate->image_));
  co_return gate;
}

ResumeGate::ResumeGate(std::unique_ptr<Listener> listener, std::string socket_path)
    : socket_path_(std::move(socket_path)), image_(std::make_shared<Image>()), server_(std::move(listener)) {}

Task<Result<>> ResumeGate::add_block_node(QmpClient& monitor) {
  Json node{{"node-name", kNodeName}};
  // The node of an earlier attempt may have lost its connection in a restart of handoff-host.
  std::ignore = co_await monitor.execute_command("blockdev-del", node);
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

void ResumeGate::hold_requests() {
  image_->hold_requests();
  if (!is_guard_enabled("resume_gate")) {
    open();
  }
}

void ResumeGate::open() { image_->answer_requests(UINT64_MAX); }

bool ResumeGate::has_request() const { return image_->get_request_count() > 0; }

Task<> ResumeGate::wait_for_request() const { return image_->wait_for_requests(1); }

// QEMU needs the header in order to find the refcount table.
Task<> ResumeGate::wait_for_second_request() {
  image_->answer_requests(1);
  return image_->wait_for_requests(2);
}

}  // namespace handoff::qemu
