# A host must show that its bridges serve a guest

**Found by** independent model-run tests of version 0.2.0.

| Test | What it saw |
|---|---|
| `bridge_forward_delay.py` | No ping reply for 31 s, with a reported pause of 53 ms |
| `bridge_mtu_mismatch.py` | A completed migration onto a bridge that drops full-size packets |
| `tap_detached_from_bridge.py` | An unreachable guest that was `running` without a reason |
| `rollout_passes_host_without_bridge.py` | A patch that broke the helper reached 4 of 5 hosts |
| `dry_run_ignores_missing_bridge.py` | A feasible dry run for a drain that failed |

**Cause.** The only evidence about a guest's network was that the bridge helper returned a descriptor.

**Decision.** One function, `wire::check_bridge`, compares a bridge with what a guest needs. The host applies it to the guest's real tap devices
at the boot, in a migration and while the guest runs. The controller and the rollout apply it to the hosts' reports. The handoff gains one wait
before Converge and two reasons to abort before the destination decides. The handoff's model already lets a destination abort there, so it is unchanged.

The options below were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How to read the interfaces | Netlink, into a table that notifications refresh | `/sys/class/net` shows the namespace that mounted it, not the daemon's. A query in the pause can wait for the kernel's lock of the interfaces, which every new or deleted tap device takes. |
| How to find a guest's tap devices | `/proc/PID/fdinfo` of the descriptors in QEMU's `-netdev` options | Remembering the helper's result misses libvirt's devices and those of adopted guests. |
| Whether the helper works | Run it, when a bridge, the helper or its access list changes | Reading its capabilities and `bridge.conf` repeats its logic and misses wrappers. A periodic run fills the kernel's log. |
| Which MTU a guest needs | That of its boot | The source's current MTU would strand a guest that once visited a host with jumbo frames. QEMU does not know the guest's own setting. |
| A restart that finds only a smaller MTU | Boot, keep the old requirement, and report `disconnected` | A refusal would keep a whole site down after a planned change. Recording the new MTU would hide the fault. |
| The forward delay | Wait in Prepare, for up to 75 s | The admission's timeout is 30 s, just below the default delay, so every such migration would be refused. Setting the port's state needs `CAP_NET_ADMIN`, and overrides the operator's protection against loops. |
| A detached tap device | The state `disconnected`, and an alert | Adding it again needs `CAP_NET_ADMIN`. An automatic migration would move every guest of a host during a restart of its networking. |
| A guest with no recorded requirement, at its first boot or from 0.2.0 | Prefer hosts whose bridge has an uplink. Without that, an empty host that had lost its uplink received such guests, recorded that they need none, and showed them as `running`. | A refusal would rule out a bridge that has an uplink on only some hosts by design. |
| The bridge of an adopted guest's tap device | The one that the previous daemon saved | The current one. A tap device that had moved to another bridge was `running` after a graceful restart, and `disconnected` after its repair. |
| A named destination | The host decides | A report can be 1 s old, so the controller would refuse a command that follows a repair. |
| What a patched host must have | What it offered to any VM before its command | All bridges of the cluster would fail hosts that never had one. Its own earlier bridges would forbid removing an unused one. |

**Costs.** With the spanning tree protocol, each migration takes 30 s longer. A guest that booted with a larger MTU or an uplink needs a stop and a
start to move to a bridge without. The checks end at the host's uplink. The daemon now links libmnl.

**Tests.** `GuestNetworkTest` in the unit tests and in the fleet simulation, `BridgePlacementTest`, `BridgeGateTest`, and `tests/integration/test_qemu_network.py`.
