# An emulated guest with one vCPU missed a disk interrupt

**Found by** an independent stress test of migrations on a full pool, model-run.

**How it showed.** Twice in about 400 such migrations, one of a guest's two disks made no more progress, while the VM was `running`. Both times
the guest had one vCPU under QEMU 10 with `tcg`. In the case that was examined, QEMU had completed every request. The used ring had 21 entries that the
guest had not consumed, its `used_event` named the first of them, and no interrupt was pending. With `VIRTIO_RING_F_EVENT_IDX`, QEMU then never
sends another one.

**Cause.** A driver writes `used_event`, executes a barrier, and reads the used index. QEMU's main thread writes that index, executes a barrier, and
reads `used_event`. Linux's barrier is a locked instruction. If a machine has only one possible vCPU, QEMU 7.2 and 10.0 clear `CF_PARALLEL`
(`tcg-accel-ops-mttcg.c`), and translate such an instruction into a plain load and store (`do_nonatomic_op_i32`). Both sides can then read the old value.
QEMU 7.2 also omits `mfence` (`tcg_gen_mb`). No migration is needed.

A minimal guest that aims at that instant showed it on plain QEMU. In 100,000 requests it missed 2 to 18 interrupts with `-smp 1`, under both versions,
and none with `-smp 1,maxcpus=2,sockets=2`. That the two hangs had this cause is an inference from the identical state of the queue: they were
too rare for a rerun of the script to show a difference.

**Fix.** Such a guest boots with an empty second CPU socket, which `device_set_version` 2 records. The ACPI state of a machine has an entry
for each socket, so a running guest keeps the sockets of its boot. Guests with KVM or several vCPUs are unchanged.

**Cost.** The guest cannot migrate to a host of an earlier release, which placement takes into account. It can restart on the second build of 0.1.0. A guest that an earlier
release booted stays exposed until it is stopped and started.

**Failed attempts.** A Linux guest on plain QEMU missed no interrupt in about 6 million requests. Turning off `event_idx` was not tried, because the
flag that replaces it needs the same barrier.

**Tests.** `test_an_emulated_guest_with_one_vcpu_misses_no_interrupt`, which missed 2 to 176 interrupts in each of six runs without the fix,
`MachineSelectionTest.AGuestMovesOnlyToAHostThatKnowsItsDeviceSet` and `QemuCommandLineTest.DeviceSet2AndLaterEmulatedUniprocessorsHaveAnEmptyCpuSocket`.
