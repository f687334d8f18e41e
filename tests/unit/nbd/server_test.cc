#include "base/io/combinators.h"
#include "host/nbd/protocol.h"
#include "tests/unit/nbd/server_fixture.h"

namespace handoff::nbd {
namespace {

// Speaks the wire protocol directly, without structured replies.
class NbdServerTest : public ServerFixture {
 protected:
  template <WireType T>
  T receive_field() {
    return simulation.run(read_field<T>(channel->reader)).value();
  }

  Result<Buffer> receive_bytes(size_t size) { return simulation.run(channel->reader.read_exact(size)); }

  void start_handshake(uint32_t client_flags = kHandshakeFixedNewstyle) {
    channel = std::make_unique<Channel>(simulation.run(network.connect("unix:/nbd.sock")).value());
    EXPECT_EQ(receive_bytes(sizeof(Greeting)).value().as_string_view(),
              std::string_view("NBDMAGICIHAVEOPT\0\3", 18));
    channel->writer.enqueue(encode_fields(BigEndian32(client_flags)));
  }

  void send_option(uint32_t option, const Buffer& payload = {}) {
    channel->writer.enqueue(
        BufferList{encode_fields(OptionHeader{.option = option, .length = payload.size()}), payload});
  }

  Buffer receive_option_reply(OptionReplyType expected_type) {
    const auto header = receive_field<OptionReplyHeader>();
    EXPECT_EQ(header.type, expected_type);
    return receive_bytes(header.length).value();
  }

  void start_transmission() {
    start_handshake();
    send_option(kOptionExportName, Buffer::copy_from("disk"));
    EXPECT_EQ(receive_field<ExportInfo>().size, kDiskSize);
    EXPECT_EQ(receive_bytes(124).value().as_string_view(), std::string(124, 0));
  }

  void send_request(const RequestHeader& request, const Buffer& payload = {}) {
    channel->writer.enqueue(BufferList{encode_fields(request), payload});
  }

  // Closes the connection without waiting for the reply.
  void write_and_disconnect(const Buffer& data) {
    send_request({.command = kCommandWrite, .length = data.size()}, data);
    send_request({.command = kCommandDisconnect});
    simulation.run_for(10ms);
    channel.reset();
    simulation.run_for(10ms);
  }

  void expect_closed_connection() {
    simulation.run_for(1ms);
    EXPECT_EQ(server.get_connection_count(), 0);
    EXPECT_ERROR(receive_bytes(1), ErrorCode::kUnavailable);
  }

