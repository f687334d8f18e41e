#include "host/nbd/client_handshake.h"

#include "host/nbd/protocol.h"

namespace handoff::nbd {
namespace {

// Sends an option and reads its replies. Returns the ExportInfo among them, or zeros if there is none.
Task<Result<ExportInfo>> negotiate_option(Channel& channel, Option option, BufferList payload,
                                          const std::string& export_name) {
  channel.writer.enqueue(encode_fields(OptionHeader{.option = option, .length = get_total_size(payload)}));
  channel.writer.enqueue(std::move(payload));
  ExportInfo info{};
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto header, co_await read_field<OptionReplyHeader>(channel.reader));
    if (header.magic != kOptionReplyMagic || header.option != option || header.length > kMaxOptionSize) {
      co_return make_error(ErrorCode::kProtocolError,
                           "invalid NBD option reply: magic={:#x} option={} length={}", header.magic.value(),
                           header.option.value(), header.length.value());
    }
    CO_ASSIGN_OR_RETURN(const Buffer reply, co_await channel.reader.read_exact(header.length));
    if (header.type == kReplyAck) {
      co_return info;
    }
    if ((header.type & kReplyErrorBit) != 0) {
      co_return make_error(
          header.type == kReplyErrorUnknownExport ? ErrorCode::kNotFound : ErrorCode::kProtocolError,
          "NBD option refused: export_name={} option={} reply_type={:#x} message={:?}", export_name,
          header.option.value(), header.type.value(), reply.as_string_view());
    }
    if (Decoder decoder(reply);
        header.type == kReplyInfo && decoder.decode_field<BigEndian16>() == kInfoExport) {
      info = decoder.decode_field<ExportInfo>();
    }
  }
}

}  // namespace

Task<Result<uint64_t>> run_client_handshake(Channel& channel, std::string export_name) {
  CO_ASSIGN_OR_RETURN(const auto greeting, co_await read_field<Greeting>(channel.reader));
  if (greeting.magic != kGreetingMagic || greeting.option_magic != kOptionMagic ||
      (greeting.flags & kHandshakeFixedNewstyle) == 0) {
    co_return make_error(ErrorCode::kProtocolError,
                         "the peer is not a fixed newstyle NBD server: magic={:#x} flags={:#x}",
                         greeting.magic.value(), greeting.flags.value());
  }
  channel.writer.enqueue(encode_fields(BigEndian32(kHandshakeFixedNewstyle)));
  CO_RETURN_IF_ERROR(co_await negotiate_option(channel, kOptionStructuredReply, {}, export_name));

  const Buffer name = encode_string(export_name);
  const BigEndian32 query_count = 1;
  const BufferList context_request{name, encode_fields(query_count), encode_string(kAllocationContext)};
  CO_RETURN_IF_ERROR(co_await negotiate_option(channel, kOptionSetMetaContext, context_request, export_name));

  const BigEndian16 info_count = 1;
  const BufferList go_request{name, encode_fields(info_count, BigEndian16(kInfoBlockSize))};
  CO_ASSIGN_OR_RETURN(const ExportInfo info,
                      co_await negotiate_option(channel, kOptionGo, go_request, export_name));
  constexpr uint16_t kWriteFlags = kExportSendFlush | kExportSendFua | kExportSendWriteZeroes;
  const bool is_read_only = (info.flags & kExportReadOnly) != 0;
  const uint16_t required_flags =
      kExportHasFlags | kExportSendDontFragment | (is_read_only ? 0 : kWriteFlags);
  if ((info.flags & required_flags) != required_flags) {
    co_return make_error(ErrorCode::kProtocolError,
                         "NBD export lacks a feature: export_name={} flags={:#x} required_flags={:#x}",
                         export_name, info.flags.value(), required_flags);
  }
  co_return info.size.value();
}

}  // namespace handoff::nbd
