# Guests run with ioeventfd, and a trace point reports their stop

**Problem.** Version 0.2.0 turned `ioeventfd` off for every guest, so that QEMU sends `STOP` [before it waits for the guest's queue](../bugs/migration/throttled-writes-extend-pause.md).
A vCPU then leaves KVM and submits each request under QEMU's global lock, for the whole life of the guest.

In QEMU's source, `do_vm_stop` pauses the vCPUs, calls `vm_state_notify`, sends `STOP`, and drains all disks. With `ioeventfd`, `vm_state_notify` already calls
`virtio_blk_stop_ioeventfd`, whose `blk_drain` waits for the whole queue. The host must know of the stop to fail that queue, because a failed request stops a running guest.

| Signal | Result |
|---|---|
| Turn `ioeventfd` off only for a migration | A property cannot be set once its device is realized. |
| An out-of-band QMP command | None reports the run state. |
| A silent monitor | A busy or descheduled QEMU is silent too, and a wrong guess [stops the guest](../bugs/migration/abort-stops-guest-again.md). |
| The host sends `stop` itself | It would have to replace QEMU's decision, also under `virsh migrate`. |
| A device that stops before the disks | The guest would see it. |
| **The trace point at the start of `vm_state_notify`** | Exact, with stock QEMU 7.2 and 10. It needs the trace backend `log`, which Debian's builds have. |

Only the last was built. The host reads the end of the trace every millisecond during a RAM copy. A guest that does not migrate costs it nothing.
The first design wrote the trace into the VM's directory, where a frozen file system would have blocked the stop itself. It is now a memfd, which a restarted daemon finds
in QEMU's arguments. libvirt passes no descriptor, so its guests use their existing trace file.

## Cost

`benchmarks/qemu/compare_pause.py --rounds 12 --variants`, emulated, 1 vCPU and 1 disk, alternating at a load average of 27 to 36 on 32 cores. Cells are p50 / maximum in ms, from `STOP` to `RESUME`.

| QEMU | `ioeventfd=off` | `ioeventfd` and the trace |
|---|---|---|
| 7.2 | 10.6 / 19.7, 10.4 / 22.1 | 11.2 / 21.2, 12.0 / 32.5 |
| 10.0 | 10.8 / 16.4, 12.4 / 16.8 | 10.7 / 15.7, 12.9 / 18.7 |

These events exclude the removal and the setup of each queue's eventfd. The hosts' figure includes the setup: 26 to 87 ms in 12 migrations of a guest with 4 vCPUs and 4 disks, at a load average above 100.
With 16 vCPUs and 8 disks it was 159 to 214 ms in 6.
With 16 of each, [that setup cost about 120 ms](../bugs/migration/pause-grows-with-vcpus-and-disks.md).
**Wrong guess:** that the admission needed no term for it, because it refused such a guest in 12 of 12 attempts. On an idle machine QEMU starts sooner, so the guest was admitted and
paused for 287 to 366 ms. The estimate now has 470 µs for each queue.

**The gain is not measured**, because no guest boots under KVM on our machines.

The trace grows by about 100 bytes for each stop and resume, or 4 MiB an hour while a guest retries writes to a full pool.
