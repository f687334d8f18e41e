#include <fcntl.h>
#include <sys/stat.h>

#include "base/uring/event_loop.h"
#include "base/uring/retry.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

class UringFileSystemTest : public ShardFixture {
 protected:
  FileSystem& file_system_ = get_runtime().get_file_system();
  const std::string path_ = directory_.get_child_path("file");
};

Task<> expect_contents(File& file, Buffer expected) {
  const Buffer actual = Buffer::allocate_aligned(align_up(expected.size() + 1, kBlockSize));
  CO_ASSERT_OK_AND_ASSIGN(const size_t size, co_await file.read_at(0, actual));
  EXPECT_TRUE(actual.slice(0, size).as_string_view() == expected.as_string_view());
}

TEST_F(UringFileSystemTest, WritesMoreBuffersThanIovMax) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await file_system_.open_file(path_, {.create = true}));
    const Buffer data = make_random_buffer(300000);
    CO_ASSERT_OK(co_await file->write_at(0, split_buffer(data, 100)));
    co_await expect_contents(*file, data);
    EXPECT_EQ(get_file_mode(path_), 0600);
  });
}

// The kernel keeps a description open in the same way for a request that outlives its process.
TEST_F(UringFileSystemTest, WaitsForDirectIoUntilTheLastReferenceIsClosed) {
  run_task([&]() -> Task<> {
    const std::string directory = directory_.get_path();
    CO_ASSERT_OK_AND_ASSIGN(const auto buffered, co_await file_system_.open_file(path_, {.create = true}));
    CO_ASSERT_OK(co_await file_system_.wait_for_direct_io(directory));
    CO_ASSERT_OK(co_await file_system_.wait_for_direct_io(directory + "/missing"));

    CO_ASSERT_OK_AND_ASSIGN(auto direct, co_await file_system_.open_file(path_, {.direct = true}));
    EXPECT_ERROR(co_await run_with_timeout(file_system_.wait_for_direct_io(directory), 100ms, "wait"),
                 ErrorCode::kTimeout);
    direct.reset();
    EXPECT_OK(co_await file_system_.wait_for_direct_io(directory));
  });
}

TEST_F(UringFileSystemTest, RepeatsAnOperationAfterEagain) {
  run_task([&]() -> Task<> {
    std::array<int, 2> numbers{};
    CO_ASSERT_TRUE(pipe2(numbers.data(), O_CLOEXEC) == 0);
    const uring::Descriptor read_end(numbers[0]);
    const uring::Descriptor write_end(numbers[1]);
    int attempt_count = 0;
    char byte = 0;
    const auto prepare_read = [&](io_uring_sqe* entry) {
      if (++attempt_count == 3) {
        EXPECT_EQ(write(write_end.get(), "x", 1), 1);
      }
      io_uring_prep_read(entry, read_end.get(), &byte, 1, 0);
      entry->rw_flags = RWF_NOWAIT;
    };
    EXPECT_EQ(co_await uring::submit_with_retry(uring::EventLoop::get_current().get_ring(), prepare_read), 1);
    EXPECT_EQ(attempt_count, 3);
  });
}

TEST_F(UringFileSystemTest, CompletesMoreConcurrentOperationsThanTheRingHolds) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await file_system_.open_file(path_, {.create = true}));
    const Buffer data = make_random_buffer(3000);
    const auto write_byte = [&](size_t offset) -> Task<Result<>> {
      if (offset % 2 == 0) {
        co_return co_await file->write_durably_at(offset, {data.slice(offset, 1)});
      }
      CO_RETURN_IF_ERROR(co_await file->write_at(offset, {data.slice(offset, 1)}));
      co_return co_await file->sync_data();
    };
    std::vector<Task<Result<>>> writes;
    writes.reserve(data.size());
    for (size_t offset = 0; offset < data.size(); ++offset) {
      writes.push_back(write_byte(offset));
    }
    CO_ASSERT_OK(co_await run_all(std::move(writes)));
    co_await expect_contents(*file, data);
  });
}

TEST_F(UringFileSystemTest, DirectReadStopsAtAnUnalignedEndOfFile) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto file, co_await file_system_.open_file(path_, {.create = true}));
    const Buffer data = make_random_buffer(5000);
    CO_ASSERT_OK(co_await file->write_at(0, {data}));
    CO_ASSERT_OK_AND_ASSIGN(file, co_await file_system_.open_file(path_, {.direct = true}));
    co_await expect_contents(*file, data);
  });
}

