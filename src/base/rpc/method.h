#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string_view>

#include "base/common/sizes.h"
#include "base/io/network.h"
#include "base/memory/buffer.h"

namespace handoff::rpc {

// Limits of one request or reply. A larger one fails its call with kLimitExceeded.
inline constexpr uint64_t kMaxMessageSize = 32 * kMiB;
inline constexpr uint64_t kMaxPayloadSize = 32 * kMiB;

class RoleSet {
 public:
  constexpr RoleSet(std::initializer_list<Role> roles) {
    for (const Role role : roles) {
      mask_ |= get_bit(role);
    }
  }

  constexpr bool contains(Role role) const { return (mask_ & get_bit(role)) != 0; }

 private:
  static constexpr uint32_t get_bit(Role role) { return 1U << static_cast<uint32_t>(role); }

  uint32_t mask_ = 0;
};

enum class TimeoutKind : uint8_t {
  // Counted from the start of the call.
  kTotal,
  // Restarts whenever the connection receives bytes, up to kMaxIdleTimeoutFactor times its length. For
  // methods
  // with large replies: a reply that is queued behind others uses the link even if its call has ended, so
  // repeating the call would lengthen the queue until every call times out.
  kIdle,
};
inline constexpr int kMaxIdleTimeoutFactor = 60;

// Request and Response are protobuf messages. `id` is part of the wire format and unique per server.
//   inline constexpr rpc::Method<ReadRequest, ReadResponse> kRead{1, "storage.read", {Role::kHost}};
template <typename Request, typename Response>
struct Method {
  uint16_t id;
  std::string_view name;
  // Enforced on TLS connections. A connection without TLS is local, and may call every method.
  RoleSet allowed_roles;
  TimeoutKind timeout_kind = TimeoutKind::kTotal;
};

// A payload is sent without a copy and without a checksum: the message must carry one if needed.
// A small received payload may share its allocation with other frames; copy it to retain it for long.
template <typename Message>
struct Call {
  Message message;
  Buffer payload;
  std::optional<PeerIdentity> peer;
};

template <typename Message>
struct Reply {
  Message message;
  // In a received reply: one buffer, or none if the payload is empty.
  BufferList payload;
};

}  // namespace handoff::rpc
