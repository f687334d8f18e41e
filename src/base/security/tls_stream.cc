#include "base/security/tls_stream.h"

#include <algorithm>

#include "base/common/sizes.h"
#include "base/security/peer_identity.h"
#include "base/security/tls_handshake.h"
#include "base/security/tls_records.h"

namespace handoff::security {
namespace {

// A larger write is split, so that encryption overlaps with transmission and does not stall the shard.
constexpr size_t kMaxBatchSize = 256 * kKiB;
constexpr size_t kHandshakeReadSize = 4 * kKiB;

// Shared with pending operations, which may outlive the Stream.
struct Connection {
  std::unique_ptr<Stream> transport;
  RecordEncoder encoder;
  RecordDecoder decoder;
  // A server's ticket waits for its first write. A client that closed with it unread would reset the
  // connection, which discards the data that the client has not transmitted yet.
  Buffer unsent_ticket;
  bool is_closed = false;
};

Task<Result<size_t>> read_plaintext(std::shared_ptr<Connection> connection, Buffer destination,
                                    CipherOutput mode) {
  RecordDecoder& decoder = connection->decoder;
  while (!connection->is_closed) {
    CO_ASSIGN_OR_RETURN(const size_t size, decoder.decode_records(destination.as_span(), mode));
    if (size > 0) {
      co_return size;
    }
    CO_ASSIGN_OR_RETURN(const size_t received_size,
                        co_await connection->transport->read_some(decoder.prepare_input()));
    decoder.commit_input(received_size);
  }
  co_return make_error(ErrorCode::kUnavailable, "TLS connection closed locally");
}

Task<Result<>> write_plaintext(std::shared_ptr<Connection> connection, BufferList buffers) {
  size_t remaining_size = get_total_size(buffers);
  std::vector<std::span<const std::byte>> batch;
  batch.reserve(buffers.size());
  size_t batch_size = 0;
  for (const Buffer& buffer : buffers) {
    for (std::span<const std::byte> bytes = buffer.as_span(); !bytes.empty();) {
      const size_t size = std::min(bytes.size(), kMaxBatchSize - batch_size);
      batch.push_back(bytes.first(size));
      bytes = bytes.subspan(size);
      batch_size += size;
      if (batch_size == std::min(remaining_size, kMaxBatchSize)) {
        CO_RETURN_IF_ERROR(co_await connection->transport->write_all(
            {std::exchange(connection->unsent_ticket, {}),
             connection->encoder.encode_records(batch, connection->decoder.take_key_update_request())}));
        remaining_size -= std::exchange(batch_size, 0);
        batch.clear();
      }
    }
  }
  co_return {};
}

// Encrypts all of `buffers` at once, into memory that the transport need not copy.
Task<Result<BufferList>> write_plaintext_by_reference(std::shared_ptr<Connection> connection,
                                                      BufferList buffers) {
  std::vector<std::span<const std::byte>> fragments;
  std::ranges::transform(buffers, std::back_inserter(fragments), &Buffer::as_span);
  Stream& transport = *connection->transport;
  BufferList records{
      std::exchange(connection->unsent_ticket, {}),
      connection->encoder.encode_records(
          fragments, connection->decoder.take_key_update_request(),
          [&transport](size_t size) { return transport.allocate_send_buffer(size); }, CipherOutput::kDirect)};
  co_return co_await transport.write_by_reference(std::move(records));
}

class TlsStream final : public Stream {
 public:
  TlsStream(std::shared_ptr<Connection> connection, PeerIdentity peer_identity)
      : connection_(std::move(connection)), peer_identity_(std::move(peer_identity)) {}
  ~TlsStream() override { close(); }

  Task<Result<size_t>> read_some(Buffer destination) override {
    return read_plaintext(connection_, std::move(destination), CipherOutput::kCopied);
  }
  Task<Result<size_t>> read_for_relay(Buffer destination) override {
    return read_plaintext(connection_, std::move(destination), CipherOutput::kDirect);
  }
  Task<Result<>> write_all(BufferList buffers) override {
    return write_plaintext(connection_, std::move(buffers));
  }
  Task<Result<BufferList>> write_by_reference(BufferList buffers) override {
    return write_plaintext_by_reference(connection_, std::move(buffers));
  }

  // Sends no close_notify: every end of a Stream is an error, so a truncation is never taken for success.
  void close() override {
    connection_->is_closed = true;
    connection_->transport->close();
  }

  std::optional<PeerIdentity> get_peer_identity() const override { return peer_identity_; }

 private:
  std::shared_ptr<Connection> connection_;
  PeerIdentity peer_identity_;
};

// `handshake` is shared with the step, which may outlive this task.
Task<Result<std::unique_ptr<Stream>>> perform_handshake(std::shared_ptr<TlsHandshake> handshake,
                                                        std::unique_ptr<Stream> transport,
                                                        StepRunner run_step) {
  const auto consumed_size = std::make_shared<Result<size_t>>(0);
  const Buffer receive_buffer = Buffer::allocate(kHandshakeReadSize);
  Buffer input;
  Buffer ticket;
  for (bool needs_input = handshake->is_server(); !handshake->get_session(); needs_input = true) {
    if (needs_input) {
      CO_ASSIGN_OR_RETURN(const size_t size, co_await transport->read_some(receive_buffer));
      input = receive_buffer.slice(0, size);
    }
    co_await run_step([=] { *consumed_size = handshake->process_input(input.as_span()); });
    Buffer output = handshake->take_output();
    if (handshake->get_session() && handshake->is_server()) {
      ticket = std::exchange(output, {});
    }
    // After a failure the output is the alert that tells the peer the reason.
    Result<> sent = co_await transport->write_all({output});
    CO_ASSIGN_OR_RETURN(const size_t size, std::move(*consumed_size));
    CO_RETURN_IF_ERROR(std::move(sent));
    input = input.slice(size, input.size() - size);
  }
  TlsSession& session = *handshake->get_session();
  RecordDecoder::TicketHandler handle_ticket;
  if (!handshake->is_server()) {
    handle_ticket = std::bind_front(&TlsHandshake::store_ticket, handshake);
  }
  auto connection = std::make_shared<Connection>(
      std::move(transport), RecordEncoder(std::move(session.send_key)),
      RecordDecoder(std::move(session.receive_key), input, std::move(handle_ticket)), ticket);
  co_return std::make_unique<TlsStream>(std::move(connection), std::move(session.peer_identity));
}

}  // namespace

Task<Result<std::unique_ptr<Stream>>> connect_tls(TlsContext context, std::unique_ptr<Stream> transport,
                                                  Endpoint endpoint, StepRunner run_step) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await perform_handshake(
                                       std::make_shared<TlsHandshake>(std::move(context), endpoint.address),
                                       std::move(transport), std::move(run_step)));
  CO_RETURN_IF_ERROR(check_peer_identity(*stream->get_peer_identity(), endpoint.expected_peer));
  co_return std::move(stream);
}

Task<Result<std::unique_ptr<Stream>>> accept_tls(TlsContext context, std::unique_ptr<Stream> transport,
                                                 StepRunner run_step) {
  return perform_handshake(std::make_shared<TlsHandshake>(std::move(context)), std::move(transport),
                           std::move(run_step));
}

}  // namespace handoff::security
