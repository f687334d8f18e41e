#include "base/uring/listening_socket.h"

#include <sys/stat.h>

#include <set>
#include <system_error>

#include "base/common/log.h"
#include "base/uring/descriptor_store.h"
#include "base/uring/system_call.h"

namespace handoff::uring {
namespace {

constexpr int kUnixSendBufferSize = 1 << 20;
constexpr Duration kAcceptRetryInterval = 50ms;
// Each wait passes through the run queue. With one connection for each, the clients that an overloaded
// process has lost would take minutes to reconnect.
constexpr size_t kAcceptBatchSize = 128;
constexpr char kListenerNamePrefix[] = "listener.";

std::set<std::string>& get_retained_names() {
  static std::set<std::string> names;
  return names;
}

std::optional<ino_t> get_socket_file_inode(const SocketAddress& address) {
  struct stat status{};
  if (!address.is_unix() || lstat(address.get_unix_path(), &status) != 0 || !S_ISSOCK(status.st_mode)) {
    return std::nullopt;
  }
  return status.st_ino;
}

Result<> remove_stale_socket_file(const SocketAddress& address) {
  if (!get_socket_file_inode(address)) {
    return {};
  }
  ASSIGN_OR_RETURN(const SharedDescriptor probe, create_socket(address, SOCK_NONBLOCK));
  if (connect(probe->get(), address.as_sockaddr(), address.length) == 0 || errno != ECONNREFUSED) {
    return {};
  }
  return check_system_call(unlink(address.get_unix_path()), "remove stale socket", address.get_unix_path());
}

Result<SharedDescriptor> bind_and_listen(const SocketAddress& address) {
  const std::string text = address.to_string();
  ASSIGN_OR_RETURN(SharedDescriptor descriptor, create_socket(address, SOCK_NONBLOCK));
  const int number = descriptor->get();
  if (address.is_unix()) {
    RETURN_IF_ERROR(remove_stale_socket_file(address));
    // bind creates the file with the mode of the socket, so it is never accessible to other users.
    RETURN_IF_ERROR(check_system_call(fchmod(number, S_IRUSR | S_IWUSR), "fchmod", text));
  }
  RETURN_IF_ERROR(check_system_call(bind(number, address.as_sockaddr(), address.length), "bind", text));
  RETURN_IF_ERROR(check_system_call(listen(number, SOMAXCONN), "listen on", text));
  return descriptor;
}

}  // namespace

void ListeningSocket::retain_sockets(const std::vector<SocketAddress>& addresses) {
  for (const SocketAddress& address : addresses) {
    get_retained_names().insert(kListenerNamePrefix + address.to_string());
  }
  DescriptorStore& store = DescriptorStore::get_instance();
  for (const auto& [name, descriptor] : store.list_unclaimed(kListenerNamePrefix)) {
    if (!get_retained_names().contains(name)) {
      shutdown(descriptor->get(), SHUT_RDWR);
      store.remove_descriptor(name);
    }
  }
}

Result<std::shared_ptr<ListeningSocket>> ListeningSocket::create(const SocketAddress& address) {
  const std::string name = kListenerNamePrefix + address.to_string();
  const bool is_retained = get_retained_names().contains(name);
  DescriptorStore& store = DescriptorStore::get_instance();
  SharedDescriptor descriptor = is_retained ? store.claim_descriptor(name) : nullptr;
  if (!descriptor || (address.is_unix() && !get_socket_file_inode(address))) {
    ASSIGN_OR_RETURN(descriptor, bind_and_listen(address));
    RETURN_IF_ERROR(is_retained ? store.add_descriptor(name, *descriptor) : Result<>());
  }
  SocketAddress bound;
  RETURN_IF_ERROR(check_system_call(getsockname(descriptor->get(), bound.as_sockaddr(), &bound.length),
                                    "getsockname", address.to_string()));
  return std::shared_ptr<ListeningSocket>(
      new ListeningSocket(std::move(descriptor), bound, is_retained ? name : ""));
}

ListeningSocket::ListeningSocket(SharedDescriptor descriptor, const SocketAddress& address,
                                 std::string store_name)
    : descriptor_(std::move(descriptor)),
      address_(address),
      socket_file_inode_(get_socket_file_inode(address)),
      store_name_(std::move(store_name)) {}

ListeningSocket::~ListeningSocket() {
  if (!store_name_.empty()) {
    DescriptorStore::get_instance().remove_descriptor(store_name_);
  }
  if (socket_file_inode_ && socket_file_inode_ == get_socket_file_inode(address_)) {
    unlink(address_.get_unix_path());
  }
  // A cancelled poll keeps the descriptor open until its completion arrives.
  shutdown(descriptor_->get(), SHUT_RDWR);
}

// Polls and then calls accept4, because a cancelled IORING_OP_ACCEPT may already have taken a connection.
Task<ConnectedSocket> ListeningSocket::accept(Ring& ring) const {
  // Several event loops accept from one socket.
  thread_local size_t remaining_batch_size = 0;
  bool has_logged_failure = false;
  while (true) {
    if (remaining_batch_size == 0) {
      co_await ring.wait_until_readable(descriptor_);
      remaining_batch_size = kAcceptBatchSize;
    }
    --remaining_batch_size;
    SocketAddress peer;
    const int number = accept4(descriptor_->get(), peer.as_sockaddr(), &peer.length, SOCK_CLOEXEC);
    const int error_number = errno;
    if (number >= 0) {
      if (peer.is_unix()) {
        // Unlike TCP's, this buffer does not grow by itself. The kernel reduces a size above its limit.
        setsockopt(number, SOL_SOCKET, SO_SNDBUF, &kUnixSendBufferSize, sizeof(kUnixSendBufferSize));
      }
      co_return {std::make_shared<Descriptor>(number), peer.is_unix() ? get_address() : peer.to_string()};
    }
    remaining_batch_size = 0;
    if (error_number == EAGAIN || error_number == ECONNABORTED) {
      continue;
    }
    if (!std::exchange(has_logged_failure, true)) {
      log_warning("accept failed and is retried: address={} error={}", get_address(),
                  std::generic_category().message(error_number));
    }
    co_await sleep_for(kAcceptRetryInterval);
  }
}

}  // namespace handoff::uring
