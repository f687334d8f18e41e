#pragma once

#include "cli/client/volume_transfer.h"
#include "cli/commands/standard_commands.h"

namespace handoff::cli {

Command make_import_command();
Command make_image_create_command();
Command make_export_command(const ObjectKind& object_kind, client::VolumeKind volume_kind);

}  // namespace handoff::cli
