#pragma once

#include "base/memory/buffer.h"
#include "protocol/extents.h"

namespace handoff::fuzz {

// Returns a payload of the size that `list` requires, up to 256 KiB. For an invalid list it is empty.
inline Buffer create_payload(const wire::ExtentList& list) {
  const auto extents = wire::decode_extents(list);
  Buffer payload = Buffer::allocate(extents ? std::min(wire::get_payload_size(*extents), 256 * kKiB) : 0);
  std::fill_n(reinterpret_cast<char*>(payload.data()), payload.size(), 'x');
  return payload;
}

}  // namespace handoff::fuzz
