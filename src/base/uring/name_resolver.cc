#include "base/uring/name_resolver.h"

#include "base/common/log.h"

namespace handoff::uring {
namespace {

constexpr size_t kMaxThreadCount = 16;
// How long a lookup delays a caller that could use the previous answer.
constexpr Duration kRefreshTimeout = 250ms;
constexpr Duration kSlowLookupDuration = 1s;

}  // namespace

NameResolver::NameResolver(EventLoop& loop)
    : loop_(loop), thread_limit_(kMaxThreadCount), workers_(kMaxThreadCount) {}

Task<Result<NameResolver::Addresses>> NameResolver::resolve(std::string address) {
  auto parsed = parse_numeric_address(address);
  if (parsed || parsed.error().code != ErrorCode::kUnavailable) {
    co_return std::move(parsed);
  }
  Entry& entry = entries_[address];
  if (!entry.lookup) {
    entry.lookup.emplace();
    entry.lookup_start_time = get_time();
    loop_.get_background_scope().spawn(run_lookup(std::move(address), entry));
  }
  const Future<Result<Addresses>> lookup = *entry.lookup;
  if (entry.addresses.empty()) {
    co_return co_await lookup.wait();
  }
  co_await lookup.wait_until(entry.lookup_start_time + kRefreshTimeout);
  co_return entry.addresses;
}

Task<> NameResolver::run_lookup(std::string address, Entry& entry) {
  const Semaphore::Permit permit = co_await thread_limit_.acquire();
  // The loop stops only after the lookups that have started.
  if (loop_.is_stopping()) {
    co_return;
  }
  Result<Addresses> result =
      co_await loop_.call_blocking(workers_, [address] { return resolve_address(address); });
  if (const Duration duration = get_time() - entry.lookup_start_time; duration >= kSlowLookupDuration) {
    log_warning("slow host name lookup: address={} duration_ms={}", address, duration / 1ms);
  }
  if (result) {
    entry.addresses = *result;
  }
  std::exchange(entry.lookup, std::nullopt)->set_value(std::move(result));
}

}  // namespace handoff::uring
