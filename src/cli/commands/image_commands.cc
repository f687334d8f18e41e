#include "cli/commands/command_groups.h"
#include "cli/commands/file_transfer.h"

namespace handoff::cli {

CommandGroup make_image_commands() {
  const ObjectKind image{"image", "debian-12"};
  const Columns columns{{"NAME", "name"},
                        {"SIZE", "size"},
                        {"DATA", "data_bytes"},
                        {"CLONES", "clone_count"},
                        {"CREATED", "create_time"}};
  return {"image",
          "Immutable base images",
          {
              make_image_import_command(),
              make_image_create_command(),
              make_export_command(image, client::VolumeKind::kImage),
              make_list_command("List images", client::kListImages, columns),
              image.make_command("show", "Show an image", client::kGetImage),
              image.make_delete_command("Delete an image that has no clones", client::kDeleteImage),
          }};
}

}  // namespace handoff::cli
