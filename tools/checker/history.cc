#include "tools/checker/history.h"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "tools/checker/format/codec.h"

namespace handoff::checker {
namespace {

// Returns false if `log` is malformed; `copies` then has the preceding entries.
bool split_log(std::string_view log, std::vector<RecordedCopy>& copies) {
  for (Decoder decoder(log); decoder.has_input();) {
    LogEntry entry;
    decoder(entry);
    if (decoder.has_failed() || entry.payload.empty() || entry.copy_index > copies.size()) {
      return false;
    }
    if (entry.copy_index < copies.size()) {
      copies[entry.copy_index].encoded_events.append(entry.payload);
      continue;
    }
    RecordedCopy copy;
    Decoder info_decoder(entry.payload);
    info_decoder(copy.info);
    if (info_decoder.has_failed() || copy.info.disks.empty() || !is_time_valid(copy.info.start_time)) {
      return false;
    }
    copies.push_back(std::move(copy));
  }
  return true;
}

bool stops_before_first_request(const RecordedCopy& copy) {
  Event event;
  for (Decoder decoder(copy.encoded_events); decoder.has_input() && event.kind != EventKind::kSubmit;) {
    decoder(event);
    if (event.kind == EventKind::kStop) {
      return true;
    }
  }
  return false;
}

// A copy has the first_counter of its successor only if it stopped before its first request.
auto get_sort_key(const RecordedCopy& copy) {
  return std::tuple(copy.info.first_counter, !stops_before_first_request(copy), copy.info.start_time);
}

}  // namespace

History History::load_files(const std::vector<std::string>& paths) {
  History history;
  // A file that is named twice must not look like a second copy of its VMs.
  std::set<std::string> file_paths;
  for (const std::string& path : paths) {
    history.find_files(path, file_paths);
  }
  for (const std::string& path : file_paths) {
    history.add_file(path);
  }
  return history;
}

void History::add_log(std::string_view log, const std::string& log_name, bool is_truncated) {
  if (is_truncated) {
    load_errors_.push_back(
        fmt::format("{}: recording stopped at the history limit or on a full disk", log_name));
  }
  std::vector<RecordedCopy> copies;
  if (!split_log(log, copies)) {
    load_errors_.push_back(fmt::format("{}: malformed log entry", log_name));
    is_truncated = true;
  }
  for (RecordedCopy& copy : copies) {
    copy.is_truncated = is_truncated;
    RecordedBoot& boot = boots_[copy.info.boot_id];
    const auto position = std::ranges::upper_bound(boot, get_sort_key(copy), {}, get_sort_key);
    boot.insert(position, std::move(copy));
  }
}

void History::retain_vms_with_prefix(std::string_view prefix) {
  std::erase_if(boots_,
                [&](const auto& entry) { return !entry.second.front().info.vm_name.starts_with(prefix); });
}

std::set<std::string> History::get_vm_names() const {
  std::set<std::string> names;
  for (const auto& [boot_id, boot] : boots_) {
    names.insert(boot.front().info.vm_name);
  }
  return names;
}

void History::find_files(const std::string& path, std::set<std::string>& file_paths) try {
  if (!std::filesystem::is_directory(path)) {
    file_paths.insert(std::filesystem::canonical(path));
    return;
  }
  for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
    if (entry.path().extension() == kHistoryFileExtension && entry.is_regular_file()) {
      file_paths.insert(std::filesystem::canonical(entry.path()));
    }
  }
} catch (const std::filesystem::filesystem_error& error) {
  load_errors_.push_back(fmt::format("{}: {}", path, error.code().message()));
}

void History::add_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  HistoryFileHeader header;
  file.read(reinterpret_cast<char*>(&header), sizeof(header));
  std::error_code error;
  if (file && header.magic == kHistoryMagic && header.log_size <= std::filesystem::file_size(path, error) &&
      !error) {
    std::string log(header.log_size, '\0');
    if (file.read(log.data(), std::ssize(log))) {
      return add_log(log, path, header.is_truncated != 0);
    }
  }
  load_errors_.push_back(fmt::format("{}: not a readable, complete history file of format version {}", path,
                                     kHistoryMagic.back()));
}

}  // namespace handoff::checker
