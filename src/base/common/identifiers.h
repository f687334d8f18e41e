#pragma once

// The numbers that identify something across processes. Messages and stored records hold them as uint64. The
// default value, 0, means none.

#include "base/common/typed_integer.h"

namespace handoff {

struct EpochTag : CounterTag {};
struct SequenceTag : CounterTag {};

// Orders the owners of a log. Storage rejects the writes of an epoch below the one that it has promised.
using Epoch = TypedInteger<EpochTag>;
// The index of a record in its log, from 1.
using Sequence = TypedInteger<SequenceTag>;

using ClusterId = TypedInteger<struct ClusterIdTag>;
// Of a storage server's data directory. A wiped server has a new one.
using ServerId = TypedInteger<struct ServerIdTag>;
using LogId = TypedInteger<struct LogIdTag>;
// Of the data of a disk or of a base image.
using VolumeId = TypedInteger<struct VolumeIdTag>;
// Of the disks that share an owner: those of a VM, or a standalone disk.
using GroupId = TypedInteger<struct GroupIdTag>;
// Of one opening of a group on a host.
using AttachmentId = TypedInteger<struct AttachmentIdTag>;
using MigrationId = TypedInteger<struct MigrationIdTag>;
using DrainId = TypedInteger<struct DrainIdTag>;
// Distinguishes the processes that have run under one node name.
using Incarnation = TypedInteger<struct IncarnationTag>;
// Of one start of a storage shard in its stored history.
using StartId = TypedInteger<struct StartIdTag>;

}  // namespace handoff
