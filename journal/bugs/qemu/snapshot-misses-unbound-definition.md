# An external snapshot just after a migration or an edit did not reach the definition

**Found by** reading the code, during the fixes of the pin.

**How it showed.** After `virsh define` with another attachment's export names, as `virsh migrate --persistent` leaves them, a snapshot gave only the running guest its overlay. The next boot would have used the outdated disk.

**Cause.** libvirt updates the definition only where it has the running guest's source, and the host binds it up to 1 s later.

**Fix.** The lock driver refuses a snapshot while the definition has another export of a disk. Its request makes the host bind the definition at once, so a repetition succeeds.
The host also refuses a change between a guest's arrival and the creation of its definition.

**Cost.** A snapshot within 1 s of such a change may have to be repeated. A block copy is not refused, because it cannot be told from a hot plug; the binding starts with the copy, but the pivot does not wait for it.

**Tests.** `test_a_snapshot_is_refused_until_the_definition_would_get_its_overlay`
