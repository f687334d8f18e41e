#pragma once

#include <memory>
#include <string>

#include "base/common/clock.h"
#include "base/io/block_device.h"
#include "base/io/network.h"

namespace handoff::nbd {

// Negotiates export_name on `stream` and returns the export as a pipelined BlockDevice, for use on the
// current executor. An unknown export is kNotFound.
//
// Requests have no timeout, and the client never reconnects: once the connection is lost, every request
// fails with kUnavailable. The server's EPERM is kPermissionDenied, ENOSPC is kNoSpace, EINVAL is
// kInvalidArgument, and EIO is kIoError. A read or write is limited to 32 MiB. A cancelled request may
// still be executed. Destroying the device closes the connection; no request may be pending then.
Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::unique_ptr<Stream> stream,
                                                       std::string export_name,
                                                       Duration handshake_timeout = 30s);

// Connects to the socket of an nbd+unix URI (host/nbd/uri.h) and calls open_export.
Task<Result<std::unique_ptr<BlockDevice>>> connect_to_uri(Network& network, std::string uri);

}  // namespace handoff::nbd
