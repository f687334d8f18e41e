#pragma once

// What the runner and the controller derive from a rollout's record.

#include "api/rollout.pb.h"

namespace handoff::rollout {

// The owner of every cordon that is not a rollout's.
inline constexpr char kOperatorOwner[] = "operator";

// A rollout completes the roles one after another. The others are those of v1::Node.
inline constexpr std::string_view kHostRole = "host";
std::string_view get_role(const v1::RolloutHost& host);
// Returns the name without the role.
std::string get_node_name(const v1::RolloutHost& host);
// Whether the entry is that of a storage server, a controller or an etcd member.
inline bool is_daemon(const v1::RolloutHost& host) { return get_role(host) != kHostRole; }
// Returns the role of the first entry that is neither done nor skipped.
std::string_view get_current_role(const v1::Rollout& rollout);

// True while the host is draining, executing or waiting for health.
bool is_out_of_service(const v1::RolloutHost& host);
// Also true while it is soaking or unhealthy.
bool is_in_progress(const v1::RolloutHost& host);
size_t count_hosts(const v1::Rollout& rollout, v1::RolloutHostState state);
// Returns how many hosts may be in progress or failed. It starts at 1 for each role, and grows with the hosts
// that have soaked, up to the role's wave size.
size_t get_slot_count(const v1::Rollout& rollout);
// Returns how many more hosts may leave service.
size_t count_free_slots(const v1::Rollout& rollout);
// Returns why no drain or command will start any more, or an empty string.
std::string find_stop_reason(const v1::Rollout& rollout);
// False if only an operator can make the rollout continue, or nothing remains.
bool has_remaining_work(const v1::Rollout& rollout);
// True if every host is done or skipped. A cancellation omits the soak, so it rules this out.
bool is_completed(const v1::Rollout& rollout);
// True if the rollout will never touch a host again.
bool is_closed(const v1::Rollout& rollout);

// Returns "running", "paused", "interrupted", "cancelling", "cancelled", "incomplete" or "completed".
std::string get_state_name(const v1::Rollout& rollout);
// For example "3/8 done, 2 draining, 1 failed".
std::string format_progress(const v1::Rollout& rollout);

// Returns the indexes of the pending entries of `role`, in the order in which they start.
std::vector<int> list_pending_indexes(const v1::Rollout& rollout, std::string_view role);
// Returns the names of the hosts that start when those in progress are done, and of those that are starting.
std::vector<std::string> list_next_hosts(const v1::Rollout& rollout);

}  // namespace handoff::rollout
