#pragma once

#include "cli/standard_commands.h"
#include "client/volume_transfer.h"

namespace handoff::cli {

Result<uint64_t> parse_volume_id(const std::string& text);

Command make_import_command();
Command make_export_command(const ObjectKind& object_kind, client::VolumeKind volume_kind);
Command make_volume_export_command();

}  // namespace handoff::cli
