#include "cli/client/qemu_nbd_source.h"

#include <deque>

#include "cli/client/qemu_nbd_server.h"

namespace handoff::client {
namespace {

class QemuNbdSource final : public ImageSource {
 public:
  QemuNbdSource(std::unique_ptr<ImageSource> raw_source, std::unique_ptr<ShardGroup> shards)
      : raw_source_(std::move(raw_source)), server_(std::move(shards)) {}

  Result<> open_file(const uring::Descriptor& file, std::string_view format) {
    const QemuImage image{std::string(format), file.get()};
    RETURN_IF_ERROR(server_.start_server(image, "--read-only"));
    return use_scratch_directory([&](const std::string& directory) {
      return server_.run_task([&] { return check_image(image, *raw_source_, directory); });
    });
  }

  uint64_t get_size() const override { return server_.get_size(); }

  Result<uint64_t> find_next_data(uint64_t offset) override {
    for (; offset < get_size(); extents_.pop_front()) {
      if (extents_.empty()) {
        const ByteRange range{offset, std::min(get_size() - offset, 2 * kGiB)};
        ASSIGN_OR_RETURN(const auto extents, server_.run_request([&] {
          return server_.get_device().get_block_status(range, StatusScope::kAllExtents);
        }));
        extents_.assign(extents.begin(), extents.end());
      }
      if (extents_.front().kind == ExtentKind::kData && extents_.front().range.end() > offset) {
        return offset;
      }
      offset = std::max(offset, extents_.front().range.end());
    }
    return get_size();
  }

  Result<Buffer> read_range(ByteRange range) override {
    ASSIGN_OR_RETURN(const BufferList buffers,
                     server_.run_request([&] { return server_.get_device().read(range); }));
    return concatenate_buffers(buffers);
  }

  Result<> check_is_unchanged() override { return raw_source_->check_is_unchanged(); }

 private:
  const std::unique_ptr<ImageSource> raw_source_;
  QemuNbdServer server_;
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
