#pragma once

#include "nbd/protocol.h"
#include "nbd/server.h"
#include "nbd/server_handshake.h"

namespace handoff::nbd {

// The transmission phase of one connection. Destruction cancels the requests in flight, so that the
// write of a lost connection cannot wait in the device and overwrite a reconnected client's later write.
class ServerSession {
 public:
  ServerSession(Channel& channel, BlockDevice& device, NegotiatedOptions negotiated,
                const ServerOptions& options)
      : channel_(channel), device_(device), negotiated_(std::move(negotiated)), options_(options) {}

  // Returns success after NBD_CMD_DISC, once every earlier request is answered.
  Task<Result<>> serve_requests();

 private:
  bool has_capacity(uint64_t request_bytes) const;
  Task<Result<>> wait_for_capacity(uint64_t request_bytes);
  ErrorNumber validate_request(const RequestHeader& request) const;
  Task<> execute_request(RequestHeader request, Buffer payload);

  void send_reply(const RequestHeader& request, const Result<>& result);
  void send_reply(const RequestHeader& request, Result<BufferList> data);
  void send_reply(const RequestHeader& request, const Result<std::vector<Extent>>& extents);
  void send_error(const RequestHeader& request, const Error& error);
  void send_error(const RequestHeader& request, ErrorNumber error_number, std::string_view message);

  Channel& channel_;
  BlockDevice& device_;
  NegotiatedOptions negotiated_;
  const ServerOptions& options_;
  size_t in_flight_count_ = 0;
  uint64_t in_flight_bytes_ = 0;
  Condition request_completed_;
  TaskScope requests_;
};

}  // namespace handoff::nbd
