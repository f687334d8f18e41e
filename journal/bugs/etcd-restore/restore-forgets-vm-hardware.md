# A stopped VM forgot its hardware in a restore

**Found by** an independent test of restores, model-run.

**How it showed.** A VM that had first booted with Westmere after the backup booted with qemu64 after the restore.

**Cause.** The label of its ownership log was written before the first boot selected the hardware, and never again.

**Fix.** After a start and after a stop, the controller replaces a label that lacks the hardware. A start of a VM whose record has none reads
the label first. A field of the ownership record was rejected, because every older host would have erased it.

**Cost.** One new request, and one probe at each start and stop of a QEMU VM. Older VMs get the label at their next start or stop.

**Tests.** `test_a_backup_from_before_the_first_boot_keeps_the_machine` in `test_qemu_machines.py`.
