#pragma once

#include "api/node.pb.h"
#include "base/metrics/metrics.h"

namespace handoff::controller {

struct LeadershipTerm;

<<<<<<< released
v1::VmState get_vm_state(const LeadershipTerm& term, const Group& group);
// Like get_vm_state, but never VM_STATE_MIGRATING, which says nothing about the guest's health.
v1::VmState get_guest_state(const LeadershipTerm& term, const Group& group);
std::string get_vm_reason(const LeadershipTerm& term, const Group& group);

||||||| 3101ec1
v1::VmState get_vm_state(const LeadershipTerm& term, const Group& group);
std::string get_vm_reason(const LeadershipTerm& term, const Group& group);

=======
>>>>>>> f59c5a9
// The next two take time proportional to the number of disks.

// The result lists no etcd members and no controllers.
v1::ClusterStatus summarize_cluster(const LeadershipTerm& term);
void add_term_metrics(const LeadershipTerm& term, MetricsSnapshot& metrics);

}  // namespace handoff::controller
