#include "tools/bench/run/provisioning.h"

#include <unistd.h>

#include "base/common/scope_exit.h"
#include "base/common/units.h"
#include "cli/client/volume_transfer.h"
#include "tools/bench/run/qemu_guests.h"
#include "tools/guest/base_image.h"

namespace handoff::bench {
namespace {

constexpr size_t kImportThreadCount = 4;
constexpr Duration kDeletionTimeout = 2min;

Result<> import_image(RunContext& context, ShardGroup& shards, const PlannedImage& image,
                      const std::string& path) {
  context.report_progress("importing image {} ({})", image.name, format_size(image.size));
  const ScopeExit remove_file([&] { unlink(path.c_str()); });
  RETURN_IF_ERROR(shards.run_and_wait(0, [&] {
    return guest::write_base_image(shards.get_runtime(0).get_file_system(), path, image.size, image.image_id);
  }));
  const auto check_cancelled = [&](const client::TransferProgress&) {
    return context.cancellation.check_cancelled();
  };
  return add_error_context(client::import_image(context.client, {image.name, path, "raw", check_cancelled}),
                           "import " + image.name);
}

Result<> create_vm(RunContext& context, const PlannedVm& vm) {
  RETURN_IF_ERROR(context.cancellation.check_cancelled());
  const VmClass& vm_class = context.scenario.vm_classes[vm.class_index];
  v1::CreateVmRequest request;
  request.set_is_stopped(true);
  wire::VmSpec& spec = *request.mutable_spec() = vm_class.spec;
  spec.set_name(vm.name);
  if (vm.is_qemu) {
    spec.mutable_qemu()->set_kernel_path(context.qemu_guest_directory + "/vmlinuz");
    spec.mutable_qemu()->set_initrd_path(context.qemu_guest_directory + "/initrd");
    if (context.guest_client) {
      *spec.mutable_qemu()->mutable_kernel_arguments() +=
          " " + context.guest_client->get_kernel_arguments(vm.name);
    }
  } else {
    spec.mutable_workload()->set_seed(context.plan.seed);
    spec.mutable_workload()->set_base_hot_set_bytes(
        vm.image_index ? context.scenario.images[*vm.image_index].hot_set_size
                       : spec.workload().base_hot_set_bytes());
  }
  for (const std::string& disk_name : vm.disk_names) {
    v1::CreateDiskRequest disk;
    disk.set_name(disk_name);
    disk.set_size(vm_class.disk_size);
    if (vm.image_index && disk_name == vm.get_root_disk_name()) {
      disk.set_base_image(context.plan.images[*vm.image_index].name);
    }
    RETURN_IF_ERROR(
        add_error_context(context.client.call(client::kCreateDisk, disk), "create disk " + disk_name));
    request.add_disks(disk_name);
  }
  return add_error_context(context.client.call(client::kCreateVm, request), "create vm " + vm.name);
}

// A VM whose host is cordoned or down at that moment boots wherever the controller places it.
Result<> start_vm(RunContext& context, const PlannedVm& vm, bool may_use_other_host) {
  v1::StartVmRequest request;
  request.set_name(vm.name);
  request.set_host(context.host_names[vm.host_index]);
  Result<v1::Vm> started = context.call_api(client::kStartVm, request);
  if (!started && may_use_other_host && started.error().code == ErrorCode::kFailedPrecondition) {
    request.clear_host();
    started = context.call_api(client::kStartVm, request);
  }
  return add_error_context(started, "start vm " + vm.name);
}

template <typename Request>
Result<> delete_resource(const client::ApiClient& client, const client::Method<Request, wire::Empty>& method,
                         const std::string& name) {
  Request request;
  request.set_name(name);
  if constexpr (requires { request.discard_unflushed(); }) {
    request.set_discard_unflushed(true);
  }
  const Cancellation uninterruptible([] { return Result<>(); });
  return uninterruptible.wait_until(kDeletionTimeout, [&] {
    const auto result = client.call(method, request, kDeletionTimeout);
    const bool is_absent = !result && result.error().code == ErrorCode::kNotFound;
    return is_absent ? Result<>() : add_error_context(result, "delete " + name);
  });
}

}  // namespace

Result<> import_images(RunContext& context, const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(const auto shards, ShardGroup::start({}));
  const std::vector<PlannedImage>& images = context.plan.images;
  return run_concurrently(images.size(), kImportThreadCount, [&](size_t index) {
    if (images[index].is_qemu) {
      return import_qemu_guest(context, images[index].name, scratch_directory);
    }
    return import_image(context, *shards, images[index],
                        fmt::format("{}/{}.raw", scratch_directory, images[index].name));
  });
}

Result<> create_vms(RunContext& context) {
  const std::vector<PlannedVm>& vms = context.plan.vms;
  context.report_progress("creating {} VMs", vms.size());
  return run_concurrently(vms.size(), kApiThreadCount,
                          [&](size_t index) { return create_vm(context, vms[index]); });
}

Result<> boot_vms(RunContext& context, std::optional<Duration> boot_time) {
  std::vector<const PlannedVm*> vms;
  for (const PlannedVm& vm : context.plan.vms) {
    if (context.scenario.vm_classes[vm.class_index].boot_time == boot_time) {
      vms.push_back(&vm);
    }
  }
  context.report_progress("booting {} VMs", vms.size());
  RETURN_IF_ERROR(run_concurrently(vms.size(), kApiThreadCount, [&](size_t index) {
    return start_vm(context, *vms[index], boot_time.has_value());
  }));
  return run_concurrently(vms.size(), kApiThreadCount, [&](size_t index) {
    return context.wait_until([&] { return check_initial_dirty_data(context, vms[index]->name); });
  });
}

Result<> delete_resources(const client::ApiClient& client, const Plan& plan) {
  RETURN_IF_ERROR(run_concurrently(plan.vms.size(), kApiThreadCount, [&](size_t index) -> Result<> {
    RETURN_IF_ERROR(delete_resource(client, client::kDeleteVm, plan.vms[index].name));
    for (const std::string& disk_name : plan.vms[index].disk_names) {
      RETURN_IF_ERROR(delete_resource(client, client::kDeleteDisk, disk_name));
    }
    return {};
  }));
  for (const PlannedImage& image : plan.images) {
    RETURN_IF_ERROR(delete_resource(client, client::kDeleteImage, image.name));
  }
  return {};
}

}  // namespace handoff::bench
