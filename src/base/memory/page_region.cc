#include "base/memory/page_region.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <span>
#include <thread>

#include "base/common/clock.h"
#include "base/common/log.h"
#include "base/common/sizes.h"

namespace handoff {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kMaxLookaheadSize = 16 * kMiB;
// The user may still be filling this much before the end of the used bytes.
constexpr size_t kActiveSize = 16 * kMiB;

std::byte* map_pages(size_t size) {
  void* pages =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  HANDOFF_CHECK(pages != MAP_FAILED, "out of memory: size={}", size);
  return static_cast<std::byte*>(pages);
}

// The kernel maps a huge page of a file only at an aligned address. Precondition: `size` is aligned too.
std::byte* map_file(size_t size, PageSource source) {
  std::byte* const reservation = map_pages(size + kHugePageSize);
  const size_t padding_size = -reinterpret_cast<uintptr_t>(reservation) % kHugePageSize;
  std::byte* const pages = reservation + padding_size;
  HANDOFF_CHECK(mmap(pages, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, source.descriptor,
                     static_cast<off_t>(source.offset)) != MAP_FAILED,
                "cannot map a memory file: size={} offset={} errno={}", size, source.offset, errno);
  munmap(reservation, padding_size);
  munmap(pages + size, kHugePageSize - padding_size);
  madvise(pages, size, MADV_DONTDUMP);
  return pages;
}

// By default, a fault gives a memory file only small pages, which delay the exit of the process by 70 ms for
// each GiB. The collapse needs one resident page in each huge page, and fails for one that is being faulted
// in.
void collapse_pages(std::span<std::byte> pages) {
  constexpr int kMaxAttemptCount = 3;
  for (size_t offset = 0; offset < pages.size(); offset += kHugePageSize) {
    madvise(&pages[offset], kBlockSize, MADV_POPULATE_WRITE);
  }
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    if (madvise(pages.data(), pages.size(), MADV_COLLAPSE) == 0 || errno != EAGAIN) {
      return;
    }
  }
}

// One thread for all regions. Creating a thread maps its stack, which waits for any running population.
class PopulationThread {
 public:
  // The instance is never destroyed, because a thread-local region can outlive static objects.
  static PopulationThread& get_instance() {
    static auto* const kInstance = new PopulationThread;
    return *kInstance;
  }

  // An urgent task precedes all waiting ones.
  // Drops the task and returns an invalid future while the process cannot create the thread.
  std::future<void> enqueue(std::packaged_task<void()> task, bool is_urgent = false) {
    const std::lock_guard lock(mutex_);
    if (!thread_.joinable()) {
      try {
        thread_ = std::thread(&PopulationThread::run_tasks, this);
      } catch (const std::system_error& error) {
        log_debug("pages are left to fault at their first use: error={}", error.what());
        return {};
      }
    }
    task_added_.notify_one();
    return tasks_.insert(is_urgent ? tasks_.begin() : tasks_.end(), std::move(task))->get_future();
  }

 private:
  [[noreturn]] void run_tasks() {
    while (true) {
      std::unique_lock lock(mutex_);
      task_added_.wait(lock, [this] { return !tasks_.empty(); });
      std::packaged_task<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable task_added_;
  std::deque<std::packaged_task<void()>> tasks_;
  std::thread thread_;
};

}  // namespace

PageRegion::PageRegion(size_t size, PageSource source)
    : is_shared_(source.descriptor >= 0),
      size_(align_up(size, is_shared_ ? kHugePageSize : kBlockSize)),
      data_(is_shared_ ? map_file(size_, source) : map_pages(size_)) {
  if (!source.has_huge_pages) {
    madvise(data_, size_, MADV_NOHUGEPAGE);
  } else if (size_ > kHugePageSize) {
    // If the kernel has no transparent huge pages, this fails and the pages are ordinary ones.
    madvise(data_, is_shared_ ? size_ : size_ - kBlockSize, MADV_HUGEPAGE);
  }
}

PageRegion::~PageRegion() {
  if (population_.valid()) {
    population_.wait();
  }
  munmap(data_, size_);
}

void PageRegion::populate_after(size_t used_size) {
  const size_t lookahead_size = std::clamp(used_size / 4, kHugePageSize / 2, kMaxLookaheadSize);
  if (populated_size_ < std::min(used_size + lookahead_size / 2, size_)) {
    populate_range(used_size, used_size + lookahead_size);
  }
}

void PageRegion::populate_range(size_t begin, size_t end) {
  if (!is_shared_ && population_.valid() && population_.wait_for(0s) != std::future_status::ready) {
    return;
  }
  if (is_shared_) {
    const size_t filled_size =
        begin >= size_ ? size_ : align_down(begin - std::min(begin, kActiveSize), kHugePageSize);
    PopulationThread::get_instance().enqueue(
        std::packaged_task<void()>([this, filled_size] { unmap_small_pages(filled_size); }),
        /*is_urgent=*/true);
  }
  // The pages of a file that the user has touched first must still be collapsed.
  begin = is_shared_ ? populated_size_ : std::max(populated_size_, align_down(begin, kBlockSize));
  populated_size_ = std::clamp<size_t>(align_up(end, kHugePageSize), populated_size_, size_);
  std::packaged_task<void()> task([this, begin, limit = populated_size_] {
    if (is_shared_) {
      collapse_pages(std::span(data_, limit).subspan(begin));
      settled_size_ = std::max(settled_size_, limit);
    }
    // In steps, because each call blocks the process's calls of mmap. A failure leaves the faults to the
    // user.
    for (size_t offset = begin; offset < limit; offset += kHugePageSize) {
      madvise(data_ + offset, std::min(kHugePageSize, limit - offset), MADV_POPULATE_WRITE);
    }
  });
  population_ = PopulationThread::get_instance().enqueue(std::move(task));
}

// A user that outruns the collapse maps small pages, which would delay the exit. Unmapping them is ten times
// as fast as collapsing them. The file keeps their contents, and an access maps them again.
void PageRegion::unmap_small_pages(size_t end) {
  if (end > settled_size_) {
    madvise(data_ + settled_size_, end - settled_size_, MADV_DONTNEED);
    settled_size_ = end;
  }
}

}  // namespace handoff
