# Types, editors and assertions

Three kinds of mistake compiled and ran without notice: an ID or counter of the wrong kind, a changed controller record that was not saved, and a broken
precondition that only a comment stated. Each change below was compared with its predecessor by the trace hashes of `fault_simulation`, seeds 1 to 40.

## Epochs, sequences and IDs

| Option | Assessment |
|---|---|
| Explicit conversion in both directions | Every protobuf setter needs an unwrapping call, which checks nothing. Not built. |
| Implicit conversion in both directions | `find_log(request.group_id())` compiles without a trace. Used only to list the conversions with a compiler plugin. |
| Typed accessors from a protoc plugin | Would also check setters, at the cost of a code generator in the build. Not built. |
| **Explicit construction, implicit conversion to `uint64_t`** | Chosen. Mixed construction, comparison and subtraction are deleted. |

All 40 hashes were unchanged. `request.set_log_id(server_id)` still compiles. The conversion found no swapped argument, but one alias that served for sets
of both log and server IDs. Handles that one component issues and consumes (RPC calls, exports, imports) remain integers, as do the IDs in the API client
and in the independent checker.

## The inventory

An entity's `record` is a const reference, so that about 640 uses kept their spelling; a wrapper with `operator->` would have changed them all. An editor's
destructor saves. Progress counters are deliberately not stored at each change, and those sites now call `edit_without_saving`.

All 40 hashes were unchanged while four edits of a group still skipped the indexes, as they had before. They then lost that exception, so that there is one
way to edit a group; the VM history now sees these edits at once instead of within a second. An edit of an erased group no longer writes its record again.

## Assertions

They are enabled in every build, so they cover only what the process itself guarantees. That a new epoch exceeds the last record's is not asserted, because
a peer's release supplies that record's position.

All 40 hashes were unchanged, and no assertion failed in seeds 5000 to 5799 (170,436 migrations). A cached 4 KiB write in `cache_benchmark`, in five
alternating runs on 32 cores at a load average of about 90:

| | ns, sorted | Median |
|---|---|---|
| Without | 212, 225, 251, 254, 254 | 251 |
| With | 216, 222, 254, 255, 256 | 254 |

## Similar code that stays separate

| Code | Reason |
|---|---|
| `QuorumResponse` and the repair's `ReplicaReplies` | They share the concurrent call and the quorum rule. A fence counts rejections as votes and follows new memberships; a repair does neither. |
| `TokenBucket` and `DeviceThrottle` | The emulated device is lock-free, and has one queue for two limits. |
| `RateEstimator`, `ThroughputMeter`, `CounterRate` | They divide by elapsed time, by busy time and by a report interval. |
| `Health` and `ReplicaSender::is_lagging` | One describes a storage shard, the other one log's backlog on it. |
