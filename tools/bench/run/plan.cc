#include "tools/bench/run/plan.h"

#include <random>

namespace handoff::bench {
namespace {

void add_vms(const Scenario& scenario, size_t class_index, std::mt19937_64& random, Plan& plan) {
  const VmClass& vm_class = scenario.vm_classes[class_index];
  std::vector<double> weights(vm_class.image_indexes.size());
  std::ranges::transform(vm_class.image_indexes, weights.begin(),
                         [&](size_t index) { return scenario.images[index].popularity; });
  std::discrete_distribution<size_t> select_image(weights.begin(), weights.end());

  for (size_t index = 0; index < vm_class.count; ++index) {
    PlannedVm vm{plan.name_prefix + vm_class.get_vm_name(index), class_index,
                 vm_class.hosts[index % vm_class.hosts.size()]};
    for (size_t disk_index = 0; disk_index < vm_class.disk_count; ++disk_index) {
      vm.disk_names.push_back(fmt::format("{}.{}", vm.name, disk_index));
    }
    vm.is_qemu = vm_class.spec.has_qemu();
    if (vm.is_qemu) {
      vm.image_index = plan.images.size() - 1;
    } else if (!weights.empty()) {
      vm.image_index = vm_class.image_indexes[select_image(random)];
    }
    plan.vms.push_back(std::move(vm));
  }
}

}  // namespace

Plan make_plan(const Scenario& scenario, uint64_t seed, const std::string& name_prefix) {
  Plan plan{seed, name_prefix};
  std::mt19937_64 random(seed);
  for (const Image& image : scenario.images) {
    plan.images.push_back({name_prefix + image.name, image.size, random() | 1});
  }
  if (scenario.has_driver(wire::VmSpec::kQemu)) {
    plan.images.push_back({.name = name_prefix + "handoff-qemu-guest", .is_qemu = true});
  }
  for (size_t class_index = 0; class_index < scenario.vm_classes.size(); ++class_index) {
    add_vms(scenario, class_index, random, plan);
  }
  return plan;
}

}  // namespace handoff::bench
