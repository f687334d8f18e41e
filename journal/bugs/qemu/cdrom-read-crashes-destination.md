# A migration during a read of a CD-ROM crashed the destination's QEMU

**Found by** a model-run tester, on the real programs.

**How it showed.** A slow read of a SATA or IDE medium was failed at the stop, and the destination failed an assertion in
`ide_restart_bh`.

**Cause.** QEMU cannot repeat an ATAPI read after a migration.

**Fix.** The host never fails a request of a CD-ROM, neither at the stop nor in an abort. The other disks still save their queues.

**Wrong guess.** We first kept failing the read, and aborted the migration. The source then crashed at the same assertion, because
a SATA drive cannot repeat a read at all.

**Cost.** If storage stalls during such a read, the guest stays paused until it answers.

**Tests.** `test_a_read_of_a_sata_medium_survives_a_migration`
