// Checks the record layer against OpenSSL's.

#include "base/security/tls_records.h"

#include "base/security/tls_credentials.h"
#include "base/security/tls_handshake.h"
#include "tests/support/test_authority.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::security {
namespace {

using test::expect_error_message;
using test::make_random_buffer;
using test::require_success;

enum class TlsSide { kClient, kServer };

// The parameter is the side of the record layer under test. OpenSSL is its peer.
class TlsRecordsTest : public testing::TestWithParam<TlsSide> {
 protected:
  TlsRecordsTest() {
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (GetParam() == TlsSide::kClient ? SSL_set_accept_state : SSL_set_connect_state)(peer_.get());
    TlsHandshake handshake =
        GetParam() == TlsSide::kClient ? TlsHandshake(context_, "peer") : TlsHandshake(context_);
    while (!handshake.get_session()) {
      SSL_do_handshake(peer_.get());
      require_success(handshake.process_input(take_peer_output().as_span()));
      send_to_peer(handshake.take_output());
    }
    EXPECT_EQ(SSL_do_handshake(peer_.get()), 1);
    encoder_.emplace(std::move(handshake.get_session()->send_key));
    decoder_.emplace(
        std::move(handshake.get_session()->receive_key), take_peer_output(),
        GetParam() == TlsSide::kClient ? [](std::span<const std::byte>) {} : RecordDecoder::TicketHandler());
  }

