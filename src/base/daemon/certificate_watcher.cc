#include "base/daemon/certificate_watcher.h"

#include <condition_variable>

#include "base/common/log.h"

namespace handoff::daemon {
namespace {

// Logs an error unless it is the same as the previous one.
template <typename T>
void log_new_error(std::string_view subject, const Result<T>& result, std::string& previous_message) {
  const std::string message = result ? "" : result.error().message;
  if (std::exchange(previous_message, message) != message && !result) {
    log_error("{}: error={}", subject, message);
  }
}

void watch_files(const std::stop_token& stop, const security::TlsContext& tls) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  std::string reload_error;
  std::string certificate_error;
  while (!stop.stop_requested()) {
    const Result<bool> has_changed = tls.reload_files();
    if (has_changed.value_or(false)) {
      log_info("reloaded the TLS files");
    }
    log_new_error("keeping the previous TLS files", has_changed, reload_error);
    log_new_error("peers reject this node's new connections", tls.check_certificate(), certificate_error);
    stopped.wait_for(lock, stop, security::kTlsReloadInterval, [] { return false; });
  }
}

}  // namespace

CertificateWatcher::CertificateWatcher(const std::optional<security::TlsContext>& tls) {
  if (tls) {
    thread_ = std::jthread(watch_files, *tls);
  }
}

}  // namespace handoff::daemon