  std::unique_ptr<Channel> channel;
};

TEST_F(NbdServerTest, HandshakeContinuesAfterRefusedOptions) {
  start_handshake();
  send_option(1000, block);
  receive_option_reply(kReplyErrorUnsupported);
  for (const Option option :
       {kOptionList, kOptionStructuredReply, kOptionGo, kOptionListMetaContext, kOptionSetMetaContext}) {
    send_option(option, block);
    receive_option_reply(kReplyErrorInvalid);
  }
  send_option(kOptionList);
  EXPECT_EQ(Decoder(receive_option_reply(kReplyServer)).decode_string(), "disk");
  receive_option_reply(kReplyAck);
  send_option(kOptionAbort);
  receive_option_reply(kReplyAck);
  expect_closed_connection();
}

TEST_F(NbdServerTest, ClosesTheConnectionAfterAnUnrecoverableError) {
  start_handshake(/*client_flags=*/0x80);
  expect_closed_connection();
  start_handshake();
  send_option(kOptionExportName, Buffer::copy_from("other"));
  expect_closed_connection();
  start_handshake();
  send_option(kOptionGo, Buffer::allocate_zeroed(kMaxOptionSize + 1));
  expect_closed_connection();
  start_transmission();
  send_request({.magic = 1});
  expect_closed_connection();
  start_transmission();
  send_request({.command = kCommandWrite, .length = kMaxPayloadSize + kSectorSize});
  expect_closed_connection();
}

TEST_F(NbdServerTest, RefusesExportNameWithTruncatedUtf8Sequence) {
  for (const char* name : {"\xf0", "disk\xf0", "dis\xe2\x82"}) {
    start_handshake();
    send_option(kOptionExportName, Buffer::copy_from(name));
    expect_closed_connection();
  }
  EXPECT_OK(open_client());
}

TEST_F(NbdServerTest, HandshakeTimeoutFreesConnectionSlots) {
  std::vector<std::unique_ptr<Channel>> idle_channels(kOptions.max_connection_count);
  for (auto& idle_channel : idle_channels) {
    start_handshake();
    idle_channel = std::move(channel);
  }
  EXPECT_ERROR(open_client(), ErrorCode::kUnavailable);
  simulation.run_for(kOptions.handshake_timeout);
  EXPECT_OK(open_client());
}

TEST_F(NbdServerTest, AnswersInvalidRequestsAndKeepsTheConnection) {
  const std::pair<RequestHeader, ErrorNumber> cases[] = {
      {{.command = kCommandRead, .length = 0}, kEinval},
      {{.command = kCommandRead, .offset = 1, .length = 512}, kEinval},
      {{.command = kCommandRead, .offset = kDiskSize, .length = 512}, kEinval},
      {{.command = kCommandRead, .length = kMaxPayloadSize + 512}, kEinval},
      {{.flags = kFlagNoHole, .command = kCommandRead, .length = 512}, kEinval},
      {{.command = kCommandWrite, .length = 100}, kEinval},
      {{.command = kCommandWrite, .offset = UINT64_MAX - 511, .length = 1024}, kEnospc},
      {{.command = kCommandWriteZeroes, .offset = kDiskSize - 512, .length = 1024}, kEnospc},
      {{.command = kCommandTrim, .offset = kDiskSize, .length = 512}, kEinval},
      {{.command = kCommandBlockStatus, .length = 512}, kEinval},
      {{.command = 99, .length = 512}, kEinval},
      {{.command = kCommandTrim, .length = 512}, kNoError},
  };
  start_transmission();
  for (size_t index = 0; index < std::size(cases); ++index) {
    const auto& [request, expected_error] = cases[index];
    send_request(request, block.slice(0, request.command == kCommandWrite ? request.length.value() : 0));
    EXPECT_EQ(receive_field<SimpleReply>().error, expected_error) << "index=" << index;
  }
}

TEST_F(NbdServerTest, IgnoresAWriteWithATruncatedPayload) {
  start_transmission();
  send_request({.command = kCommandWrite, .length = 2 * kBlockSize}, block);
  simulation.run_for(1ms);
  start_transmission();
  send_request({.command = kCommandRead, .cookie = 7, .length = kBlockSize});
  EXPECT_EQ(receive_field<SimpleReply>().cookie, 7);
  EXPECT_EQ(receive_bytes(kBlockSize).value().as_string_view(), std::string(kBlockSize, 0));
}

TEST_F(NbdServerTest, DisconnectCommandWaitsForEarlierRequests) {
  device->write_delay = 1s;
  start_transmission();
  send_request({.command = kCommandWrite, .length = kBlockSize}, block);
  send_request({.command = kCommandDisconnect});
  EXPECT_EQ(receive_field<SimpleReply>().error, kNoError);
  expect_closed_connection();
  EXPECT_EQ(read_bytes(*device, {0, kBlockSize}), block.as_string_view());
}

TEST_F(NbdServerTest, StopsReadingFromAClientThatIgnoresReplies) {
  start_transmission();
  for (int index = 0; index < 100; ++index) {
    send_request({.command = kCommandRead, .length = kMiB});
  }
  simulation.run_for(1s);
  EXPECT_GE(device->read_count, 2);
  EXPECT_LE(device->read_count, 4);
}

TEST_F(NbdServerTest, ConnectionsOfAnExportShareOneByteLimit) {
  std::vector<std::unique_ptr<Channel>> channels;
  for (size_t index = 0; index < kOptions.max_connection_count; ++index) {
    start_transmission();
    channels.push_back(std::move(channel));
  }
  for (const auto& stalled : channels) {
    stalled->writer.enqueue(encode_fields(RequestHeader{.command = kCommandRead, .length = 32 * kMiB}));
  }
  simulation.run_for(1s);
  EXPECT_EQ(device->read_count, 1);
}

TEST_F(NbdServerTest, ClosesAStalledConnectionOnlyIfAnotherOneWaitsForItsCapacity) {
  for (const uint16_t command : {kCommandRead, kCommandWrite}) {
    start_transmission();
    send_request({.command = command, .length = 32 * kMiB});
    if (command == kCommandRead) {
      send_request({.command = command, .length = 32 * kMiB});
    }
    simulation.run_for(10 * kOptions.stall_timeout);
    EXPECT_EQ(server.get_connection_count(), 1);

    auto client = open_client().value();
    ASSERT_OK(
        simulation.run(run_with_timeout(client->write(0, block, false), kOptions.stall_timeout, "write")));
    client.reset();
    simulation.run_for(1s);
    EXPECT_EQ(server.get_connection_count(), 0);
  }
}

// The second connection exists before the first is closed, and the first does not read at its limit.
TEST_F(NbdServerTest, WriteOfAClosedConnectionDoesNotOverwriteALaterWrite) {
  for (const size_t earlier_write_count : {size_t{0}, kOptions.max_in_flight_requests + 1}) {
    for (const bool sends_disconnect : {false, true}) {
      SCOPED_TRACE(
          fmt::format("earlier_write_count={} sends_disconnect={}", earlier_write_count, sends_disconnect));
      const auto client = open_client().value();
      ASSERT_OK(simulation.run(client->flush()));
      start_transmission();
      device->write_delay = 1s;
      for (size_t index = 0; index <= earlier_write_count; ++index) {
        send_request({.command = kCommandWrite,
                      .offset = (earlier_write_count - index) * kBlockSize,
                      .length = kBlockSize},
                     sim::generate_test_data(kBlockSize, 2));
      }
      if (sends_disconnect) {
        send_request({.command = kCommandDisconnect});
      }
      simulation.run_for(10ms);
      channel.reset();
      simulation.run_for(10ms);

      device->write_delay = 0s;
      ASSERT_OK(simulation.run(client->write(0, block, true)));
      simulation.run_for(10s);
      EXPECT_TRUE(read_bytes(*client, {0, kBlockSize}) == block.as_string_view());
    }
  }
}

// The replies to the first writes fail, and a new connection arrives, before the last writes are read.
TEST_F(NbdServerTest, WritesBeforeDisconnectCompleteAlthoughTheClientHasClosed) {
  constexpr uint64_t kWriteCount = 20;
  for (const Duration reconnect_delay : {0s, 60s}) {
    const Buffer data = sim::generate_test_data(kBlockSize, 2 + reconnect_delay / 1s);
    device->write_delay = 1s;
    start_transmission();
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      send_request({.command = kCommandWrite, .offset = index * kBlockSize, .length = kBlockSize}, data);
    }
    send_request({.command = kCommandDisconnect});
    simulation.run_for(10ms);
    channel.reset();
    simulation.run_for(reconnect_delay + 10ms);

    const auto client = open_client().value();
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      EXPECT_TRUE(read_bytes(*client, {index * kBlockSize, kBlockSize}) == data.as_string_view()) << index;
    }
  }
}

