#pragma once

#include <string>

namespace handoff::security {

// Paths of the PEM files with which one daemon or operator authenticates.
struct TlsFiles {
  std::string ca;
  std::string certificate;
  std::string key;
};

}  // namespace handoff::security
