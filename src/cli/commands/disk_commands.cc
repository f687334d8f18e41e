#include "base/common/sizes.h"
#include "base/common/units.h"
#include "base/config/range.h"
#include "cli/commands/command_groups.h"
#include "cli/commands/disk_traffic_commands.h"
#include "cli/commands/file_transfer.h"
#include "cli/commands/migration_control.h"
#include "cli/commands/snapshot_commands.h"

namespace handoff::cli {
namespace {

Result<uint64_t> parse_disk_size(const std::string& text) {
  return config::check_range(parse_size(text), {kSectorSize, kMaxDiskSize}, format_size);
}

Output make_disk_output(const v1::Disk& disk) { return Output(disk).hide_in_text({"layout"}); }

Result<Output> create_disk(Invocation& invocation) {
  const bool has_base = invocation.has_argument("--base");
  const bool has_snapshot = invocation.has_argument("--snapshot");
  if (has_base && has_snapshot) {
    return invocation.make_usage_error("--base and --snapshot exclude each other");
  }
  if (!has_base && !has_snapshot && !invocation.has_argument("--size")) {
    return invocation.make_usage_error("--size is required without --base or --snapshot");
  }
  v1::CreateDiskRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_size(invocation.get_size("--size").value_or(0));
  request.set_base_image(invocation.get_string("--base"));
  request.set_snapshot(invocation.get_string("--snapshot"));
  ASSIGN_OR_RETURN(const v1::Disk disk, invocation.call(client::kCreateDisk, request));
  return make_disk_output(disk);
}

Result<Output> resize_disk(Invocation& invocation) {
  v1::ResizeDiskRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_size(invocation.get_size("--size").value_or(0));
  ASSIGN_OR_RETURN(const v1::Disk disk, invocation.call(client::kResizeDisk, request));
  return make_disk_output(disk);
}

Result<Output> revert_disk(Invocation& invocation) {
  v1::RevertDiskRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_snapshot(invocation.get_string("--snapshot"));
  ASSIGN_OR_RETURN(const v1::Disk disk, invocation.call(client::kRevertDisk, request));
  return make_disk_output(disk);
}

Result<Output> attach_disk(Invocation& invocation) {
  if (invocation.has_argument("--incoming") && invocation.has_argument("--takeover")) {
    return invocation.make_usage_error("--incoming and --takeover exclude each other");
  }
  v1::AttachDiskRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_host(invocation.get_string("--host"));
  if (invocation.has_argument("--incoming")) {
    request.set_mode(v1::ATTACH_MODE_INCOMING);
  } else if (invocation.has_argument("--takeover")) {
    request.set_mode(v1::ATTACH_MODE_TAKEOVER);
  }
  ASSIGN_OR_RETURN(const v1::Attachment attachment, invocation.call(client::kAttachDisk, request));
  return Output(attachment);
}

Result<Output> transfer_disk(Invocation& invocation) {
  ASSIGN_OR_RETURN(const v1::Migration migration,
                   invocation.call(client::kTransferDisk, make_migrate_request(invocation)));
  return make_migration_output(migration, wire::MIGRATION_OUTCOME_COMPLETED);
}

Result<Output> detach_disk(Invocation& invocation) {
  v1::DetachDiskRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_host(invocation.get_string("--host"));
  request.set_allow_takeover(invocation.has_argument("--takeover"));
  request.set_discard_unflushed(invocation.has_argument("--discard-unflushed"));
  ASSIGN_OR_RETURN(const v1::Disk disk, invocation.call(client::kDetachDisk, request));
  return make_disk_output(disk);
}

}  // namespace

CommandGroup make_disk_commands() {
  const ObjectKind disk{"disk", "web-root"};
  const Parameter name = make_name_parameter(disk.noun);
  const Columns columns{{"NAME", "name"},        {"SIZE", "size"}, {"USED", "used_bytes"},
                        {"BASE", "base_image"},  {"VM", "vm"},     {"OWNER", "owner.host"},
                        {"EPOCH", "owner.epoch"}};
  return {
      "disk",
      "Thin, replicated disks and their NBD exports",
      {
          {.verb = "create",
           .help = "Create a thin disk, or an instant clone of an image or a snapshot",
           .parameters = {name,
                          {"--size", make_value_type("SIZE", parse_disk_size),
                           "A multiple of 512 bytes, up to 16TiB (default: that of the base or snapshot)"},
                          {"--base", kNameType, "Base image"},
                          {"--snapshot", make_snapshot_selector_type(), "Snapshot to clone"}},
           .examples = {"data --size 100G", "web-root --size 20G --base debian-12",
                        "data-test --snapshot monday"},
           .run = create_disk},
          make_disk_import_command(),
          {.verb = "revert",
           .help = "Discard the data of a detached disk, and give it that of a snapshot",
           .parameters = {name,
                          {"--snapshot", make_snapshot_selector_type(),
                           "A snapshot of the disk, or the one from which it was cloned", Arity::kRequired}},
           .examples = {"data --snapshot monday"},
           .run = revert_disk,
           .notes = "Later snapshots remain. To keep the current data, take another snapshot first."},
          disk.make_command("flatten",
                            "Copy what a clone reads from its image or its origin, so that it can be deleted",
                            client::kFlattenDisk, make_disk_output),
          {.verb = "resize",
           .help = "Grow a disk, also while it is attached or its VM runs",
           .parameters = {name,
                          {"--size", make_value_type("SIZE", parse_disk_size),
                           "The new size: a multiple of 512 bytes, up to 16TiB", Arity::kRequired}},
           .examples = {"data --size 200G"},
           .run = resize_disk,
           .notes = "A QEMU guest is notified. Other NBD clients see the new size on their next connection."},
          make_disk_limit_command(),
          make_disk_top_command(),
          {.verb = "attach",
           .help = "Acquire a disk on a host and export it over NBD",
           .parameters = {name,
                          {"--host", kNameType, "Host that exports the disk", Arity::kRequired},
                          {"--incoming", kFlagType,
                           "Export without ownership, before a transfer; writes are refused"},
                          {"--takeover", kFlagType,
                           "Fence an unresponsive owner, waiting until its lease has expired"}},
           .examples = {"data --host host-0", "data --host host-1 --incoming"},
           .run = attach_disk,
           .notes = "A takeover loses the previous owner's unflushed writes."},
          {.verb = "transfer",
           .help = "Hand a disk off to another host; its incoming export becomes the owner's",
           .parameters =
               concatenate_parameters({name, {"--to", kNameType, "Destination host", Arity::kRequired}},
                                      make_migration_parameters()),
           .examples = {"data --to host-1"},
           .run = transfer_disk},
          {.verb = "detach",
           .help = "Flush a disk, release it and remove its exports",
           .parameters = {name,
                          {"--host", kNameType, "Remove only this host's export"},
                          {"--takeover", kFlagType,
                           "Fence an owner that is down, losing its unflushed writes"},
                          make_discard_parameter()},
           .examples = {"data"},
           .run = detach_disk},
          make_export_command(disk, client::VolumeKind::kDisk),
          make_list_command("List disks", client::kListDisks, columns, make_host_filter()),
          disk.make_command("show", "Show a disk and its exports; with --json, also its replicas",
                            client::kGetDisk, make_disk_output),
          disk.make_delete_command("Delete a detached disk and its data", client::kDeleteDisk),
      }};
}

}  // namespace handoff::cli
