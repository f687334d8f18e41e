#include "host/hypervisor/qemu/transfer/directory_listener.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/process/blocking_call.h"
#include "base/uring/listening_socket.h"
#include "base/uring/system_call.h"

namespace handoff::qemu {
namespace {

class DirectoryListener final : public Listener {
 public:
  explicit DirectoryListener(std::shared_ptr<uring::ListeningSocket> socket) : socket_(std::move(socket)) {}
  ~DirectoryListener() override {
    uring::get_process_workers().enqueue([socket = std::move(socket_)]() mutable { socket.reset(); });
  }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    co_return uring::make_socket_stream(co_await socket_->accept(uring::EventLoop::get_current().get_ring()));
  }
  std::string get_address() const override { return socket_->get_address(); }

 private:
  std::shared_ptr<uring::ListeningSocket> socket_;
};

// It blocks. The socket inherits the directory's group.
Result<std::unique_ptr<Listener>> create_listener(const std::string& address) {
  ASSIGN_OR_RETURN(const auto addresses, uring::parse_numeric_address(address));
  ASSIGN_OR_RETURN(auto socket, uring::ListeningSocket::create(addresses.front()));
  const char* path = addresses.front().get_unix_path();
  RETURN_IF_ERROR(uring::check_system_call(
      fchmodat(AT_FDCWD, path, S_IRUSR | S_IWUSR | S_IRGRP | S_IWGRP, AT_SYMLINK_NOFOLLOW), "chmod", path));
  return std::make_unique<DirectoryListener>(std::move(socket));
}

}  // namespace

Task<Result<std::unique_ptr<Listener>>> listen_in_directory(std::string address) {
  return uring::call_on_worker([owned = std::move(address)] { return create_listener(owned); });
}

}  // namespace handoff::qemu
