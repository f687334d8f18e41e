"""Snapshots, limits, daemon restarts and zones under drains and random faults.

docs/internals/verification.md describes the runs, which need root and HANDOFF_PROMISE_SECONDS.
"""

import math
import multiprocessing
import os
import random
import signal
import time

import pytest

from harness.polling import wait_until
from harness.qemu import OBSERVED_QEMU, wait_for_state
from harness.seeds import get_seed
from promise_check.client import PROBE_SECTOR, generate_base_image
from promise_check.disasters import DisasterInjector
from promise_check.disk_operator import HOSTS
from promise_check.group_operators import LimitedDiskOperator, RevertibleDisk, StandaloneOperator, VmOperator
from promise_check.mistakes import MistakeInjector
from promise_check.model import find_violations
from promise_check.partitions import Partitioner, enter_network_namespace
from promise_check.site_faults import ZONE_COUNT, DaemonRestarter, SiteFaultInjector
from promise_check.vm_watchers import DrainOperator, RunningCopyWatcher

DURATION_SECONDS = float(os.environ.get("HANDOFF_PROMISE_SECONDS", 0))
PROGRAM_DIRECTORY = "test-bin" if "HANDOFF_REMOVED_GUARD" in os.environ else "bin"

pytestmark = pytest.mark.skipif(not DURATION_SECONDS, reason="HANDOFF_PROMISE_SECONDS is not set")


@pytest.fixture
def network_namespace():
    """It must precede make_cluster."""
    with enter_network_namespace():
        yield


@pytest.fixture
def start_cluster(network_namespace, scratch_directory, make_cluster):
    """A function that returns a running cluster with the image "base", and its Partitioner."""
    def start(*arguments, program_directory=PROGRAM_DIRECTORY, **run_options):
        cluster = make_cluster()
        partitioner = Partitioner(cluster, program_directory, scratch_directory)
        cluster.start("--hosts", len(HOSTS), "--host-option", f"qemu-program={OBSERVED_QEMU}",
                      "--host-option", "qemu-accelerator=tcg", *arguments, **run_options)
        cluster.import_image("base", generate_base_image())
        return cluster, partitioner

    return start


def list_cluster_arguments(generator, has_zones):
    if has_zones:
        arguments = ["--zones", ZONE_COUNT, "--etcd", 3, "--controllers", 3,
                     "--storage", generator.choice([3, 6])]
    else:
        arguments = ["--controllers", generator.choice([1, 2]), "--storage", generator.choice([3, 4, 5])]
    for host in HOSTS:
        arguments += ["--node-option", f"{host}:cache-size={generator.choice(['4M', '64M'])}",
                      "--node-option", f"{host}:max-dirty-age={generator.choice(['20ms', '30s', '30s'])}"]
    return arguments


def delete_all_data(cluster):
    """A log that outlasts every disk, snapshot and image has leaked."""
    for disk in cluster.run_json("disk", "list")["disks"]:
        cluster.wait_for_success("disk", "detach", disk["name"])
        cluster.wait_for_success("disk", "delete", disk["name"])
    cluster.wait_for_success("image", "delete", "base")
    wait_until(lambda: cluster.sum_storage_field("replica_count") == 3, "only the catalog has replicas")


