#pragma once

#include "cli/client/volume_transfer.h"
#include "cli/commands/standard_commands.h"

namespace handoff::cli {

Result<uint64_t> parse_volume_id(const std::string& text);

Command make_image_import_command();
Command make_disk_import_command();
Command make_image_create_command();
Command make_export_command(const ObjectKind& object_kind, client::VolumeKind volume_kind);
Command make_snapshot_export_command();
Command make_volume_export_command();

}  // namespace handoff::cli
