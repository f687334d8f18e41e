#include "controller/operations/controller_names.h"

namespace handoff::controller {
namespace {

constexpr int kMaxStoredNameCount = 64;

}  // namespace

ControllerNames::ControllerNames(const Context& context, LeaderElection& election)
    : cluster_(context.inventory.cluster), election_(election) {
  auto& names = *context.inventory.cluster.mutable_controller_names();
  if (!contains_value(names, context.options.name)) {
    if (names.size() >= kMaxStoredNameCount) {
      names.erase(names.begin());
    }
    *names.Add() = context.options.name;
    context.inventory.save_record(cluster_);
  }
}

Task<bool> ControllerNames::contains_name(std::string name) {
  if (contains_value(cluster_.controller_names(), name)) {
    co_return true;
  }
  const auto controllers = co_await election_.list_controllers();
  co_return controllers.has_value() &&
      std::ranges::find(*controllers, name, &StoreMember::name) != controllers->end();
}

}  // namespace handoff::controller
