# A change to a domain in a migration's last second was lost

**Found by** reading; the manual of 0.3.0 listed it as a limit.

**How it showed.** `virsh desc --config` just before the end of the RAM copy succeeded, the migration completed, and the destination's definition lacked the change.

**Cause.** Only the refresh, which runs once a second, compared the domain with the one that the destination had.

**Fix.** The source also compares them after the guest has stopped, while the final flush runs, and aborts if they differ.
A change that libvirt accepts on the source after that comparison still stays there. No fix closes that interval: `virsh define` takes no job and calls no hook or lock driver,
and libvirt cannot undefine a domain on the condition that it is unchanged. A `virsh define` on the source after the migration succeeds as well.

**Cost.** Three reads of the domain's XML in each pause. A source whose `libvirtd` stops answering during the copy now aborts at the pause deadline.

**Tests.** `test_a_change_just_before_the_stop_aborts_the_migration`
