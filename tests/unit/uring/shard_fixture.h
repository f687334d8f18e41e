#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/common/sizes.h"
#include "base/io/combinators.h"
#include "base/io/stream_reader.h"
#include "base/runtime/shard_group.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/temporary_directory.h"

namespace handoff::test {

inline const std::string kEphemeralAddress = "127.0.0.1:0";

class ShardFixture : public testing::Test {
 protected:
  void run_task(const std::function<Task<>()>& function) { group_->run_and_wait(0, function); }
  Runtime& get_runtime(size_t shard_index = 0) { return group_->get_runtime(shard_index); }
  Network& get_network(size_t shard_index = 0) { return get_runtime(shard_index).get_network(); }

  TemporaryDirectory directory_;
  std::unique_ptr<ShardGroup> group_ = require_success(ShardGroup::start({.shard_count = 3}));
};

inline Buffer make_random_buffer(size_t size) {
  Buffer buffer = Buffer::allocate(size);
  std::ranges::generate(buffer.as_span(), [generator = std::minstd_rand(size)]() mutable {
    return static_cast<std::byte>(generator());
  });
  return buffer;
}

// Returns slices that cover `buffer`, with sizes from 0 to max_slice_size.
inline BufferList split_buffer(const Buffer& buffer, size_t max_slice_size) {
  std::minstd_rand generator(max_slice_size);
  BufferList slices;
  for (size_t offset = 0; offset < buffer.size(); offset += slices.back().size()) {
    slices.push_back(
        buffer.slice(offset, std::min(generator() % (max_slice_size + 1), buffer.size() - offset)));
  }
  return slices;
}

inline unsigned get_file_mode(const std::string& path) {
  return static_cast<unsigned>(std::filesystem::status(path).permissions());
}

inline size_t count_open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

// Returns false if `predicate` is still false after a minute.
inline Task<bool> wait_until(std::function<bool()> predicate) {
  const TimePoint deadline = get_time() + 60s;
  while (!predicate()) {
    if (get_time() > deadline) {
      co_return false;
    }
    co_await sleep_for(1ms);
  }
  co_return true;
}

// Starts `function()` and cancels it after `iteration_count` iterations of the event loop.
template <typename Function>
Task<> cancel_after_iterations(size_t iteration_count, Function function) {
  TaskScope scope;
  scope.spawn([&]() -> Task<> { static_cast<void>(co_await function()); });
  for (size_t iteration = 0; iteration < iteration_count; ++iteration) {
    co_await sleep_for(0s);
  }
}

template <typename T>
void expect_error_message(const Result<T>& result, ErrorCode expected_code,
                          const std::string& expected_text) {
  ASSERT_TRUE(sim::check_error(result, expected_code));
  EXPECT_THAT(result.error().message, testing::HasSubstr(expected_text));
}

// Checks that `receiver` gets exactly the bytes that are written to `sender`.
inline Task<Result<>> check_transfer(Stream& sender, Stream& receiver, BufferList buffers) {
  const Buffer expected = concatenate_buffers(buffers);
  const Future<Result<>> written;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { written.set_value(co_await sender.write_all(std::move(buffers))); });
  CO_ASSIGN_OR_RETURN(const Buffer actual, co_await StreamReader(receiver).read_exact(expected.size()));
  if (actual.as_string_view() != expected.as_string_view()) {
    co_return make_error(ErrorCode::kCorruption, "received bytes differ: size={}", expected.size());
  }
  co_return co_await written.wait();
}

}  // namespace handoff::test
