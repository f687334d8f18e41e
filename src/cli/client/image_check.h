#pragma once

#include <string>
#include <vector>

#include "base/process/subprocess.h"
#include "cli/client/image_source.h"

namespace handoff::client {

// The name of an empty bitmap in a qcow2 file that has only the changes since a snapshot. Without a backing
// file, nothing else tells it from a whole disk.
inline constexpr std::string_view kChangesMarker = "handoff-changes-only";

// QEMU gets the descriptor that was checked instead of a path, which it would parse and could race with.
struct QemuImage {
  std::string format;
  int descriptor = -1;

  // Starts `arguments` with the image as the last argument.
  Result<std::unique_ptr<Subprocess>> start_program(std::vector<std::string> arguments,
                                                    const std::string& output_path) const;
};

// Precondition: the format is qcow2.
Task<Result<bool>> has_changes_marker(QemuImage image, std::string scratch_directory);

// Fails if the image is inconsistent or truncated, or has kChangesMarker. QEMU opens such an image for
// reading, and returns zeros or metadata in place of its data. `file` reads the image's undecoded bytes.
// Precondition: QEMU has accepted the header.
Task<Result<>> check_image(QemuImage image, ImageSource& file, std::string scratch_directory);

}  // namespace handoff::client
