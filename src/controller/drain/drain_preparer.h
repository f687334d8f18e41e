#pragma once

#include "controller/context/host_client.h"

namespace handoff::controller {

// Keeps the hosts that are draining, and those that a rollout drains next, writing back their dirty data
// ahead of their migrations. A host stops by itself when the requests end.
class DrainPreparer {
 public:
  DrainPreparer(const TermContext& context, HostClient& host_client);

  // Sends the next requests without their usual delay.
  void notify_drain_started() { drain_started_.notify_all(); }

 private:
  Task<> prepare_forever();
  Task<> prepare_host(std::string host_name, wire::PrepareDrainRequest request);

  const TermContext& context_;
  HostClient& host_client_;
  // The hosts with a request in flight.
  HostNameSet pending_names_;
  Condition drain_started_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
