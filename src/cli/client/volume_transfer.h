#pragma once

#include <functional>

#include "cli/client/api_client.h"

namespace handoff::client {

struct TransferProgress {
  uint64_t size = 0;
  // Everything before this offset has been transferred or is a hole.
  uint64_t offset = 0;
  uint64_t data_bytes = 0;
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

// Sends neither holes nor zero blocks. Refuses an image that refers to other files.
Result<v1::Image> import_image(const ApiClient& client, const ImportOptions& options);

// The controller copies the data.
Result<v1::Image> create_image(const ApiClient& client, const v1::CreateImageRequest& request,
                               const TransferCallback& report_progress);

enum class VolumeKind { kDisk, kImage, kVolumeId };

struct ExportOptions {
  VolumeKind kind = VolumeKind::kDisk;
  std::string name;
  // Instead of `name`, for VolumeKind::kVolumeId.
  uint64_t volume_id = 0;
  bool accepts_data_loss = false;
  std::string path;
  bool may_overwrite = false;
  TransferCallback report_progress = [](const TransferProgress&) { return Result<>(); };
};

// Writes a sparse raw file, which appears at `path` only when it is complete and durable.
Result<TransferProgress> export_volume(const ApiClient& client, const ExportOptions& options);

// Passes the committed data to `consume_chunk` in ascending order. Omitted ranges are zeros.
Result<> read_volume(const ApiClient& client, const v1::ExportVolumeRequest& request,
                     const std::function<Result<>(const v1::DataChunk&)>& consume_chunk);

}  // namespace handoff::client
