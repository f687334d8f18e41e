#pragma once

#include <httplib.h>
#include <openssl/ssl.h>

#include <chrono>
#include <optional>

namespace handoff::daemon {

// One HTTP connection, with a limit on the size of its request and on the time to receive or send. httplib's
// own streams buffer a line of any length, and restart their timeout with each byte.
class RequestStream final : public httplib::Stream {
 public:
  // `ssl` is null without TLS. The caller closes the socket and frees `ssl`.
  RequestStream(int socket, SSL* ssl);

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, size_t size) override;
  ssize_t write(const char* data, size_t size) override;
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  using Clock = std::chrono::steady_clock;

  // Repeats `transfer`, a call of OpenSSL or of the socket, while it would block.
  ssize_t retry_transfer(const std::function<ssize_t()>& transfer, short events,
                         Clock::time_point deadline) const;

  const int socket_;
  SSL* const ssl_;
  const Clock::time_point read_deadline_;
  std::optional<Clock::time_point> write_deadline_;
  size_t request_size_ = 0;
};

}  // namespace handoff::daemon
