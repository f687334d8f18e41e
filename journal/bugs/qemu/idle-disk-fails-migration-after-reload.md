# After a reload, the migrations and backups of a domain with an idle disk failed

**Found by** model-run tests of 0.3.0.

**How it showed.** Under libvirt 9, any time after a reload, QEMU's final flush or the backup's first reads failed.

**Cause.** Without a reconnect delay, QEMU connects only because of a request, and fails that request. The daemon sent such
requests only for a stopped guest.

**Fix.** Once the disks are served, it also sends them for a running guest, to each image whose XML has no reconnect delay. A
migration does the same first. Images with a delay are left out, because the read would block QEMU's main loop until its next
attempt to connect.

**Cost.** The read blocks the main loop too if storage stalls at that moment. A backup that starts before the reconnection still
fails, and can be repeated.

**Tests.** `test_the_first_migration_completes`
