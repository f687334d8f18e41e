# A domain with a backing file outside handoff migrated, and read another host's file

**Found by** model-run tests of 0.3.0.

**How it showed.** `virsh blockcopy --shallow` moved only the top image into handoff. After a migration, the guest read the
destination's file of the base image's path.

**Cause.** `describe_disk` read only a device's top `<source>`.

**Fix.** It lists every image of a device, and blockers, error policies, bindings and the record's disks derive from that list. A
backing image outside handoff is a blocker.

**Wrong guess.** We expected the XML to suffice. The definition omits a backing image that libvirt has only detected, and libvirt
cannot read a header over NBD. After a stop and a start, QEMU opened the file by itself, and the blocker was gone, on libvirt 9
and 11. `HiddenImageCheck` therefore asks QEMU once for each chain whose end the XML leaves open, and a stopped domain keeps the
result. It does not see an external data file that only the header names.

**Cost.** Such a domain neither migrates nor restarts elsewhere until `virsh blockpull` has merged the chain. A domain that has
never run under handoff has no such blocker before its first boot.

**Tests.** `test_a_backing_file_keeps_a_domain_on_its_host_until_it_is_pulled`, `DomainXmlTest.ListsEveryImageOfADevice`,
`DomainXmlTest.ABackingImageOutsideHandoffIsABlocker`
