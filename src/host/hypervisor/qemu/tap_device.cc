#include "host/hypervisor/qemu/tap_device.h"

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <fstream>
#include <regex>

#include "base/io/combinators.h"
#include "base/process/blocking_call.h"
#include "base/process/process_list.h"
#include "base/uring/system_call.h"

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

Result<std::string> read_tap_name(pid_t pid, int descriptor_number) {
  constexpr std::string_view kPrefix = "iff:\t";
  const std::string path = fmt::format("/proc/{}/fdinfo/{}", pid, descriptor_number);
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kPrefix)) {
      return line.substr(kPrefix.size());
    }
  }
  return make_error(ErrorCode::kFailedPrecondition, "{} is unreadable, or describes no tap device", path);
}

Result<std::vector<std::string>> list_tap_names(pid_t pid) {
  // libvirt writes the option as JSON or as a list of keys, depending on its version.
  static const std::regex kDescriptorKey(R"regex((?:"fd":"|,fd=)([0-9]{1,9}))regex");
  ASSIGN_OR_RETURN(const std::vector<std::string> arguments, uring::read_process_arguments(pid));
  std::vector<std::string> names;
  for (size_t index = 1; index < arguments.size(); ++index) {
    std::smatch match;
    if (arguments[index - 1] == "-netdev" && std::regex_search(arguments[index], match, kDescriptorKey)) {
      ASSIGN_OR_RETURN(names.emplace_back(), read_tap_name(pid, std::stoi(match[1])));
    }
  }
  return names;
}

}  // namespace handoff::qemu
