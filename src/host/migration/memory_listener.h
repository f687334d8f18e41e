#pragma once

#include <functional>

#include "base/io/network.h"
#include "protocol/migration.pb.h"

namespace handoff::migration {

// Takes a connection whose ChannelHeader has been read.
using ChannelHandler = std::function<Result<>(const wire::HandoffId& id, std::unique_ptr<Stream> stream)>;

// Lets memory channels share the port of the RPC server. The first read of an accepted stream inspects the
// connection. If that is a memory channel of a host, handle_channel gets it, and the stream ends.
std::unique_ptr<Listener> create_memory_listener(std::unique_ptr<Listener> listener,
                                                 ChannelHandler handle_channel);

}  // namespace handoff::migration
