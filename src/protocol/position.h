#pragma once

#include <compare>
#include <cstdint>

#include "protocol/layout.pb.h"

namespace handoff::wire {

// LogPosition as a value type.
struct Position {
  uint64_t epoch = 0;
  uint64_t sequence = 0;

  friend auto operator<=>(const Position&, const Position&) = default;
};

inline Position decode_position(const LogPosition& position) {
  return {position.epoch(), position.sequence()};
}

inline LogPosition encode_position(Position position) {
  LogPosition encoded;
  encoded.set_epoch(position.epoch);
  encoded.set_sequence(position.sequence);
  return encoded;
}

}  // namespace handoff::wire
