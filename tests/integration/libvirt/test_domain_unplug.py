"""`vm detach-disk` of a device that the guest does not release in time."""

import pytest

from harness.domain import DomainGuest, format_handoff_disk
from harness.timeouts import poll_condition, select_symptom_timeout
from harness.virsh_migration import start_virsh_cluster


@pytest.mark.known_bug("rejected_detach_unplugs_later", "the guest has lost the disk after a rejection")
def test_a_rejected_detachment_has_no_later_effect(request, make_cluster, make_libvirtd, tmp_path):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, hosts=["host-0"])
    cluster.run_json("disk", "create", "data", "--size", "64M")
    guest = DomainGuest.start_on_handoff_disks(cluster, tmp_path, format_handoff_disk("data", "vdc"),
                                               machine="pc")
    guest.run_virsh("host-0", "suspend", "linux")
    result = cluster.run_text("vm", "detach-disk", "linux", "data", exit_code=None)
    assert result.returncode in (0, 1, 3), result
    guest.run_virsh("host-0", "resume", "linux")
    if result.returncode == 1:
        assert not poll_condition(lambda: "vdc" not in guest.run_virsh("host-0", "domblklist", "linux"),
                                  select_symptom_timeout(request)), (
            f"the guest has lost the disk after a rejection: {result.stderr}")
    guest.wait_for_progress()
