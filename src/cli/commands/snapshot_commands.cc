#include "cli/commands/snapshot_commands.h"

#include "base/common/names.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/file_transfer.h"

namespace handoff::cli {
namespace {

Result<> validate_snapshot_selector(const std::string& text) {
  const size_t separator = text.find('/');
  RETURN_IF_ERROR(validate_name("snapshot", text.substr(0, separator)));
  return separator == std::string::npos ? Result<>() : validate_name("disk", text.substr(separator + 1));
}

Output make_snapshot_output(const v1::Snapshot& snapshot) {
  return Output(snapshot).set_columns(
      "disks", {{"DISK", "name"}, {"SIZE", "size"}, {"USED", "used_bytes"}, {"CLONES", "clone_count"}});
}

Result<Output> create_snapshot(Invocation& invocation) {
  if (invocation.has_argument("--disk") == invocation.has_argument("--vm")) {
    return invocation.make_usage_error("exactly one of --disk and --vm is required");
  }
  v1::CreateSnapshotRequest request;
  request.set_name(invocation.get_string("NAME"));
  if (invocation.has_argument("--disk")) {
    request.set_disk(invocation.get_string("--disk"));
  } else {
    request.set_vm(invocation.get_string("--vm"));
  }
  ASSIGN_OR_RETURN(const v1::Snapshot snapshot, invocation.call(client::kCreateSnapshot, request));
  return make_snapshot_output(snapshot);
}

Result<Output> list_snapshots(Invocation& invocation) {
  v1::ListSnapshotsRequest request;
  request.set_disk(invocation.get_string("--disk"));
  request.set_vm(invocation.get_string("--vm"));
  ASSIGN_OR_RETURN(const v1::SnapshotList list, invocation.call(client::kListSnapshots, request));
  if (invocation.is_json()) {
    return Output(list);
  }
  Output table{v1::SnapshotList()};
  for (const v1::Snapshot& snapshot : list.snapshots()) {
    std::vector<std::string> disk_names;
    for (const v1::SnapshotDisk& disk : snapshot.disks()) {
      disk_names.push_back(disk.name());
    }
    table.append_row("snapshots", Output(snapshot).set_field("disks", disk_names));
  }
  return table.set_columns("snapshots", {{"NAME", "name"},
                                         {"VM", "vm"},
                                         {"DISKS", "disks"},
                                         {"SIZE", "size"},
                                         {"USED", "used_bytes"},
                                         {"CREATED", "create_time"}});
}

}  // namespace

ValueType make_snapshot_selector_type() { return {"SNAPSHOT[/DISK]", validate_snapshot_selector}; }

CommandGroup make_snapshot_commands() {
  const ObjectKind snapshot{"snapshot", "monday"};
  return {
      "snapshot",
      "Snapshots of disks and VMs",
      {
          {.verb = "create",
           .help = "Take a snapshot of a disk, or of all disks of a VM at one instant",
           .parameters = {make_name_parameter(snapshot.noun),
                          {"--disk", kNameType, "A standalone disk, or one disk of a VM"},
                          {"--vm", kNameType, "A VM, which keeps running"}},
           .examples = {"monday --disk data", "before-upgrade --vm web"},
           .run = create_snapshot,
           .notes =
               "It has every write that was acknowledged before the command, flushed or not, and no RAM."},
          make_snapshot_export_command(),
          {.verb = "list",
           .help = "List snapshots",
           .parameters = {{"--disk", kNameType, "Only those that have a disk of this name"},
                          {"--vm", kNameType, "Only those of a VM of this name"}},
           .examples = {"", "--disk data --json"},
           .run = list_snapshots},
          snapshot.make_command("show", "Show a snapshot and its disks", client::kGetSnapshot,
                                make_snapshot_output),
          snapshot.make_delete_command("Delete a snapshot; its clones keep their data",
                                       client::kDeleteSnapshot),
      }};
}

}  // namespace handoff::cli
