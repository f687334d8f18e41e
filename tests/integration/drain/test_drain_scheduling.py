"""The bandwidth limit, early writeback, the order of the VMs and the dry run's estimate."""

import contextlib
import json
import re
import subprocess
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.programs import get_program_path, run_program

MIB = 1 << 20
IDLE_SETTINGS = {"flush_interval": 0, "requests_per_second": 0}


def start_cluster(make_cluster, *options, host_count=3):
    return make_cluster().start("--hosts", host_count, "--host-option", "max-dirty-age=1h",
                                "--host-option", "cache-size=256M", *options)


def get_dirty_bytes(cluster, host):
    return cluster.get_host_stats(host)["dirty_bytes"]


def create_dirty_vms(cluster, host, vm_count, dirty_mib):
    for index in range(vm_count):
        cluster.create_workload_vm(f"{host}-dirty-{index}", host, initial_dirty=f"{dirty_mib}M",
                                   working_set=f"{dirty_mib}M", **IDLE_SETTINGS)
    wait_until(lambda: get_dirty_bytes(cluster, host) >= vm_count * dirty_mib * MIB, f"{host} is dirty")


def simulate_scenario(directory, text):
    path = directory / "scenario.toml"
    path.write_text(text)
    return json.loads(run_program(get_program_path("scenario_simulation", "test-bin"), path, "--json").stdout)


class SentByteCounter:
    """Counts the TCP bytes of a process as the kernel reports them."""

    def __init__(self, pid):
        self.descriptor_directory = Path(f"/proc/{pid}/fd")
        self.counts = {}

    def sample_total(self):
        # `ss -p` would read the descriptors of every process, which takes longer than a short channel lasts.
        targets = set()
        for path in self.descriptor_directory.iterdir():
            with contextlib.suppress(FileNotFoundError):
                targets.add(str(path.readlink()))
        output = subprocess.check_output(["ss", "-tineH"], text=True)
        for inode, count in re.findall(r" ino:(\d+).*\n.*?bytes_sent:(\d+)", output):
            if f"socket:[{inode}]" in targets:
                self.counts[inode] = int(count)
        return sum(self.counts.values())


def test_the_bandwidth_limit_covers_all_traffic_of_the_source(make_cluster):
    cluster = start_cluster(make_cluster)
    create_dirty_vms(cluster, "host-0", 8, 4)
    counter = SentByteCounter(cluster.get_daemon_pid("host-0"))
    initial_bytes = counter.sample_total()
    drain = cluster.run_json("host", "drain", "host-0", "--bandwidth", "16MiB/s", "--pause-deadline", "10s",
                             "--no-wait")
    while drain["state"] == "running":
        # What a memory channel sends after its last sample is not counted.
        for _ in range(20):
            counter.sample_total()
        drain = cluster.run_json("drain", "show", drain["id"])
    assert drain["state"] == "completed"
    # Each guest also has 1 MiB of RAM.
    assert 40 * MIB <= counter.sample_total() - initial_bytes <= 1.25 * 16 * MIB * drain["drain_seconds"]
    assert 2.5 <= drain["drain_floor_seconds"] < 2.6


def test_the_last_migration_gets_the_whole_bandwidth_limit(make_cluster):
    cluster = start_cluster(make_cluster)
    create_dirty_vms(cluster, "host-0", 1, 16)
    for index in range(7):
        cluster.create_workload_vm(f"idle-{index}", **IDLE_SETTINGS)
    drain = cluster.run_json("host", "drain", "host-0", "--bandwidth", "8MiB/s", "--pause-deadline", "10s")
    # An eighth of the limit would take 16 s.
    assert 1.8 < drain["drain_seconds"] < 10


@pytest.mark.default_thresholds
@pytest.mark.parametrize("large_host", ["0", "6"], ids=["same_host", "other_host"])
def test_the_writeback_of_a_large_vm_precedes_a_flush_storm(tmp_path, large_host):
    result = simulate_scenario(tmp_path, f"""
        run = {{ warmup = "2s", cooldown = "100ms" }}
        move = [{{ drain = "0-6" }}]
        [fleet]
        hosts = 10
        host = {{ max_dirty_age = "1h" }}
        storage = {{ device_bandwidth = "20MiB/s" }}
        [[vm]]
        name = "large"
        hosts = "{large_host}"
        memory = "64MiB"
        initial_dirty = "8MiB"
        rate = 1
        flush_interval = "never"
        [[vm]]
        name = "small"
        count = 36
        hosts = "0-5"
        initial_dirty = "3MiB"
        rate = 1
        flush_interval = "never"
        """)
    large = next(entry for entry in result["migration_list"] if entry["vm"] == "large-0")
    # With an equal share of storage it would be the last VM.
    assert large["end_seconds"] < result["drain_seconds"] / 2


