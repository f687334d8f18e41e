#pragma once

#include "cli/standard_commands.h"
#include "client/volume_transfer.h"

namespace handoff::cli {

Command make_import_command();
Command make_export_command(const ObjectKind& object_kind, client::VolumeKind volume_kind);

}  // namespace handoff::cli
