# OpenStack without a patch

## Problem

A cloud runs its VMs through a manager, and cannot use storage for which that has no driver. Nova's table of volume types is fixed, and none gives NBD on a
Unix socket. A prototype of 68 lines had booted and migrated an instance, but it replaced three internals at import, called the command line, and let
`handoff` restart a guest that Nova showed as off.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where a disk is attached | Nova's `connect_volume`; the compute driver | The compute driver. Nova connects a migration's destination too, and disconnects it in a rollback, so that call says nothing about ownership. |
| The start | Replace `Guest.launch` by `StartVm`; adopt between the definition and libvirt's own start | The second, through the callback of `_create_guest`. Nova's paused start and its soft reboot then need no code. |
| Nova's `TypeError` on a parsed Unix host | Replace its XML class; let `DetachVmDisk` unplug; drop the host from the parsed element | The third. libvirt finds a disk by its target, and Nova keeps its retries and its events. |
| The VM's record in a hard reboot | Keep it; delete and adopt | Delete it in every `destroy`, with the expected host. Nova calls that method for reboots, shelving, rollbacks and evacuated hosts, with the same arguments. A hard reboot therefore loses the VM's history. |
| An instance with a local disk | Allow it, as a blocker; refuse | Refuse at boot, attach and resize. A user's attachment would otherwise block the next drain of that host. |
| A Glance image | Cinder's image-volume cache; a base image | A base image, whose cached blocks all clones on a host share. It needs no internal tenant. |
| gRPC under eventlet | One channel; a channel for each call in a native thread | The second, at the cost of a TLS handshake. A channel's locks are eventlet's after its patching, and those work only within one thread. A client stream starts a thread of its own, so images go through `handoff image import`. |

Only the chosen options were built. The others were rejected from the source of Nova 26.2.2, Cinder 21.3.1 and the prototype's results.

## The test environment

The packages overlay `/usr` in private namespaces. Each host has its own network and PID namespaces, so a crash is one `SIGKILL`, and a partition removes
its port from the bridge. Unpacking took 43 s. With the databases on tmpfs and created concurrently, the cloud starts in 27 s at a load average of 30, so no schema is cached.

| Wrong guess or surprise | Fact |
|---|---|
| `nova-compute` could share the control plane's config. | With any `[api_database] connection`, even an empty one, it tries the database for 60 s and then fails or continues. |
| Neutron 21.0.0 lacked a service plug-in, because listing ports failed on `port_forwardings`. | That attribute appears with the first query of any other kind. |
| A service is ready when its process runs or its record exists. | A call is lost until the service has declared its queue. The harness waits for the queue's consumer. |
| The latest migration record belongs to the request that has just returned. | The conductor creates it later, so a test saw the previous one's outcome. |
| An aborted migration is `cancelled`. | Nova reports `failed` if libvirt's job has ended before its next poll. |
| The expected host makes every rollback safe. | It protects only a guest on the source. Nova takes a domain that still exists there for a failure: when libvirt lost the last reply for a paused guest, the rollback unplugged and destroyed the committed copy. It takes an ended one for a success, and so recorded the wrong host after a crash of QEMU. The driver now selects Nova's next step from the handoff's outcome. Asking the controller every time would delay the switch of the guest's ports during an outage, so a running or an undefined source decides alone. |
| Nova's downtime steps are harmless, because `handoff-host` replaces the limit every 100 ms. | Nova sets 50 ms when it first sees the job. A small guest's first pass ended before the replacement, QEMU 7.2 began a second pass, and the guard of the single pass aborted the migration. The driver now omits Nova's steps. |
| Separate namespaces make concurrent clouds independent. | MariaDB names temporary tables in `/tmp` by PID, and two instances had the same one. |
| The check of the destination's bridges is harmless, because Nova waits for Neutron's agent. Three migrations passed. | The fourth found a bridge without its uplink, and was refused. `handoff` no longer checks the bridges of an externally managed VM. |
| Glance keeps its files under `state_path`. | Two stores default to `/var/lib/glance`, outside the private mounts. |
