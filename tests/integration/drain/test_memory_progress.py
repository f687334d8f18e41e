"""What the status, the metrics, the dry run and the report show about the RAM of a QEMU guest."""

import re

import pytest

from harness.polling import wait_until
from harness.qemu import QemuGuest, start_qemu_cluster

LIMIT_BYTES_PER_SECOND = 1 << 20


def read_controller_metrics(cluster):
    samples = re.findall(r"^handoff_controller_(\S+) (\S+)$", cluster.read_metrics("controller-0"), re.M)
    return {name: float(value) for name, value in samples}


@pytest.mark.parametrize("link_option", ["link-bandwidth=200MiB/s", "link-delay=1ms"])
def test_a_dry_run_and_a_drain_send_memory_over_an_emulated_link(make_cluster, link_option):
    cluster = start_qemu_cluster(make_cluster(), "--host-option", link_option, compression="auto")
    guest = QemuGuest(cluster)
    assert cluster.run_json("host", "drain", "host-0", "--dry-run")["is_feasible"]
    drain = cluster.run_json("host", "drain", "host-0", "--pause-deadline", "30s")
    assert drain["migrations"]["completed"] == 1 and drain["memory_sent_bytes"] > 16 << 20
    guest.assert_runs_only_on("host-1")


def test_a_limited_drain_shows_the_progress_of_its_memory_copy(make_cluster, tmp_path):
    cluster = start_qemu_cluster(make_cluster())
    guest = QemuGuest(cluster)
    arguments = ["host", "drain", "host-0", "--bandwidth", LIMIT_BYTES_PER_SECOND, "--pause-deadline", "10s"]
    plan = cluster.run_json(*arguments, "--dry-run")
    assert 16 << 20 < plan["memory_bytes"] <= 160 << 20
    assert plan["estimated_duration_ms"] / 1000 >= plan["memory_bytes"] / LIMIT_BYTES_PER_SECOND
    drain_id = cluster.run_json(*arguments, "--no-wait")["id"]

    def find_copying_migration():
        return next((migration for migration in cluster.run_json("migration", "list")["migrations"]
                     if (migration["memory"] or {}).get("sent_bytes", 0) > 2 * LIMIT_BYTES_PER_SECOND), None)

    migration = wait_until(find_copying_migration, "RAM has been sent")
    memory = migration["memory"]
    assert memory["remaining_bytes"] > 8 << 20
    assert 0 < memory["send_bytes_per_second"] < 1.5 * LIMIT_BYTES_PER_SECOND
    min_remaining_ms = 500 * memory["remaining_bytes"] / LIMIT_BYTES_PER_SECOND
    if memory["dirty_bytes_per_second"] < memory["send_bytes_per_second"] and migration["dirty_bytes"] == 0:
        assert migration["estimated_remaining_ms"] > min_remaining_ms
    drain = cluster.run_json("drain", "show", drain_id)
    assert drain["memory_sent_bytes"] >= memory["sent_bytes"]
    assert drain["estimated_remaining_ms"] > min_remaining_ms
    metrics = read_controller_metrics(cluster)
    assert metrics['migration_memory_sent_bytes{vm="linux"}'] >= memory["sent_bytes"]
    assert metrics['drain_remaining_seconds{host="host-0"}'] > min_remaining_ms / 1000

    assert cluster.run_json("drain", "cancel", drain_id)["memory_sent_bytes"] >= drain["memory_sent_bytes"]
    cluster.run_json("drain", "show", drain_id, "--report", tmp_path / "drain.html")
    assert "RAM traffic" in (tmp_path / "drain.html").read_text()
    guest.assert_runs_only_on("host-0")


def test_a_running_drain_exports_every_progress_series(cluster):
    cluster.create_workload_vm("vm", requests_per_second=1, read_share=1, populated_memory="64M",
                               memory_dirty_rate="64KiB/s")
    cluster.run_json("host", "drain", "host-0", "--bandwidth", LIMIT_BYTES_PER_SECOND, "--no-wait")
    expected_names = [
        *(f'drain_{name}{{host="host-0"}}' for name in [
            "remaining_vms", "memory_sent_bytes", "memory_remaining_bytes", "remaining_seconds"]),
        *(f'migration_{name}{{vm="vm"}}' for name in [
            "memory_sent_bytes", "memory_remaining_bytes", "memory_dirty_bytes_per_second",
            "remaining_seconds"])]

    def has_every_series():
        metrics = read_controller_metrics(cluster)
        is_unthrottled = all(metrics.get(f'migration_{name}{{vm="vm"}}') == 0 for name in [
            "throttle_ratio", "cpu_throttle_seconds", "write_throttle_seconds", "write_delay_seconds"])
        return is_unthrottled and all(metrics.get(name, 0) > 0 for name in expected_names)

    wait_until(has_every_series, "every progress series has a value")


def test_the_result_the_metrics_and_the_report_have_the_brownout(make_cluster, tmp_path):
    cluster = make_cluster().start("--hosts", 2)
    cluster.create_workload_vm("busy", populated_memory="2M", memory_dirty_rate="8M", requests_per_second=0)
    cluster.create_workload_vm("calm", requests_per_second=0)
    drain = cluster.run_json("host", "drain", "host-0", "--bandwidth", "4MiB/s", "--pause-deadline", "1s",
                             "--report", tmp_path / "drain.html")
    [brownout] = drain["brownouts"]
    assert brownout["vm"] == "busy" and brownout["cpu_throttle_percentage"] >= 50
    assert 0 < brownout["cpu_throttle_ms"] < 1000 * drain["drain_seconds"]
    assert drain["hosts"][0]["unavoidable_resent_bytes"] > 0
    assert "THROTTLED-VM" in cluster.run_text("drain", "show", drain["id"]).stdout
    assert "Brownouts, longest first" in (tmp_path / "drain.html").read_text()
    assert read_controller_metrics(cluster)["cpu_brownout_seconds_count"] >= 1
