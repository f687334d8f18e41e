# After a reload, a copy of a domain's XML started on its export

**Found by** model-run tests of 0.3.0.

**How it showed.** The copy overwrote flushed data of the original guest, which had made no request since the reload.

**Cause.** An exclusive export admitted any process while it had no connection.

**Fix.** Once the hypervisor's PID is known, the export admits only that process. It then closes the connection of any other,
whose requests have waited for the adoption. Refusing everybody until then would cost QEMU's own reconnection a second.

**Cost.** No other client can open a disk of a running adopted domain, even one that has no device. A copy that connects before
the adoption loses its disk instead of failing to start.

**Tests.** `test_a_copy_of_the_xml_does_not_start`, `HypervisorClientTest.AnExclusiveExportAdmitsOnlyItsHypervisor`
