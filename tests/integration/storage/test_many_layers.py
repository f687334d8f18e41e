"""The CPU time that a VM with many snapshots costs in a restart of its daemon and in a migration."""

import time

import pytest

from harness.cpu_time import measure_cpu_seconds, read_cpu_seconds
from harness.polling import wait_until

pytestmark = pytest.mark.default_thresholds

LAYER_COUNT = 120
# The CPU time with LAYER_COUNT layers, as a multiple of that with one layer.
MAX_CPU_FACTOR = 2


@pytest.fixture
def cluster(make_cluster):
    """It has the snapshots origin-0 and so on. A slow daemon is neither restarted nor taken over."""
    cluster = make_cluster().start("--storage-option=busy-poll=0s", "--host-option=busy-poll=0s",
                                   "--host-option=shards=1", "--host-option=hang-timeout=0s",
                                   "--controller-option=node-timeout=2m")
    cluster.run_json("disk", "create", "origin", "--size", "256G")
    for index in range(LAYER_COUNT):
        cluster.run_json("snapshot", "create", f"origin-{index}", "--disk", "origin")
    return cluster


def create_vm(cluster, name, host, layer_count):
    disks = [f"{name}-{index}" for index in range(8)]
    for disk in disks:
        cluster.run_json("disk", "create", disk, "--snapshot", f"origin-{layer_count - 1}")
    cluster.run_json("vm", "create", name, "--host", host, "--disk", *disks, "--driver", "workload",
                     "--workload", "requests-per-second=0", "--workload", "populated-memory-bytes=1G")


@pytest.mark.known_bug("daemon_crash_kills_vms_with_snapshots", "the layers delay the next daemon",
                       is_intermittent=True)
def test_layers_do_not_delay_the_first_report_after_a_crash_of_the_daemon(cluster):
    def measure_restart(host, layer_count):
        for index in range(10):
            create_vm(cluster, f"{host}-vm-{index}", host, layer_count)
        cluster.crash_daemon(host)
        return read_cpu_seconds(cluster.get_daemon_pid(host))

    few_seconds, many_seconds = measure_restart("host-0", 1), measure_restart("host-1", LAYER_COUNT)
    print(f"{few_seconds=:.3f} {many_seconds=:.3f}")
    assert many_seconds < MAX_CPU_FACTOR * few_seconds, "the layers delay the next daemon"


@pytest.mark.known_bug("drain_of_vms_with_snapshots_never_ends", "the layers occupy the destination",
                       is_intermittent=True)
def test_layers_cost_the_destination_no_cpu_time_during_the_copy_of_memory(cluster):
    def count_sent_bytes(migration_id):
        return (cluster.run_json("migration", "show", migration_id)["memory"] or {}).get("sent_bytes", 0)

    def measure_copy(name, layer_count):
        create_vm(cluster, name, "host-0", layer_count)
        migration_id = cluster.run_json("vm", "migrate", name, "--no-wait", "--bandwidth", "1M",
                                        "--pause-deadline", "60s")["id"]
        wait_until(lambda: count_sent_bytes(migration_id) > 0, "the copy has begun")
        pid = cluster.get_daemon_pid("host-1")
        samples = [measure_cpu_seconds(pid, time.sleep, 0.5) for _ in range(5)]
        cluster.run_json("migration", "cancel", migration_id)
        return samples

    few_seconds, many_seconds = min(measure_copy("few", 1)), max(measure_copy("many", LAYER_COUNT))
    print(f"{few_seconds=:.3f} {many_seconds=:.3f}")
    assert many_seconds < MAX_CPU_FACTOR * few_seconds, "the layers occupy the destination"
