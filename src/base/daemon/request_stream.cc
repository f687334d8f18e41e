#include "base/daemon/request_stream.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <poll.h>

#include "base/common/clock.h"
#include "base/common/sizes.h"

namespace handoff::daemon {
namespace {

constexpr size_t kMaxRequestSize = 16 * kKiB;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kResponseTimeout = 10s;

}  // namespace

RequestStream::RequestStream(int socket, SSL* ssl)
    : socket_(socket), ssl_(ssl), read_deadline_(Clock::now() + kRequestTimeout) {
  fcntl(socket_, F_SETFL, O_NONBLOCK);
  if (ssl_ != nullptr) {
    // The first read performs the handshake.
    SSL_set_fd(ssl_, socket_);
    SSL_set_accept_state(ssl_);
  }
}

ssize_t RequestStream::read(char* data, size_t size) {
  if (request_size_ >= kMaxRequestSize) {
    return -1;
  }
  const ssize_t read_size = retry_transfer(
      [&] { return ssl_ != nullptr ? SSL_read(ssl_, data, size) : recv(socket_, data, size, 0); }, POLLIN,
      read_deadline_);
  request_size_ += std::max<ssize_t>(read_size, 0);
  return read_size;
}

ssize_t RequestStream::write(const char* data, size_t size) {
  write_deadline_ = write_deadline_.value_or(Clock::now() + kResponseTimeout);
  for (size_t offset = 0; offset < size;) {
    const ssize_t written_size = retry_transfer(
        [&] {
          return ssl_ != nullptr ? SSL_write(ssl_, data + offset, size - offset)
                                 : send(socket_, data + offset, size - offset, MSG_NOSIGNAL);
        },
        POLLOUT, *write_deadline_);
    if (written_size <= 0) {
      return -1;
    }
    offset += written_size;
  }
  return size;
}

ssize_t RequestStream::retry_transfer(const std::function<ssize_t()>& transfer, short events,
                                      Clock::time_point deadline) const {
  while (true) {
    ERR_clear_error();
    const ssize_t size = transfer();
    if (size > 0) {
      return size;
    }
    if (ssl_ != nullptr) {
      const int error = SSL_get_error(ssl_, size);
      if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
        return -1;
      }
      events = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    } else if (size == 0 || errno != EAGAIN) {
      return size;
    }
    const int64_t remaining_ms = (deadline - Clock::now()) / 1ms;
    if (pollfd descriptor{socket_, events}; remaining_ms <= 0 || poll(&descriptor, 1, remaining_ms) == 0) {
      return -1;
    }
  }
}

}  // namespace handoff::daemon
