#pragma once

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <span>
#include <utility>

#include "base/uring/descriptor.h"
#include "base/uring/system_call.h"

namespace handoff::uring {

// Sends a short `message` on a Unix socket, with a copy of the descriptor `number`. It does not block.
inline Result<> send_descriptor(const Descriptor& socket, std::span<const std::byte> message, int number,
                                std::string_view peer_name) {
  iovec vector{const_cast<std::byte*>(message.data()), message.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* rights = CMSG_FIRSTHDR(&header);
  rights->cmsg_len = CMSG_LEN(sizeof(int));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), &number, sizeof(number));
  return check_system_call(sendmsg(socket.get(), &header, MSG_NOSIGNAL | MSG_DONTWAIT), "send to", peer_name);
}

// Receives one message without blocking. Returns the result of recvmsg, and its descriptor or null.
inline std::pair<ssize_t, SharedDescriptor> receive_descriptor(const Descriptor& socket,
                                                               std::span<std::byte> message) {
  iovec vector{message.data(), message.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket.get(), &header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  const cmsghdr* rights = size < 0 ? nullptr : CMSG_FIRSTHDR(&header);
  if (rights == nullptr) {
    return {size, nullptr};
  }
  int number = -1;
  std::memcpy(&number, CMSG_DATA(rights), sizeof(number));
  return {size, std::make_shared<Descriptor>(number)};
}

}  // namespace handoff::uring
