#pragma once
#include <fcntl.h>
#include <unistd.h>
#include <cstdlib>
#include <fmt/format.h>
inline long get_switch(const char* name, long fallback) { const char* v = getenv(name); return v ? atol(v) : fallback; }
template <typename... A> void write_trace(A... a) {
  static const char* directory = getenv("FLOW_TRACE");
  if (!directory) return;
  thread_local int fd = open(fmt::format("{}/{}.{}", directory, getpid(), gettid()).c_str(), O_WRONLY|O_CREAT|O_APPEND, 0644);
  std::string line; ((line += fmt::format("{} ", a)), ...); line += "\n";
  (void)!write(fd, line.data(), line.size());
}
template <typename D> long to_us(D d) { return std::chrono::duration_cast<std::chrono::microseconds>(d).count(); }
