#pragma once

#include <functional>

#include "cli/client/api_client.h"

namespace handoff::client {

struct TransferProgress {
  uint64_t size = 0;
  // Everything before this offset has been transferred or is a hole.
  uint64_t offset = 0;
  uint64_t data_bytes = 0;
  // Only for the export of changes: the ranges that have been zeroed or discarded.
  uint64_t zero_bytes = 0;
};

// An error cancels the transfer.
using TransferCallback = std::function<Result<>(const TransferProgress&)>;

struct ImportOptions {
  std::string name;
  // A regular file or a block device.
  std::string path;
  // A name from cli/client/image_format.h. If empty, the file's name and signature must agree on one.
  std::string format;
  TransferCallback report_progress = [](const TransferProgress&) { return Result<>(); };
};

// Both send neither holes nor zero blocks, and refuse an image that refers to other files.
Result<v1::Image> import_image(const ApiClient& client, const ImportOptions& options);
Result<v1::Disk> import_disk(const ApiClient& client, const ImportOptions& options);

// The controller copies the data.
Result<v1::Image> create_image(const ApiClient& client, const v1::CreateImageRequest& request,
                               const TransferCallback& report_progress);

enum class VolumeKind { kDisk, kImage, kSnapshot, kVolumeId };

struct ExportOptions {
  VolumeKind kind = VolumeKind::kDisk;
  // For a snapshot, as in api/snapshot.proto.
  std::string name;
  // If not empty, the file has only the changes since this snapshot.
  std::string since_snapshot;
  // Instead of `name`, for VolumeKind::kVolumeId.
  uint64_t volume_id = 0;
  bool accepts_data_loss = false;
  std::string path;
  // "raw" or "qcow2". If empty, since_snapshot or else the file's name selects it.
  std::string format;
  bool may_overwrite = false;
  TransferCallback report_progress = [](const TransferProgress&) { return Result<>(); };
};

// Writes a sparse file, which appears at `path` only when it is complete and durable.
Result<TransferProgress> export_volume(const ApiClient& client, const ExportOptions& options);

// Passes the committed data to `consume_chunk` in ascending order. Omitted ranges are zeros.
Result<> read_volume(const ApiClient& client, const v1::ExportVolumeRequest& request,
                     const std::function<Result<>(const v1::DataChunk&)>& consume_chunk);

}  // namespace handoff::client
