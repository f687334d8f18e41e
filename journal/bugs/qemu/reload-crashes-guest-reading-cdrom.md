# A reload crashed a guest that was reading its SATA CD-ROM

**Found by** a model-run tester, on the real programs.

**How it showed.** Under libvirt 9, QEMU failed an assertion in `ide_restart_bh`.

**Cause.** A boot gave the drive `error_policy='stop'`. The read failed with the connection, and QEMU [cannot repeat
it](cdrom-read-crashes-destination.md).

**Fix.** Such a drive gets `report`, and a guest with a medium that has no reconnect delay is paused for a restart. A CD-ROM's
policy no longer decides whether a guest survives a crash of the daemon.

**Cost.** Before libvirt 9.2, that pause, and a read error in the guest during a crash of the daemon. A domain that 0.3.0 started
keeps `stop` until its next boot or migration.

**Tests.** `test_a_read_of_a_sata_medium_survives_a_reload`