TEST_F(UringFileSystemTest, AllocateOnlyExtendsAndTruncateEmpties) {
  run_task([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto file, co_await file_system_.open_file(path_, {.create = true}));
    for (const uint64_t size : {kMiB, kKiB, uint64_t{0}}) {
      CO_ASSERT_OK(co_await file->allocate(size));
      EXPECT_EQ(require_success(co_await file->get_size()), kMiB);
    }
    co_await expect_contents(*file, Buffer::allocate_zeroed(kMiB));
    CO_ASSERT_OK_AND_ASSIGN(file, co_await file_system_.open_file(path_, {.truncate = true}));
    EXPECT_EQ(require_success(co_await file->get_size()), 0);
  });
}

TEST_F(UringFileSystemTest, CreatesRenamesListsAndRemoves) {
  run_task([&]() -> Task<> {
    const std::string path = directory_.get_child_path("x/y/");
    CO_ASSERT_OK(co_await file_system_.create_directories(path));
    CO_ASSERT_OK(co_await file_system_.create_directories(path));
    EXPECT_EQ(get_file_mode(directory_.get_child_path("x")), 0700);
    for (const char* name : {"c", "a", "b"}) {
      CO_ASSERT_OK(co_await file_system_.open_file(path + name, {.create = true}));
    }
    CO_ASSERT_OK(co_await file_system_.rename_path(path + "a", path + "d"));
    CO_ASSERT_OK(co_await file_system_.remove_file(path + "b"));
    CO_ASSERT_OK(co_await file_system_.sync_directory(path));
    CO_ASSERT_OK_AND_ASSIGN(const auto names, co_await file_system_.list_directory(path));
    EXPECT_THAT(names, testing::ElementsAre("c", "d"));
    CO_ASSERT_OK_AND_ASSIGN(const SpaceUsage usage, co_await file_system_.get_space_usage(path));
    EXPECT_GT(usage.available_bytes, 0);
    EXPECT_GE(usage.total_bytes, usage.available_bytes);
  });
}

TEST_F(UringFileSystemTest, ErrorsNameThePath) {
  run_task([&]() -> Task<> {
    expect_error_message(co_await file_system_.open_file(path_, {}), ErrorCode::kNotFound, path_);
    expect_error_message(co_await file_system_.remove_file(path_), ErrorCode::kNotFound, path_);
    expect_error_message(co_await file_system_.list_directory(path_), ErrorCode::kNotFound, path_);
    expect_error_message(co_await file_system_.sync_directory(path_), ErrorCode::kNotFound, path_);
    CO_ASSERT_TRUE(mkfifo(path_.c_str(), 0600) == 0);
    expect_error_message(co_await file_system_.create_directories(path_), ErrorCode::kAlreadyExists, path_);
    CO_ASSERT_OK_AND_ASSIGN(const auto fifo, co_await file_system_.open_file(path_, {}));
    expect_error_message(co_await fifo->sync_data(), ErrorCode::kIoError, path_);
  });
}

TEST_F(UringFileSystemTest, CancelledOperationsReleaseTheirDescriptors) {
  const std::vector<std::function<Task<>(File&)>> operations = {
      [](File& file) -> Task<> { EXPECT_OK(co_await file.write_at(0, {Buffer::allocate_zeroed(kMiB)})); },
      [](File& file) -> Task<> { EXPECT_OK(co_await file.read_at(0, Buffer::allocate(kMiB))); },
      [](File& file) -> Task<> { EXPECT_OK(co_await file.allocate(2 * kMiB)); },
      [](File& file) -> Task<> { EXPECT_OK(co_await file.sync_data()); },
      [&](File&) -> Task<> { EXPECT_OK(co_await file_system_.open_file(path_, {})); },
      [&](File&) -> Task<> { EXPECT_OK(co_await file_system_.list_directory(directory_.get_path())); },
      [&](File&) -> Task<> { EXPECT_OK(co_await file_system_.sync_directory(directory_.get_path())); },
      [&](File&) -> Task<> { EXPECT_OK(co_await file_system_.create_directories(directory_.get_path())); },
      [&](File&) -> Task<> { EXPECT_OK(co_await file_system_.get_space_usage(path_)); },
      [&](File&) -> Task<> { EXPECT_OK(co_await file_system_.rename_path(path_, path_)); },
      [&](File&) -> Task<> { EXPECT_FALSE(co_await file_system_.remove_file(path_ + ".missing")); }};
  run_task([&]() -> Task<> {
    const size_t descriptor_count = count_open_descriptors();
    for (size_t iteration_count = 1; iteration_count < 1000; iteration_count *= 2) {
      for (const auto& operation : operations) {
        CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await file_system_.open_file(path_, {.create = true}));
        co_await cancel_after_iterations(iteration_count, [&] { return operation(*file); });
      }
    }
    EXPECT_TRUE(co_await wait_until([&] { return count_open_descriptors() == descriptor_count; }));
  });
}

}  // namespace
}  // namespace handoff::test
