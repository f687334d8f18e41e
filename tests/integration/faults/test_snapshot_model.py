"""The models of the independent promise check, on histories whose verdict is known."""

import random
import unittest.mock

import pytest

from promise_check.group_operators import RevertibleDisk, VmDisk
from promise_check.model import BASE_VERSION, ExportHistory, Request, find_exceeded_limits, find_violations
from promise_check.site_faults import get_daemon_key
from promise_check.snapshot_model import Snapshot, find_export_violations, find_snapshot_violations


def make_history(*writes, is_released=True, error=""):
    """A write is (start time, version of sector 0), and takes 1 s."""
    requests = [Request("write", 0, (version,), start, start + 1, error) for start, version in writes]
    return ExportHistory("host", "uri", 0, is_released, requests)


def judge_snapshot(histories_by_disk, versions, **options):
    """The command lasts from 10 s to 20 s. `versions` has sector 0 of each disk."""
    contents = {name: [(0, (version,))] for name, version in zip(histories_by_disk, versions)}
    snapshot = Snapshot("snapshot", 10, 20, contents=contents, **options)
    return [kind for kind, _ in find_snapshot_violations([snapshot], histories_by_disk)]


@pytest.mark.parametrize("versions, expected_kinds", [
    pytest.param((2, 2), [], id="start_of_the_command"),
    pytest.param((3, 2), [], id="between_two_writes"),
    pytest.param((3, 3), [], id="end_of_the_command"),
    pytest.param((1, 2), ["wrong_snapshot"], id="lacks_an_acknowledged_write"),
    pytest.param((4, 3), ["wrong_snapshot"], id="has_a_later_write"),
    pytest.param((2, 3), ["torn_snapshot"], id="two_instants"),
])
def test_a_snapshot_needs_one_instant_within_its_command(versions, expected_kinds):
    histories = {"first": [make_history((0, 1), (5, 2), (12, 3), (21, 4))],
                 "second": [make_history((5, 2), (15, 3))]}
    assert judge_snapshot(histories, versions) == expected_kinds


@pytest.mark.parametrize("last_request_time, may_be_delayed, expected_kinds", [
    pytest.param(8, False, [], id="crash_before_the_command"),
    pytest.param(12, False, ["wrong_snapshot"], id="crash_during_the_command"),
    pytest.param(12, True, [], id="crash_before_the_leader_has_the_command"),
    pytest.param(25, True, ["wrong_snapshot"], id="crash_after_the_command"),
])
def test_only_an_earlier_crash_excuses_a_missing_unflushed_write(last_request_time, may_be_delayed,
                                                                 expected_kinds):
    history = make_history((5, 1), (last_request_time, 2), is_released=False)
    kinds = judge_snapshot({"disk": [history]}, [BASE_VERSION], may_be_delayed=may_be_delayed)
    assert kinds == expected_kinds


@pytest.mark.parametrize("version, is_violation", [(BASE_VERSION, True), (1, False), (2, False), (3, False),
                                                   (4, True)])
def test_an_export_of_an_attached_disk_needs_only_the_flushed_writes(version, is_violation):
    history = make_history((0, 1), (5, 2), (15, 3), (21, 4))
    history.requests += [Request("flush", 0, (), 2, 3), Request("flush", 0, (), 8, 12)]
    export = Snapshot("export", 10, 20, contents={"disk": [(0, (version,))]})
    assert bool(find_export_violations(export, {"disk": [history]})) == is_violation


@pytest.mark.parametrize("version, expected_kinds", [(1, []), (2, []), (BASE_VERSION, ["wrong_read"])])
def test_an_owner_whose_writes_were_all_unanswered_may_have_applied_them(version, expected_kinds):
    reader = ExportHistory("host", "uri", 4, requests=[Request("read", 0, (version,), 5, 6)])
    histories = [make_history((0, 1)), make_history((2, 2), error="disconnected"), reader]
    histories[1].ownership_time, histories[1].has_host_fault = float("inf"), True
    assert [kind for kind, _ in find_violations(histories)] == expected_kinds


@pytest.mark.parametrize("write_iops, expected_kinds", [(10, []), (1, ["exceeded_limit"])])
def test_the_model_finds_an_exceeded_limit(write_iops, expected_kinds):
    history = make_history(*((index / 10, index) for index in range(100)))
    assert [kind for kind, _ in find_exceeded_limits([history], write_iops)] == expected_kinds


def judge_ownership(disk):
    disk.set_owner(unittest.mock.Mock(history=ExportHistory("host-0", "uri")))
    disk.judge_end_of_ownership("host-1")
    return disk.owner.history


def test_a_restart_of_the_daemon_excuses_a_disconnection_but_no_loss():
    recovery_times = {get_daemon_key("host-0"): float("inf")}
    history = judge_ownership(RevertibleDisk(unittest.mock.Mock(), "disk", random.Random(1), recovery_times))
    assert history.has_host_fault and history.is_released


@pytest.mark.parametrize("faulty_node, restart_count, is_released, is_dropped", [
    pytest.param("host-0", 0, True, False, id="migration_after_a_freeze"),
    pytest.param("host-0", 1, False, False, id="restart_after_a_crash"),
    pytest.param("host-2", 1, True, False, id="crash_of_an_unobserved_destination"),
    pytest.param(get_daemon_key("host-0"), 1, True, True, id="restart_after_a_crash_of_the_daemon"),
])
def test_a_takeover_of_a_vm_is_judged_by_its_restart_count_and_not_by_a_time(faulty_node, restart_count,
                                                                             is_released, is_dropped):
    cluster = unittest.mock.Mock()
    cluster.wait_for_success.return_value = {"restart_count": restart_count}
    disk = VmDisk(cluster, "disk", random.Random(1), {faulty_node: float("inf")})
    disk.vm_name = "vm"
    history = judge_ownership(disk)
    assert (history.is_released, history.is_dropped) == (is_released, is_dropped)