// The newer connection closes first. A third one arrives while the write of the older one waits.
TEST_F(NbdServerTest, WritesOfClosedConnectionsEndInTheOrderOfTheCloses) {
  start_transmission();
  std::unique_ptr<Channel> older_channel = std::move(channel);
  start_transmission();
  device->write_delay = 1s;
  write_and_disconnect(sim::generate_test_data(kBlockSize, 2));
  device->write_delay = 0s;
  channel = std::move(older_channel);
  write_and_disconnect(block);

  const auto client = open_client().value();
  ASSERT_OK(simulation.run(client->flush()));
  EXPECT_TRUE(read_bytes(*client, {0, kBlockSize}) == block.as_string_view());
}

TEST_F(NbdServerTest, BlockStatusRequestWaitsForTheExportsByteLimit) {
  const auto client = open_client().value();
  start_transmission();
  send_request({.command = kCommandRead, .length = 32 * kMiB});
  simulation.run_for(10ms);

  EXPECT_ERROR(simulation.run(run_with_timeout(client->get_block_status({0, kMiB}, StatusScope::kAllExtents),
                                               1s, "block status")),
               ErrorCode::kTimeout);
  EXPECT_EQ(device->block_status_count, 0);
  channel.reset();
  simulation.run_for(10ms);
  EXPECT_EQ(device->block_status_count, 1);
}

TEST_F(NbdServerTest, FailRequestsAnswersAndCancelsOnlyTheSelectedKind) {
  server.set_hypervisor("disk", /*process_id=*/0, device);
  device->write_delay = 1s;
  start_transmission();
  send_request({.command = kCommandWrite, .cookie = 7, .length = kBlockSize}, block);
  simulation.run_for(10ms);
  server.fail_hypervisor_requests("disk", RequestKind::kRead, {ErrorCode::kNoSpace, "interrupted"});
  EXPECT_EQ(device->in_flight_write_count, 1);
  server.fail_hypervisor_requests("disk", RequestKind::kWrite, {ErrorCode::kIoError, "interrupted"});
  EXPECT_EQ(device->in_flight_write_count, 0);
  const auto reply = receive_field<SimpleReply>();
  EXPECT_EQ(reply.cookie, 7);
  EXPECT_EQ(reply.error, kEio);

  send_request({.command = kCommandWrite, .cookie = 8, .length = kBlockSize}, block);
  EXPECT_EQ(receive_field<SimpleReply>().cookie, 8);
}

// MemoryBlockDevice aborts if an invalid range reaches it.
TEST_F(NbdServerTest, AnswersEveryRandomRequest) {
  start_transmission();
  sim::Scheduler& scheduler = simulation.get_scheduler();
  const auto generate_value = [&] {
    return align_down(scheduler.generate_random() >> scheduler.generate_below(64), 256);
  };
  for (uint64_t cookie = 0; cookie < 3000; ++cookie) {
    const RequestHeader request{.flags = scheduler.generate_below(3),
                                .command = kCommandFlush + scheduler.generate_below(6),
                                .cookie = cookie,
                                .offset = generate_value(),
                                .length = generate_value()};
    send_request(request);
    ASSERT_EQ(receive_field<SimpleReply>().cookie, cookie);
  }
}

}  // namespace
}  // namespace handoff::nbd
