#pragma once

#include <chrono>
#include <string>

namespace handoff::security {

// How often a process checks its TLS files for a renewal.
inline constexpr std::chrono::seconds kTlsReloadInterval{2};

// Paths of the PEM files with which one daemon or operator authenticates.
struct TlsFiles {
  std::string ca;
  std::string certificate;
  std::string key;
};

}  // namespace handoff::security
