#pragma once

#include "host/nbd/protocol.h"
#include "host/nbd/server.h"
#include "host/nbd/server_handshake.h"

namespace handoff::nbd {

// The transmission phase of one connection. Destruction cancels the requests in flight.
//
// A client repeats the unanswered writes of a lost connection on another one, and then writes newer data. A
// session therefore starts a write only when every connection of the export that closed before its own has
// ended its writes.
class ServerSession {
 public:
  ServerSession(Channel& channel, BlockDevice& device, SessionGroup& group, NegotiatedOptions negotiated,
                const ServerOptions& options);
  ~ServerSession();
  ServerSession(const ServerSession&) = delete;
  ServerSession& operator=(const ServerSession&) = delete;

  // Returns success after NBD_CMD_DISC, once every earlier request is answered.
  Task<Result<>> serve_requests();
  bool is_hypervisor() const { return group_.hypervisor_process_id == peer_process_id_; }
  // Cancels the unanswered requests of `kind`, and answers them with `error`.
  void fail_requests(RequestKind kind, const Error& error);
  bool has_received_request() const { return has_received_request_; }

 private:
  struct Request {
    RequestHeader header;
    bool is_answered = false;
  };

  struct RequestSet {
    std::list<Request> requests;
    TaskScope tasks;
  };

  Task<Result<>> receive_requests(std::vector<RequestHeader>& deferred_reads);
  Task<Result<Buffer>> receive_payload(size_t size);
  bool check_input_closed();
  bool has_pending_writes() const;
  bool is_behind_closed_session();
  bool has_connection_capacity() const;
  bool has_export_capacity(uint64_t request_bytes) const;
  Task<> wait_for_capacity(uint64_t request_bytes);
  void close_stalled_sessions();
  void reserve_bytes(uint64_t byte_count);
  void release_bytes(uint64_t byte_count);
  RequestSet& get_request_set(RequestKind kind) { return kind == RequestKind::kRead ? reads_ : writes_; }
  void start_request(const RequestHeader& request, Buffer payload);
  ErrorNumber validate_request(const RequestHeader& request) const;
  Task<> execute_request(RequestSet& set, std::list<Request>::iterator position, Buffer payload);

  void send_reply(const RequestHeader& request, const Result<>& result);
  void send_reply(const RequestHeader& request, Result<BufferList> data);
  void send_reply(const RequestHeader& request, const Result<std::vector<Extent>>& extents);
  void send_error(const RequestHeader& request, const Error& error);
  void send_error(const RequestHeader& request, ErrorNumber error_number, std::string_view message);

  Channel& channel_;
  const int peer_process_id_ = channel_.stream->get_peer_process_id();
  BlockDevice& device_;
  SessionGroup& group_;
  NegotiatedOptions negotiated_;
  const ServerOptions& options_;
  // This session's part of SessionGroup::in_flight_bytes.
  uint64_t in_flight_bytes_ = 0;
  // The client sends no more data, so the remaining input is bounded by the socket's buffer.
  bool is_input_closed_ = false;
  bool has_received_disconnect_ = false;
  bool has_received_request_ = false;
  bool has_output_failed_ = false;
  // Since when the client has left a payload incomplete, or replies unread. Otherwise kNoDeadline.
  TimePoint payload_wait_start_time_ = kNoDeadline;
  TimePoint reply_wait_start_time_ = kNoDeadline;
  RequestSet reads_;
  RequestSet writes_;
};

}  // namespace handoff::nbd
