"""What drains and `cluster status` report about the domains that run on a host."""

import pytest

from harness.domain import DomainGuest, start_libvirt_cluster
from harness.polling import wait_until
from harness.programs import get_program_path, run_program
from harness.timeouts import poll_condition

DRAIN_PASSES = "the drain succeeds although a domain runs"


@pytest.fixture
def guest(make_cluster, make_libvirtd, tmp_path):
    """A running domain on a file, which is not adopted."""
    cluster = start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0").start()])
    return DomainGuest.start_on_file(cluster, tmp_path)


def assert_drain_fails_while_domain_runs(guest):
    """It repeats the drain, because the controller may still have the report of the previous daemon."""
    def is_drained():
        result = guest.cluster.run_text("host", "drain", "host-0", "--timeout", "5s", exit_code=None)
        return result.returncode == 0

    assert not (poll_condition(is_drained, 15, 1) and guest.list_process_hosts()), DRAIN_PASSES


@pytest.mark.known_bug("drain_misses_domain_with_stale_marker", DRAIN_PASSES)
def test_a_domain_whose_vm_was_deleted_while_its_host_was_down_blocks_a_drain(guest):
    def try_delete_vm():
        cluster.run_json("vm", "delete", "linux", exit_code=None)
        return not cluster.run_json("vm", "list")["vms"]

    cluster = guest.cluster
    guest.adopt()
    wait_until(lambda: guest.get_vm()["state"] == "running", "the VM runs")
    cluster.kill_nodes("host-0")
    poll_condition(try_delete_vm, 60, 1)
    cluster.start()
    assert_drain_fails_while_domain_runs(guest)


@pytest.mark.known_bug("drain_misses_domains_without_libvirtd", DRAIN_PASSES)
def test_a_host_that_has_never_reached_libvirtd_is_not_safe_to_reboot(guest):
    guest.cluster.libvirtds["host-0"].kill()
    run_program(get_program_path("handoff-host"), "reload", guest.cluster.get_nodes()["host-0"]["pid"])
    assert_drain_fails_while_domain_runs(guest)


@pytest.mark.known_bug("status_demands_reboot_of_new_domains", "a warning names the new domain")
def test_no_warning_names_a_domain_that_this_version_has_booted(make_cluster, make_libvirtd, tmp_path):
    def list_warnings():
        return [text for text in cluster.run_json("cluster", "status")["warnings"] if "linux" in text]

    cluster = start_libvirt_cluster(make_cluster(), [make_libvirtd("host-0").start()])
    DomainGuest.start_on_handoff_disks(cluster, tmp_path)
    warnings = poll_condition(list_warnings, 5)
    assert not warnings, f"a warning names the new domain: {warnings}"
