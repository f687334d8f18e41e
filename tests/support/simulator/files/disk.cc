#include "tests/support/simulator/files/disk.h"

#include <filesystem>

#include "base/common/log.h"
#include "tests/support/simulator/files/simulated_file.h"

namespace handoff::sim {
namespace {

std::vector<std::string> split_path(const std::string& path) {
  std::vector<std::string> names;
  for (const auto& name : (std::filesystem::path("/") / path).lexically_normal().relative_path()) {
    if (!name.empty()) {
      names.push_back(name);
    }
  }
  return names;
}

Result<> check_type(const Inode& inode, InodeType expected_type, const std::string& path) {
  if (inode.get_type() != expected_type) {
    return make_system_error(expected_type == InodeType::kFile ? EISDIR : ENOTDIR, path);
  }
  return {};
}

}  // namespace

Result<Disk::ResolvedPath> Disk::resolve_path(const std::string& path) const {
  ResolvedPath resolved{.inode = root_};
  for (const std::string& name : split_path(path)) {
    if (!resolved.inode) {
      return make_system_error(ENOENT, path);
    }
    RETURN_IF_ERROR(check_type(*resolved.inode, InodeType::kDirectory, path));
    const Inode::Entries& entries = resolved.inode->get_entries();
    const auto entry = entries.find(name);
    resolved = {resolved.inode, name, entry == entries.end() ? nullptr : entry->second};
  }
  return resolved;
}

Result<Disk::ResolvedPath> Disk::resolve_existing_path(const std::string& path,
                                                       std::optional<InodeType> type) const {
  ASSIGN_OR_RETURN(ResolvedPath resolved, resolve_path(path));
  if (!resolved.inode) {
    return make_system_error(ENOENT, path);
  }
  if (type) {
    RETURN_IF_ERROR(check_type(*resolved.inode, *type, path));
  }
  return resolved;
}

Task<Result<>> Disk::delay_operation(Duration latency, uint64_t size) {
  const Duration now = scheduler_.get_elapsed_time();
  const Duration transfer_end =
      size == 0 ? now : transfer_queue_.reserve_transfer(now, size, options_.bytes_per_second);
  co_await sleep_for(transfer_end - now + latency + scheduler_.generate_duration(latency / 2));
  while (is_stalled_) {
    co_await stall_ended_.wait();
  }
  if (is_failed_) {
    co_return make_system_error(EIO, "access to the failed disk");
  }
  co_return {};
}

Result<> Disk::reserve_space(const Inode& file, uint64_t new_size) {
  const uint64_t growth = new_size - std::min(new_size, file.get_contents().get_size());
  if (growth > 0 && used_bytes_ + growth > options_.capacity_bytes) {
    return make_error(ErrorCode::kNoSpace, "disk is full: used_bytes={} growth={} capacity_bytes={}",
                      used_bytes_, growth, options_.capacity_bytes);
  }
  used_bytes_ += growth;
  return {};
}

Task<Result<std::unique_ptr<File>>> Disk::open_file(std::string path, OpenOptions options) {
  CO_RETURN_IF_ERROR(co_await delay_operation(options_.write_latency));
  CO_ASSIGN_OR_RETURN(ResolvedPath resolved,
                      options.create ? resolve_path(path) : resolve_existing_path(path));
  if (!resolved.inode) {
    resolved.inode = std::make_shared<Inode>(InodeType::kFile);
    resolved.parent->update_entries({{resolved.name, resolved.inode}});
  }
  CO_RETURN_IF_ERROR(check_type(*resolved.inode, InodeType::kFile, path));
  if (options.truncate && resolved.inode->get_contents().get_size() > 0) {
    resolved.inode->mark_completed(resolved.inode->set_size(0));
    used_bytes_ = root_->get_tree_size();
  }
  co_return std::make_unique<SimulatedFile>(*this, resolved.inode, path, options.direct);
}

Task<Result<>> Disk::rename_path(std::string old_path, std::string new_path) {
  CO_RETURN_IF_ERROR(co_await delay_operation(options_.write_latency));
  CO_ASSIGN_OR_RETURN(const ResolvedPath source, resolve_existing_path(old_path));
  CO_ASSIGN_OR_RETURN(const ResolvedPath target, resolve_path(new_path));
  if (source.inode == target.inode) {
    co_return {};
  }
  if (target.inode) {
    CO_RETURN_IF_ERROR(check_type(*target.inode, source.inode->get_type(), new_path));
    if (!target.inode->get_entries().empty()) {
      co_return make_system_error(ENOTEMPTY, new_path);
    }
  }
  if (source.parent == target.parent) {
    source.parent->update_entries({{source.name, nullptr}, {target.name, source.inode}});
  } else {
    // Syncing both directories keeps the rename atomic across a power loss.
    source.parent->update_entries({{source.name, nullptr}});
    target.parent->update_entries({{target.name, source.inode}});
    source.parent->sync_entries();
    target.parent->sync_entries();
  }
  used_bytes_ = root_->get_tree_size();
  co_return {};
}

Task<Result<>> Disk::remove_file(std::string path) {
  CO_RETURN_IF_ERROR(co_await delay_operation(options_.write_latency));
  CO_ASSIGN_OR_RETURN(const ResolvedPath resolved, resolve_existing_path(path));
  if (!resolved.inode->get_entries().empty()) {
    co_return make_system_error(ENOTEMPTY, path);
  }
  resolved.parent->update_entries({{resolved.name, nullptr}});
  used_bytes_ = root_->get_tree_size();
  co_return {};
}

Task<Result<>> Disk::create_directories(std::string path) {
  CO_RETURN_IF_ERROR(co_await delay_operation(options_.write_latency));
  Inode* directory = root_.get();
  for (const std::string& name : split_path(path)) {
    if (!directory->get_entries().contains(name)) {
      directory->update_entries({{name, Inode::create_directory()}});
    }
    directory = directory->get_entries().at(name).get();
    CO_RETURN_IF_ERROR(check_type(*directory, InodeType::kDirectory, path));
  }
  co_return {};
}

Task<Result<>> Disk::sync_directory(std::string path) {
  CO_RETURN_IF_ERROR(co_await delay_operation(options_.sync_latency));
  CO_ASSIGN_OR_RETURN(const ResolvedPath resolved, resolve_existing_path(path, InodeType::kDirectory));
  resolved.inode->sync_entries();
  co_return {};
}

Task<Result<std::vector<std::string>>> Disk::list_directory(std::string path) {
  CO_RETURN_IF_ERROR(co_await delay_operation(options_.read_latency));
  CO_ASSIGN_OR_RETURN(const ResolvedPath resolved, resolve_existing_path(path, InodeType::kDirectory));
  std::vector<std::string> names;
  for (const auto& [name, inode] : resolved.inode->get_entries()) {
    names.push_back(name);
  }
  co_return names;
}

Task<Result<SpaceUsage>> Disk::get_space_usage(std::string path) {
  CO_RETURN_IF_ERROR(resolve_existing_path(path));
  co_return SpaceUsage{options_.capacity_bytes,
                       options_.capacity_bytes - std::min(options_.capacity_bytes, used_bytes_)};
}

void Disk::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  stall_ended_.notify_all();
}

Result<> Disk::corrupt_byte(const std::string& path, uint64_t offset) {
  ASSIGN_OR_RETURN(const ResolvedPath resolved, resolve_existing_path(path, InodeType::kFile));
  if (const uint64_t size = resolved.inode->get_contents().get_size(); offset >= size) {
    return make_error(ErrorCode::kInvalidArgument, "offset is outside the file: path={} offset={} size={}",
                      path, offset, size);
  }
  resolved.inode->corrupt_byte(offset);
  return {};
}

size_t Disk::corrupt_pattern(std::string_view pattern) {
  HANDOFF_CHECK(!pattern.empty(), "pattern is empty");
  return root_->corrupt_pattern(pattern);
}

void Disk::restore_snapshot(const DiskSnapshot& snapshot) {
  invalidate_open_files();
  root_ = snapshot->clone_tree();
  used_bytes_ = root_->get_tree_size();
}

void Disk::apply_power_loss(PowerLossMode mode) {
  invalidate_open_files();
  root_->apply_power_loss(mode, scheduler_);
  used_bytes_ = root_->get_tree_size();
}

}  // namespace handoff::sim
