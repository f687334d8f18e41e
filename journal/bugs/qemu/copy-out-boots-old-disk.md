# The pivot of a block copy to a network image did not wait for the pin

**Found by** reading; the journal of 0.3.0 listed it as a cost.

**How it showed.** With all storage servers frozen, `virsh blockcopy --pivot` to an NBD server succeeded from the host's cache, and the guest flushed to the copy. The host and the servers were then killed.
The VM restarted on another host, where 64 of 64 blocks had the older version.

**Cause.** libvirt names no network image to the lock driver, which took the request for a resume. QEMU's job event set the pin, but nothing waited for its commit.

**Fix.** The driver also asks the host when it gets no path. In the same run, libvirt now fails the copy.

**Cost.** The hot plug of a network image needs the daemon and storage too.

**Tests.** `test_a_copy_to_a_network_image_waits_for_the_pin`
