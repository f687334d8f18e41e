#include "cli/client/qemu_nbd_source.h"

#include <boost/algorithm/string/trim.hpp>
#include <deque>
#include <filesystem>

#include "base/common/scope_exit.h"
#include "base/io/combinators.h"
#include "base/io/file_util.h"
#include "base/process/process_handle.h"
#include "base/runtime/shard_group.h"
#include "base/uring/system_call.h"
#include "cli/client/image_check.h"
#include "host/nbd/client.h"

namespace handoff::client {
namespace {

constexpr Duration kRequestTimeout = 2min;
constexpr Duration kConnectRetryInterval = 5ms;

class QemuNbdSource final : public ImageSource {
 public:
  QemuNbdSource(std::unique_ptr<ImageSource> raw_source, std::unique_ptr<ShardGroup> shards)
      : raw_source_(std::move(raw_source)), shards_(std::move(shards)) {}

  ~QemuNbdSource() override {
    shards_->run_and_wait(0, [this]() -> Task<> {
      device_.reset();
      server_.reset();
      co_return;
    });
  }

  Result<> open_file(const uring::Descriptor& file, std::string_view format) {
    // Not in TMPDIR, whose length could exceed the limit for socket paths.
    std::string directory = "/tmp/handoff-import-XXXXXX";
    RETURN_IF_ERROR(
        uring::check_system_call(mkdtemp(directory.data()) != nullptr ? 0 : -1, "create", directory));
    const ScopeExit remove_directory([&directory] {
      std::error_code ignored;
      std::filesystem::remove_all(directory, ignored);
    });
    const QemuImage image{std::string(format), file.get()};
    RETURN_IF_ERROR(run_request([&] { return start_server(image, directory); }));
    return shards_->run_and_wait(0, [&] { return check_image(image, *raw_source_, directory); });
  }

  uint64_t get_size() const override { return size_; }

  Result<uint64_t> find_next_data(uint64_t offset) override {
    for (; offset < size_; extents_.pop_front()) {
      if (extents_.empty()) {
        const ByteRange range{offset, std::min(size_ - offset, 2 * kGiB)};
        ASSIGN_OR_RETURN(const auto extents, run_request([&] {
                           return device_->get_block_status(range, StatusScope::kAllExtents);
                         }));
        extents_.assign(extents.begin(), extents.end());
      }
      if (extents_.front().kind == ExtentKind::kData && extents_.front().range.end() > offset) {
        return offset;
      }
      offset = std::max(offset, extents_.front().range.end());
    }
    return size_;
  }

  Result<Buffer> read_range(ByteRange range) override {
    ASSIGN_OR_RETURN(const BufferList buffers, run_request([&] { return device_->read(range); }));
    return concatenate_buffers(buffers);
  }

  Result<> check_is_unchanged() override { return raw_source_->check_is_unchanged(); }

 private:
  template <typename Function>
  auto run_request(Function function) -> decltype(function().await_resume()) {
    return shards_->run_and_wait(
        0, [&] { return run_with_timeout(function(), kRequestTimeout, "a request to qemu-nbd"); });
  }

  Task<Result<>> start_server(QemuImage image, std::string directory) {
    const std::string socket_path = directory + "/nbd.sock";
    const std::string log_path = directory + "/qemu-nbd.log";
    CO_ASSIGN_OR_RETURN(server_,
                        image.start_program({"qemu-nbd", "--read-only", "--socket", socket_path}, log_path));
    const Result<> connected = co_await connect_to_server(socket_path);
    if (connected) {
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const Buffer log,
                        co_await read_file(shards_->get_runtime(0).get_file_system(), log_path));
    co_return make_error(
        ErrorCode::kInvalidArgument, "cannot decode the {} image: {}", image.format,
        log.empty() ? connected.error().message : boost::trim_copy(std::string(log.as_string_view())));
  }

  Task<Result<>> connect_to_server(std::string socket_path) {
    CO_ASSIGN_OR_RETURN(const auto process, uring::ProcessHandle::open(server_->get_identity()));
    while (!process.has_exited()) {
      if (auto stream = co_await shards_->get_runtime(0).get_network().connect("unix:" + socket_path)) {
        CO_ASSIGN_OR_RETURN(device_, co_await nbd::open_export(std::move(*stream), "", kRequestTimeout));
        size_ = device_->get_size();
        co_return {};
      }
      co_await sleep_for(kConnectRetryInterval);
    }
    co_return make_error(ErrorCode::kUnavailable, "qemu-nbd exited");
  }

  const std::unique_ptr<ImageSource> raw_source_;
  const std::unique_ptr<ShardGroup> shards_;
  // Used only on the shard.
  std::unique_ptr<Subprocess> server_;
  std::unique_ptr<BlockDevice> device_;

  uint64_t size_ = 0;
  // The remainder of the last block status.
  std::deque<Extent> extents_;
};

}  // namespace

Result<std::unique_ptr<ImageSource>> open_qemu_nbd_source(std::unique_ptr<ImageSource> raw_source,
                                                          const uring::Descriptor& file,
                                                          std::string_view format) {
  ASSIGN_OR_RETURN(auto shards, ShardGroup::start({}));
  auto source = std::make_unique<QemuNbdSource>(std::move(raw_source), std::move(shards));
  RETURN_IF_ERROR(source->open_file(file, format));
  return source;
}

}  // namespace handoff::client
