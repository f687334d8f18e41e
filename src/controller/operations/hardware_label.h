#pragma once

// The first boot of a QEMU VM selects its hardware, after its ownership log has got its label. These keep the
// hardware in that label, so that it survives the restore of an older etcd backup.

#include "controller/operations/context.h"

namespace handoff::controller {

// Updates the replicas whose label lacks the recorded hardware. It skips those that do not answer.
// Precondition of both: the caller holds the group's lock.
Task<> store_hardware_label(const Context& context, const Group& group);

// Copies the hardware from the label if the record has none. Fails if a quorum cannot be asked.
Task<Result<>> adopt_hardware_label(const Context& context, Group& group);

}  // namespace handoff::controller
