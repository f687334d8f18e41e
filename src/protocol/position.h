#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/common/identifiers.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

// LogPosition as a value type.
struct Position {
  Epoch epoch;
  Sequence sequence;

  friend auto operator<=>(const Position&, const Position&) = default;
};

inline Position decode_position(const LogPosition& position) {
  return {Epoch(position.epoch()), Sequence(position.sequence())};
}

inline LogPosition encode_position(Position position) {
  LogPosition encoded;
  encoded.set_epoch(position.epoch);
  encoded.set_sequence(position.sequence);
  return encoded;
}

using PositionList = google::protobuf::RepeatedPtrField<LogPosition>;

inline std::vector<Position> decode_positions(const PositionList& list) {
  std::vector<Position> positions;
  for (const LogPosition& position : list) {
    positions.push_back(decode_position(position));
  }
  return positions;
}

inline PositionList encode_positions(const std::vector<Position>& positions) {
  PositionList list;
  for (const Position position : positions) {
    *list.Add() = encode_position(position);
  }
  return list;
}

}  // namespace handoff::wire