def test_a_migration_that_waits_for_a_slot_finishes_without_the_controller(make_cluster):
    cluster = start_cluster(make_cluster, "--host-option", "shards=1")
    cluster.create_workload_vm("large", initial_dirty="8M", working_set="8M", populated_memory="9M",
                               **IDLE_SETTINGS)
    cluster.create_workload_vm("small", initial_dirty="2M", **IDLE_SETTINGS)
    wait_until(lambda: get_dirty_bytes(cluster, "host-0") >= 10 * MIB, "host-0 is dirty")
    cluster.run_json("host", "drain", "host-0", "--bandwidth", "1500KiB/s", "--pause-deadline", "10s",
                     "--no-wait")
    wait_until(lambda: any(entry["vm"] == "small" and "writeback of other VMs" in entry["reason"]
                           for entry in cluster.run_json("migration", "list")["migrations"]), "small waits")
    cluster.kill_nodes("controller-0")
    log_path = cluster.directory / "logs/host-0.log"
    wait_until(lambda: log_path.read_text().count("outcome=completed") == 2, "both migrations have completed")


def test_a_rollout_writes_back_only_its_next_host(make_cluster, tmp_path):
    cluster = start_cluster(make_cluster)
    for host in "host-1", "host-2":
        create_dirty_vms(cluster, host, 2, 4)
    command = f"until [ -e {tmp_path}/continue ]; do sleep 0.05; done"
    with cluster.start_process("rollout", "--wave-size", "1", "--wait-for", "exit", "--soak", "0s", "--exec",
                               command, "--log-dir", tmp_path, "--pause-deadline", "10s") as process:
        try:
            wait_until(lambda: get_dirty_bytes(cluster, "host-1") == 0, "host-1 is clean")
            assert get_dirty_bytes(cluster, "host-2") >= 8 * MIB
        finally:
            (tmp_path / "continue").touch()
        process.communicate()
    assert process.returncode == 0
    assert len(cluster.run_json("migration", "list")["migrations"]) == 4


def test_a_rollout_moves_only_the_vms_of_its_first_host_twice(make_cluster, tmp_path):
    cluster = start_cluster(make_cluster, host_count=4)
    for index in range(8):
        cluster.create_workload_vm(f"vm-{index}", f"host-{index // 2}", **IDLE_SETTINGS)
    cluster.run_json("rollout", "--wave-size", 1, "--wait-for", "exit", "--soak", "0s", "--exec", "true",
                     "--log-dir", tmp_path, "--pause-deadline", "10s")
    moved_names = [migration["vm"] for migration in cluster.run_json("migration", "list")["migrations"]]
    assert [moved_names.count(f"vm-{index}") for index in range(8)] == [2, 2, 1, 1, 1, 1, 1, 1]


def test_a_busy_guest_has_a_warning_in_the_dry_run_and_no_time_left(make_cluster):
    cluster = start_cluster(make_cluster)
    cluster.create_workload_vm("busy", populated_memory="4M", memory_dirty_rate="16M", **IDLE_SETTINGS)
    cluster.create_workload_vm("calm", **IDLE_SETTINGS)
    arguments = ["host", "drain", "host-0", "--bandwidth", "4MiB/s"]
    plan = cluster.run_json(*arguments, "--dry-run")
    assert [warning.split()[1] for warning in plan["warnings"]] == ["busy"]
    drain_id = cluster.run_json(*arguments, "--no-wait")["id"]

    def find_throttled_drain():
        drain = cluster.run_json("drain", "show", drain_id)
        return drain if drain["throttle_percentage"] > 0 else None

    assert wait_until(find_throttled_drain, "the guest is throttled")["estimated_remaining_ms"] is None


def test_a_dry_run_leaves_most_dirty_data_and_estimates_its_writeback(make_cluster):
    cluster = start_cluster(make_cluster)
    create_dirty_vms(cluster, "host-0", 4, 16)
    plan = cluster.run_json("host", "drain", "host-0", "--dry-run", "--bandwidth", "8MiB/s")
    remaining_bytes = get_dirty_bytes(cluster, "host-0")
    assert 32 * MIB < remaining_bytes < plan["dirty_bytes"]
    assert plan["estimated_duration_ms"] / 1000 >= 0.9 * remaining_bytes / (8 * MIB)


@pytest.mark.default_thresholds
def test_a_dry_run_uses_the_memory_rate_of_a_drain_that_was_slower_than_its_link(tmp_path):
    result = simulate_scenario(tmp_path, """
        run = { warmup = "2s", cooldown = "100ms" }
        fleet = { hosts = 3 }
        move = [{ drain = "0", dry_run = true }, { drain = "1", dry_run = true }]
        vm = [{ name = "slow", hosts = "0", memory = "512MiB", precopy_duration = "4s" },
              { name = "other", hosts = "1", memory = "512MiB" }]
        """)
    first, second = result["waves"]
    expected_seconds = first["drain_seconds"] * second["vm_count"]
    assert second["estimated_seconds"] == pytest.approx(expected_seconds, rel=0.2)