  void send_to_peer(const Buffer& bytes) {
    BIO_write(SSL_get_rbio(peer_.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  Buffer take_peer_output() {
    Buffer output = Buffer::allocate(BIO_ctrl_pending(SSL_get_wbio(peer_.get())));
    BIO_read(SSL_get_wbio(peer_.get()), output.data(), static_cast<int>(output.size()));
    return output;
  }

  Buffer encrypt_with_peer(std::string_view plaintext) {
    EXPECT_EQ(SSL_write(peer_.get(), plaintext.data(), static_cast<int>(plaintext.size())), plaintext.size());
    return take_peer_output();
  }

  std::string decrypt_with_peer(const Buffer& records) {
    send_to_peer(records);
    std::string plaintext(records.size(), '\0');
    size_t total_size = 0;
    for (size_t size = 0;
         SSL_read_ex(peer_.get(), &plaintext[total_size], plaintext.size() - total_size, &size) == 1;) {
      total_size += size;
    }
    return plaintext.substr(0, total_size);
  }

  // Supplies at most input_size bytes at a time, and reads at most output_size.
  Result<std::string> decode_all(Buffer records, size_t input_size = SIZE_MAX, size_t output_size = kMiB,
                                 CipherOutput mode = CipherOutput::kCopied) {
    std::string plaintext;
    const Buffer output = Buffer::allocate(output_size);
    while (true) {
      ASSIGN_OR_RETURN(const size_t size, decoder_->decode_records(output.as_span(), mode));
      plaintext += output.as_string_view().substr(0, size);
      if (size == 0 && records.empty()) {
        return plaintext;
      }
      if (size == 0) {
        const Buffer space = decoder_->prepare_input();
        const size_t copied_size = std::min({input_size, space.size(), records.size()});
        std::copy_n(records.data(), copied_size, space.data());
        decoder_->commit_input(copied_size);
        records = records.slice(copied_size, records.size() - copied_size);
      }
    }
  }

  const TlsContext context_ =
      require_success(TlsContext::load(test::TestAuthority().issue_files({Role::kHost, "host-0"})));
  const OpenSslPointer<SSL, SSL_free> peer_{SSL_new(context_.get_credentials()->context.get())};
  std::optional<RecordEncoder> encoder_;
  std::optional<RecordDecoder> decoder_;
};

TEST_P(TlsRecordsTest, OpenSslDecryptsFragmentsOfEverySize) {
  const Buffer data = make_random_buffer(100 * kKiB);
  for (size_t max_size = 1; max_size < data.size(); max_size += 1 + max_size / 16) {
    const Buffer expected = data.slice(0, std::min(data.size(), 40 * max_size));
    std::vector<TrafficKey::Bytes> fragments;
    for (const Buffer& slice : test::split_buffer(expected, max_size)) {
      fragments.emplace_back(slice.as_span());
    }
    ASSERT_TRUE(decrypt_with_peer(encoder_->encode_records(fragments)) == expected.as_string_view())
        << "max_size=" << max_size;
    ASSERT_TRUE(decrypt_with_peer(encoder_->encode_records(
                    fragments, false, Buffer::allocate, CipherOutput::kDirect)) == expected.as_string_view())
        << "max_size=" << max_size;
  }
}

TEST_P(TlsRecordsTest, OpenSslFollowsTheKeyUpdates) {
  const Buffer data = Buffer::copy_from("x");
  const std::array<TrafficKey::Bytes, 1> fragments{data.as_span()};
  const size_t record_size = encrypt_with_peer("x").size();
  int update_count = 0;
  for (int index = 0; index < 140000; ++index) {
    const Buffer records = encoder_->encode_records(fragments);
    update_count += records.size() > record_size ? 1 : 0;
    ASSERT_EQ(decrypt_with_peer(records), "x") << "index=" << index;
  }
  EXPECT_EQ(update_count, 2);
}

TEST_P(TlsRecordsTest, DecodesPaddedRecordsAndKeyUpdatesWithAnyBufferSizes) {
  const std::string expected = std::string(make_random_buffer(40 * kKiB).as_string_view()) + '\0';
  for (const size_t padding_size : {0, 512}) {
    ASSERT_EQ(SSL_set_block_padding(peer_.get(), padding_size), 1);
    for (const size_t input_size : {size_t{1}, size_t{4099}, SIZE_MAX}) {
      for (const size_t output_size : {size_t{1}, 16 * kKiB, 16 * kKiB + 1, kMiB}) {
        for (const CipherOutput mode : {CipherOutput::kCopied, CipherOutput::kDirect}) {
          ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
          ASSERT_TRUE(require_success(
                          decode_all(encrypt_with_peer(expected), input_size, output_size, mode)) == expected)
              << "input_size=" << input_size << " output_size=" << output_size;
        }
      }
    }
  }
}

TEST_P(TlsRecordsTest, LeavesNoUnauthenticatedByteInADirectOutput) {
  const Buffer record = encrypt_with_peer("content");
  record.as_span().back() ^= std::byte{1};
  const Buffer output = Buffer::allocate_zeroed(kKiB);
  ASSERT_EQ(require_success(decoder_->decode_records(output.as_span())), 0);
  std::ranges::copy(record.as_span(), decoder_->prepare_input().data());
  decoder_->commit_input(record.size());
  EXPECT_FALSE(decoder_->decode_records(output.as_span(), CipherOutput::kDirect));
  EXPECT_TRUE(output.as_string_view() == std::string(kKiB, '\0'));
}

TEST_P(TlsRecordsTest, RejectsAChangeOfAnyBit) {
  const TrafficKey::Secret secret{1, 2, 3};
  const Buffer data = Buffer::copy_from("content");
  const std::array<TrafficKey::Bytes, 1> fragments{data.as_span()};
  const Buffer record = RecordEncoder(std::make_unique<TrafficKey>(secret)).encode_records(fragments);
  decoder_.emplace(std::make_unique<TrafficKey>(secret), Buffer());
  ASSERT_EQ(require_success(decode_all(record)), "content");
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    // The zeros complete a record whose length has grown.
    const Buffer changed = concatenate_buffers({record, Buffer::allocate_zeroed(32 * kKiB)});
    changed.data()[bit / 8] ^= std::byte(1 << bit % 8);
    decoder_.emplace(std::make_unique<TrafficKey>(secret), changed);
    EXPECT_ERROR(decoder_->decode_records(Buffer::allocate(kKiB).as_span()), ErrorCode::kUnavailable);
  }
}

TEST_P(TlsRecordsTest, RejectsAReplayedRecordAndEverythingAfterIt) {
  const Buffer record = encrypt_with_peer("first");
  ASSERT_EQ(require_success(decode_all(record)), "first");
  expect_error_message(decode_all(record), ErrorCode::kUnavailable, "bad record mac");
  expect_error_message(decode_all(encrypt_with_peer("second")), ErrorCode::kUnavailable, "bad record mac");
}

TEST_P(TlsRecordsTest, RejectsARecordAfterAMissingOne) {
  encrypt_with_peer("first");
  expect_error_message(decode_all(encrypt_with_peer("second")), ErrorCode::kUnavailable, "bad record mac");
}

TEST_P(TlsRecordsTest, AnswersARequestForAKeyUpdate) {
  ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  EXPECT_EQ(require_success(decode_all(encrypt_with_peer("data"))), "data");
  const Buffer data = Buffer::copy_from("x");
  const std::array<TrafficKey::Bytes, 1> fragments{data.as_span()};
  const Buffer answer = encoder_->encode_records(fragments, decoder_->take_key_update_request());
  const Buffer next = encoder_->encode_records(fragments, decoder_->take_key_update_request());
  EXPECT_GT(answer.size(), next.size());
  EXPECT_EQ(decrypt_with_peer(answer), "x");
  EXPECT_EQ(decrypt_with_peer(next), "x");
}

TEST_P(TlsRecordsTest, ReportsAnAlert) {
  SSL_shutdown(peer_.get());
  expect_error_message(decode_all(take_peer_output()), ErrorCode::kUnavailable, "close notify");
}

INSTANTIATE_TEST_SUITE_P(Sides, TlsRecordsTest, testing::Values(TlsSide::kClient, TlsSide::kServer));

}  // namespace
}  // namespace handoff::security
