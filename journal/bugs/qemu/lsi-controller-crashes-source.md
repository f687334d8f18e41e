# A migration killed a domain with a disk on an lsilogic controller

**Found by** a model-run tester, on the real programs.

**How it showed.** With several requests in flight, the source's QEMU aborted in the final pass.

**Cause.** `lsi_pre_save` asserts that the controller has no request. Plain `virsh migrate` crashes too, but a drain starts
migrations by itself.

**Fix.** A disk on such a controller is a blocker.

**Cost.** The domain neither migrates nor restarts on another host until it uses `virtio-scsi`.

**Tests.** `DomainXmlTest.NamesWhatCannotMove`
