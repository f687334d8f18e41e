#include "base/uring/splice_writer.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/uring/event_loop.h"
#include "base/uring/system_call.h"
#include "base/uring/write_cursor.h"

namespace handoff::uring {
namespace {

// Enough for the largest flow::Window. Only the buffers that have been in use at once are resident.
constexpr size_t kMaxSpliceBufferCount = 64;
// A smaller write would occupy a whole buffer to save a few microseconds.
constexpr size_t kMinSpliceSize = 32 * kKiB;
// Of the pipe and of a Unix socket, so that a whole buffer takes one system call and no wait.
constexpr int kSpliceQueueSize = 512 * kKiB;

}  // namespace

Result<std::unique_ptr<SpliceWriter>> SpliceWriter::create(SharedDescriptor socket) {
  int domain = 0;
  socklen_t domain_size = sizeof(domain);
  RETURN_IF_ERROR(check_system_call(getsockopt(socket->get(), SOL_SOCKET, SO_DOMAIN, &domain, &domain_size),
                                    "get", "SO_DOMAIN"));
  int is_non_blocking = 1;
  RETURN_IF_ERROR(check_system_call(ioctl(socket->get(), FIONBIO, &is_non_blocking), "set", "FIONBIO"));
  std::array<int, 2> ends{};
  RETURN_IF_ERROR(check_system_call(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "create", "pipe"));
  // The system may limit both sizes, which only costs system calls.
  fcntl(ends[1], F_SETPIPE_SZ, kSpliceQueueSize);
  if (domain == AF_UNIX) {
    setsockopt(socket->get(), SOL_SOCKET, SO_SNDBUF, &kSpliceQueueSize, sizeof(kSpliceQueueSize));
  }
  return std::unique_ptr<SpliceWriter>(
      new SpliceWriter(std::move(socket), domain == AF_UNIX, ends[0], ends[1]));
}

SpliceWriter::SpliceWriter(SharedDescriptor socket, bool is_unix, int pipe_output, int pipe_input)
    : socket_(std::move(socket)),
      is_unix_(is_unix),
      pipe_output_(pipe_output),
      pipe_input_(pipe_input),
      region_(std::make_shared<PageRegion>(kMaxSpliceBufferCount * kMaxBufferSize)) {}

std::optional<Buffer> SpliceWriter::allocate_buffer(size_t size) {
  release_read_buffers();
  // The lowest free index is the likeliest to be cached.
  const size_t index = std::ranges::find(owners_, 1, &std::shared_ptr<void>::use_count) - owners_.begin();
  if (size > kMaxBufferSize || index == kMaxSpliceBufferCount) {
    return std::nullopt;
  }
  if (index == owners_.size()) {
    owners_.push_back(std::make_shared<std::shared_ptr<PageRegion>>(region_));
  }
  return Buffer(owners_[index], {region_->data() + index * kMaxBufferSize, size});
}

bool SpliceWriter::can_splice(const BufferList& buffers) const {
  return get_total_size(buffers) >= kMinSpliceSize &&
         std::ranges::all_of(buffers, [this](const Buffer& buffer) {
           return buffer.empty() || (std::less_equal()(region_->data(), buffer.data()) &&
                                     std::less()(buffer.data(), region_->data() + region_->size()));
         });
}

Task<int> SpliceWriter::splice_buffers(BufferList buffers) {
  if (is_unix_) {
    retained_writes_.push_back({written_bytes_ + get_total_size(buffers), buffers});
  }
  for (WriteCursor cursor(std::move(buffers)); !cursor.is_finished();) {
    const std::span vectors = cursor.get_next_vectors();
    ssize_t queued_size = vmsplice(pipe_input_.get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
    if (queued_size < 0) {
      co_return -errno;
    }
    cursor.advance(queued_size);
    while (queued_size > 0) {
      const ssize_t size =
          splice(pipe_output_.get(), nullptr, socket_->get(), nullptr, queued_size, SPLICE_F_NONBLOCK);
      if (size > 0) {
        queued_size -= size;
        written_bytes_ += size;
      } else if (size == 0 || errno != EAGAIN) {
        co_return size == 0 ? -EPIPE : -errno;
      } else {
        co_await EventLoop::get_current().get_ring().submit([socket = socket_](io_uring_sqe* entry) {
          io_uring_prep_poll_add(entry, socket->get(), POLLOUT);
        });
      }
    }
  }
  co_return 0;
}

// SIOCOUTQ of a Unix socket is the memory of the packets that the peer has not read completely, which is at
// least their size.
void SpliceWriter::release_read_buffers() {
  int max_unread_size = 0;
  if (retained_writes_.empty() || ioctl(socket_->get(), SIOCOUTQ, &max_unread_size) != 0) {
    return;
  }
  while (!retained_writes_.empty() &&
         retained_writes_.front().end_offset + max_unread_size <= written_bytes_) {
    retained_writes_.pop_front();
  }
}

}  // namespace handoff::uring
