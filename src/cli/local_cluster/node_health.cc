#include "cli/local_cluster/node_health.h"

#include <fmt/format.h>
#include <httplib.h>

#include <deque>
#include <filesystem>
#include <fstream>

#include "base/common/clock.h"
#include "base/common/sizes.h"

namespace handoff::cluster {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr size_t kMaxTailLineCount = 15;
constexpr uint64_t kMaxTailSize = 8 * kKiB;

uint64_t get_log_size(const std::string& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  return error ? 0 : size;
}

}  // namespace

Result<> check_node_health(const Node& node) {
  // httplib does not use MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  const std::string url = "http://" + node.metrics_address;
  const std::string path = node.role == NodeRole::kEtcd ? "/health" : "/healthz";
  httplib::Client client(url);
  client.set_connection_timeout(kRequestTimeout);
  client.set_read_timeout(kRequestTimeout);
  const httplib::Result response = client.Get(path);
  if (!response || response->status != 200) {
    return make_error(ErrorCode::kUnavailable, "GET {}{} failed: {}", url, path,
                      response ? fmt::format("status={}", response->status)
                               : "error=" + httplib::to_string(response.error()));
  }
  return {};
}

LogFileTail::LogFileTail(std::string path) : path_(std::move(path)), start_offset_(get_log_size(path_)) {}

std::string LogFileTail::format_lines() const {
  std::ifstream file(path_);
  file.seekg(std::max(start_offset_ + kMaxTailSize, get_log_size(path_)) - kMaxTailSize);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > kMaxTailLineCount) {
      lines.pop_front();
    }
  }
  return lines.empty() ? fmt::format("{} has no new lines", path_)
                       : fmt::format("{} ends with:\n  {}", path_, fmt::join(lines, "\n  "));
}

}  // namespace handoff::cluster
