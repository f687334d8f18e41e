#pragma once

#include "base/io/combinators.h"
#include "base/io/network.h"

namespace handoff {

// Applies Endpoint::connect_timeout.
inline Task<Result<std::unique_ptr<Stream>>> limit_connect_duration(
    Task<Result<std::unique_ptr<Stream>>> connection, std::optional<Duration> timeout) {
  return timeout ? run_with_timeout(std::move(connection), *timeout, "connect") : std::move(connection);
}

}  // namespace handoff