@pytest.mark.timeout(1800 + 3 * DURATION_SECONDS)
@pytest.mark.parametrize("has_zones", [True, False], ids=["zones", "disasters"])
def test_snapshots_keep_their_promises_under_drains_and_faults(start_cluster, has_zones):
    generator = random.Random(f"{get_seed()} {has_zones}")
    cluster, partitioner = start_cluster(*list_cluster_arguments(generator, has_zones))

    def make_generator():
        return random.Random(generator.random())

    with multiprocessing.Manager() as manager:
        recovery_times, faults_ended = manager.dict(), manager.Event()
        faults = SiteFaultInjector(cluster, generator, recovery_times, partitioner, has_zones)
        injector = (MistakeInjector(faults, make_generator(), has_long_down_timeout=False) if has_zones
                    else DisasterInjector(faults, make_generator(), "physical"))
        faults.after_round = injector.inject_next
        operators = [StandaloneOperator(cluster, "bursts", make_generator(), recovery_times, has_bursts=True),
                     LimitedDiskOperator(cluster, "limited", make_generator(), recovery_times),
                     VmOperator(cluster, "vm-0", make_generator(), recovery_times),
                     VmOperator(cluster, "vm-1", make_generator(), recovery_times),
                     DrainOperator(cluster, make_generator()), RunningCopyWatcher(cluster),
                     DaemonRestarter(cluster, make_generator(), recovery_times)]
        with multiprocessing.Pool(len(operators)) as pool:
            results = [pool.apply_async(operator.run_until, [faults_ended]) for operator in operators]
            faults.run_until(time.monotonic() + DURATION_SECONDS)
            faults.wait_for_repairs()
            faults_ended.set()
            violations, counts = zip(*(result.get(timeout=900) for result in results))

    totals = sum(counts, faults.counts)
    print(f"seed={get_seed()}:", *(f"{kind}={count}" for kind, count in sorted(totals.items())))
    assert not any(violations), "\n".join(map(str, sum(violations, [])[:20]))
    assert totals["judged_snapshot"] > 0
    faults.get_running_nodes()
    cluster.wait_until_replicas_match()
    delete_all_data(cluster)


@pytest.mark.parametrize("guard, expected_kind", [("seal_flush", "wrong_snapshot"),
                                                  ("changed_zero_extents", "changed_snapshot")])
def test_the_snapshot_check_fails_without_a_guard(start_cluster, request, guard, expected_kind):
    cluster, _ = start_cluster(program_directory="test-bin", environment={"HANDOFF_REMOVED_GUARD": guard})
    # Without seal_flush, an assertion of the host finds some of the remaining dirty blocks.
    cluster.expected_crash_signals.add(signal.SIGABRT)
    operator = StandaloneOperator(cluster, "disk", random.Random(get_seed()), {}, has_bursts=True)
    [disk] = operator.disks
    request.addfinalizer(disk.stop_clients)

    def has_violation_after_snapshots():
        disk.attach_disk("host-0")
        disk.update_owner()
        for _ in range(5):
            operator.snapshots.create_snapshot()
            operator.snapshots.export_changes()
        disk.stop_clients()
        disk.detach_disk()
        disk.update_owner()
        return expected_kind in dict(operator.find_violations())

    wait_until(has_violation_after_snapshots, f"the check reports {expected_kind}", timeout_seconds=600)


@pytest.mark.parametrize("guard, expected_kinds", [("", set()), ("lease_check", {"two_owners"})])
def test_the_check_finds_two_owners_only_without_a_guard(start_cluster, guard, expected_kinds):
    cluster, partitioner = start_cluster(program_directory="test-bin",
                                         environment={"HANDOFF_REMOVED_GUARD": guard})
    disk = RevertibleDisk(cluster, "disk", random.Random(get_seed()), {"host-0": math.inf})

    def attach_and_wait_for_probes(host):
        disk.attach_disk(host, "--takeover")
        disk.update_owner()
        wait_until(lambda: sum(request.sector == PROBE_SECTOR and not request.error
                               for request in disk.owner.history.requests) > 25, f"{host} serves the probes")

    attach_and_wait_for_probes("host-0")
    with partitioner.cut_off(["host-0"]):
        attach_and_wait_for_probes("host-1")
    disk.stop_clients()
    assert set(dict(find_violations(disk.list_complete_histories()))) == expected_kinds


@pytest.mark.parametrize("guard, expected_kinds", [("", set()), ("run_deadline", {"two_running_copies"})])
def test_the_check_finds_two_running_copies_only_without_a_guard(start_cluster, guard, expected_kinds):
    cluster, partitioner = start_cluster(program_directory="test-bin",
                                         environment={"HANDOFF_REMOVED_GUARD": guard})
    VmOperator(cluster, "vm", random.Random(get_seed()), {})
    watcher = RunningCopyWatcher(cluster)
    with partitioner.cut_off([cluster.run_json("vm", "show", "vm")["host"]]):
        wait_until(lambda: cluster.run_json("vm", "show", "vm")["restart_count"], "the VM has restarted")
        wait_for_state(cluster, "vm", "running")
        violations = [violation for _ in range(10) for violation in watcher.find_violations()]
    assert watcher.counts["sampled_qemu_pair"] > 0 and set(dict(violations)) == expected_kinds
