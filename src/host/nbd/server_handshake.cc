#include "host/nbd/server_handshake.h"

#include "host/nbd/protocol.h"

namespace handoff::nbd {
namespace {

constexpr uint16_t kSupportedHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
constexpr size_t kExportNamePaddingSize = 124;

class OptionHandler {
 public:
  OptionHandler(StreamWriter& writer, ExportCatalog catalog, uint32_t client_flags)
      : writer_(writer), catalog_(std::move(catalog)), client_flags_(client_flags) {}

  // Queues the replies to one option. Returns the outcome of the handshake if the option ends it.
  std::optional<Result<NegotiatedOptions>> handle_option(uint32_t option, const Buffer& payload) {
    option_ = option;
    switch (option) {
      case kOptionExportName:
        handle_export_name(std::string(payload.as_string_view()));
        break;
      case kOptionAbort:
        send_reply(kReplyAck);
        outcome_ = make_error(ErrorCode::kCancelled, "the client aborted the handshake");
        break;
      case kOptionList:
        handle_list(payload);
        break;
      case kOptionStructuredReply:
        negotiated_.has_structured_replies |= payload.empty();
        send_reply(payload.empty() ? kReplyAck : kReplyErrorInvalid);
        break;
      case kOptionInfo:
      case kOptionGo:
        handle_info(Decoder(payload));
        break;
      case kOptionListMetaContext:
      case kOptionSetMetaContext:
        handle_meta_context(Decoder(payload));
        break;
      default:
        send_reply(kReplyErrorUnsupported);
    }
    return outcome_;
  }

 private:
  void handle_export_name(const std::string& name) {
    const std::optional<uint64_t> size = catalog_.find_size(name);
    if (!size) {
      // This option has no error reply.
      outcome_ = make_error(ErrorCode::kNotFound, "unknown export: name={:?}", name);
      return;
    }
    writer_.enqueue(encode_fields(describe_export(*size)));
    if ((client_flags_ & kHandshakeNoZeroes) == 0) {
      writer_.enqueue(Buffer::allocate_zeroed(kExportNamePaddingSize));
    }
    select_export(name, *size);
  }

  void handle_list(const Buffer& payload) {
    if (!payload.empty()) {
      send_reply(kReplyErrorInvalid);
      return;
    }
    for (const std::string& name : catalog_.list_names()) {
      send_reply(kReplyServer, {encode_string(name)});
    }
    send_reply(kReplyAck);
  }

  void handle_info(Decoder decoder) {
    const std::string name(decoder.decode_string());
    // The requested information types are skipped: both supported types are always sent.
    decoder.decode_bytes(decoder.decode_field<BigEndian16>() * sizeof(BigEndian16));
    const std::optional<uint64_t> size = find_size_or_send_error(decoder, name);
    if (!size) {
      return;
    }
    send_reply(kReplyInfo, {encode_fields(BigEndian16(kInfoExport), describe_export(*size))});
    send_reply(kReplyInfo, {encode_fields(BigEndian16(kInfoBlockSize),
                                          BlockSizeInfo{kSectorSize, kBlockSize, kMaxPayloadSize})});
    send_reply(kReplyAck);
    if (option_ == kOptionGo) {
      select_export(name, *size);
    }
  }

  void handle_meta_context(Decoder decoder) {
    const bool is_list = option_ == kOptionListMetaContext;
    if (!is_list) {
      allocation_context_export_.reset();
      if (!negotiated_.has_structured_replies) {
        send_reply(kReplyErrorInvalid, {Buffer::copy_from("structured replies must be negotiated first")});
        return;
      }
    }
    const std::string name(decoder.decode_string());
    const uint32_t query_count = decoder.decode_field<BigEndian32>();
    bool has_match = is_list && query_count == 0;
    for (uint32_t index = 0; index < query_count && !decoder.is_truncated(); ++index) {
      const std::string_view query = decoder.decode_string();
      has_match |= query == kAllocationContext || (is_list && query == "base:");
    }
    if (!find_size_or_send_error(decoder, name)) {
      return;
    }
    if (has_match) {
      const BigEndian32 context_id = is_list ? 0 : kAllocationContextId;
      send_reply(kReplyMetaContext, {encode_fields(context_id), Buffer::copy_from(kAllocationContext)});
      if (!is_list) {
        allocation_context_export_ = name;
      }
    }
    send_reply(kReplyAck);
  }

  std::optional<uint64_t> find_size_or_send_error(const Decoder& decoder, const std::string& name) {
    if (!decoder.is_complete()) {
      send_reply(kReplyErrorInvalid, {Buffer::copy_from("the option length does not match its fields")});
      return std::nullopt;
    }
    const std::optional<uint64_t> size = catalog_.find_size(name);
    if (!size) {
      send_reply(kReplyErrorUnknownExport, {Buffer::copy_from("unknown export name")});
    }
    return size;
  }

  ExportInfo describe_export(uint64_t size) const {
    constexpr uint16_t kFlags = kExportHasFlags | kExportSendFlush | kExportSendFua | kExportSendTrim |
                                kExportSendWriteZeroes | kExportCanMultiConn;
    return {size, negotiated_.has_structured_replies ? kFlags | kExportSendDontFragment : kFlags};
  }

  void select_export(const std::string& name, uint64_t size) {
    negotiated_.export_name = name;
    negotiated_.export_size = size;
    negotiated_.has_allocation_context = allocation_context_export_ == name;
    outcome_ = negotiated_;
  }

  void send_reply(OptionReplyType type, BufferList payload = {}) {
    writer_.enqueue(
        encode_fields(OptionReplyHeader{.option = option_, .type = type, .length = get_total_size(payload)}));
    writer_.enqueue(std::move(payload));
  }

  StreamWriter& writer_;
  ExportCatalog catalog_;
  uint32_t client_flags_;
  uint32_t option_ = 0;
  std::optional<std::string> allocation_context_export_;
  NegotiatedOptions negotiated_;
  std::optional<Result<NegotiatedOptions>> outcome_;
};

}  // namespace

Task<Result<NegotiatedOptions>> run_server_handshake(Channel& channel, ExportCatalog catalog) {
  channel.writer.enqueue(encode_fields(Greeting{.flags = kSupportedHandshakeFlags}));
  CO_ASSIGN_OR_RETURN(const uint32_t client_flags, co_await read_field<BigEndian32>(channel.reader));
  if ((client_flags & ~kSupportedHandshakeFlags) != 0) {
    co_return make_error(ErrorCode::kProtocolError, "unknown handshake flags: client_flags={:#x}",
                         client_flags);
  }
  OptionHandler handler(channel.writer, std::move(catalog), client_flags);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto header, co_await read_field<OptionHeader>(channel.reader));
    if (header.magic != kOptionMagic || header.length > kMaxOptionSize) {
      co_return make_error(ErrorCode::kProtocolError, "invalid option header: magic={:#x} length={}",
                           header.magic.value(), header.length.value());
    }
    CO_ASSIGN_OR_RETURN(const Buffer payload, co_await channel.reader.read_exact(header.length));
    auto outcome = handler.handle_option(header.option, payload);
    CO_RETURN_IF_ERROR(co_await channel.writer.flush());
    if (outcome) {
      co_return std::move(*outcome);
    }
  }
}

}  // namespace handoff::nbd
