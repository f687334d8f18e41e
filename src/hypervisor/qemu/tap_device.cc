#include "hypervisor/qemu/tap_device.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "io/combinators.h"
#include "io/uring/blocking_call.h"
#include "io/uring/system_call.h"

namespace handoff::qemu {
namespace {

constexpr Duration kHelperTimeout = 10s;

// Returns null if the socket has no message with a descriptor.
uring::SharedDescriptor receive_descriptor(const uring::Descriptor& socket) {
  char byte = 0;
  iovec data{.iov_base = &byte, .iov_len = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const bool has_message = recvmsg(socket.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) > 0;
  const cmsghdr* header = has_message ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header == nullptr || header->cmsg_type != SCM_RIGHTS) {
    return nullptr;
  }
  int number = -1;
  std::memcpy(&number, CMSG_DATA(header), sizeof(number));
  return std::make_shared<uring::Descriptor>(number);
}

}  // namespace

Task<Result<uring::SharedDescriptor>> open_tap_device(std::string helper_program, std::string bridge,
                                                      InstanceDirectory directory) {
  std::array<int, 2> ends{};
  CO_RETURN_IF_ERROR(uring::check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()),
                                              "create a socket pair for", helper_program));
  const uring::Descriptor local_end(ends[0]);
  const std::vector<uring::SharedDescriptor> helper_ends(1, std::make_shared<uring::Descriptor>(ends[1]));
  const SubprocessOptions options{
      .arguments = {helper_program, "--use-vnet", "--br=" + bridge, fmt::format("--fd={}", ends[1])},
      .output_path = directory.get_log_path()};
  CO_ASSIGN_OR_RETURN(const auto helper, co_await uring::start_subprocess(options, helper_ends));
  CO_RETURN_IF_ERROR(co_await run_with_timeout(helper->wait_for_exit(), kHelperTimeout, helper_program));
  if (uring::SharedDescriptor tap = receive_descriptor(local_end)) {
    co_return tap;
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "cannot join bridge {}, which needs CAP_NET_ADMIN for {} and \"allow {}\" in "
                       "/etc/qemu/bridge.conf: {}",
                       bridge, helper_program, bridge, directory.read_log_tail());
}

}  // namespace handoff::qemu
