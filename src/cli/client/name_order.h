#pragma once

#include <cstring>
#include <string>

namespace handoff::client {

// Compares embedded numbers by value, so host-2 precedes host-10.
struct NaturalOrder {
  bool operator()(const std::string& left, const std::string& right) const {
    return strverscmp(left.c_str(), right.c_str()) < 0;
  }
};

}  // namespace handoff::client
