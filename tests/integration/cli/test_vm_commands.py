import os
import signal

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.polling import wait_until


def test_vm_lifecycle(cluster):
    vm = cluster.create_workload_vm("web", disk_count=2, working_set="2M", flush_interval="250ms",
                                    read_share=0.25, sizes="512:3,64K", queue_depth=4,
                                    spread_working_set="true")
    assert (vm["state"], vm["host"], vm["disks"]) == ("running", "host-0", ["web-0", "web-1"])
    expected_settings = {"working_set_bytes": 2 << 20, "flush_interval_ms": 250, "read_share": 0.25,
                         "sizes": [{"bytes": 512, "weight": 3}, {"bytes": 65536, "weight": 1}],
                         "queue_depth": 4, "spread_working_set": True}
    assert {key: vm["spec"]["workload"][key] for key in expected_settings} == expected_settings
    assert "web" in cluster.expect_error("disk", "detach", "web-0")

    assert cluster.run_json("vm", "stop", "web")["state"] == "stopped"
    assert "web" in cluster.expect_error("vm", "migrate", "web")
    assert cluster.run_json("vm", "start", "web", "--host", "host-2")["state"] == "running"
    assert cluster.read_workload_status("web")["host"] == "host-2"
    assert cluster.run_json("vm", "list", "--host", "host-0") == {"vms": []}
    _, row = cluster.run_text("vm", "list").stdout.splitlines()
    assert row.split()[:4] == ["web", "running", "host-2", "workload"]
    cluster.run_json("vm", "delete", "web")
    cluster.run_json("disk", "delete", "web-0")


def test_a_vm_that_cannot_start_is_not_created(cluster):
    cluster.run_json("disk", "create", "data", "--size", "1M")
    create = ["vm", "create", "web", "--driver", "workload", "--disk", "data"]
    assert "read_share" in cluster.expect_error(*create, "--workload", "read-share=2")
    assert "distinct" in cluster.expect_error(*create, "data")
    assert "host-9" in cluster.expect_error(*create, "--host", "host-9")
    assert cluster.run_json("vm", "list") == {"vms": []}
    assert cluster.run_json(*create)["state"] == "running"


def test_a_guest_keeps_running_through_migrations(cluster):
    cluster.create_workload_vm("web", disk_count=2, requests_per_second=300, flush_interval=0)
    boot_id = cluster.read_workload_status("web")["boot_id"]
    for arguments in [["--to", "host-1"], ["--to", "host-0"], []]:
        migration = cluster.run_json("vm", "migrate", "web", "--pause-deadline", "10s", *arguments)
        assert migration["outcome"] == "completed" and migration["pause_ms"] > 0
        cluster.wait_for_requests("web")
        status = cluster.read_workload_status("web")
        assert status["host"] == migration["destination_host"]
        assert (status["boot_id"], status["errors"]) == (boot_id, "0")
    cluster.run_json("vm", "stop", "web")
    assert cluster.check_history()["checked_read_count"] > 0

    assert cluster.run_json("migration", "show", migration["id"]) == migration
    assert "completed" in cluster.expect_error("migration", "cancel", migration["id"])
    cluster.run_json("migration", "delete", migration["id"])
    assert len(cluster.run_json("migration", "list", "--vm", "web")["migrations"]) == 2


def test_a_cancelled_migration_leaves_the_vm_on_its_source(cluster):
    cluster.create_workload_vm("web", precopy_duration="10m")
    migration_id = cluster.run_json("vm", "migrate", "web", "--no-wait")["id"]
    [active] = cluster.run_json("migration", "list", "--active")["migrations"]
    assert active["id"] == migration_id
    assert cluster.run_json("migration", "cancel", migration_id)["outcome"] == "cancelled"
    assert cluster.read_workload_status("web")["host"] == "host-0"
    cluster.wait_for_requests("web", request_count=3)


def test_vms_run_again_after_down_and_up(cluster):
    cluster.create_workload_vm("web", requests_per_second=300)
    cluster.wait_for_requests("web")
    cluster.stop()
    cluster.start()
    wait_until(lambda: "output" in cluster.run_json("vm", "console", "web", exit_code=None), "the VM runs")
    cluster.wait_for_requests("web")
    cluster.run_json("vm", "stop", "web")
    assert cluster.check_history()["boot_count"] == 2


def test_a_repeated_migrate_command_waits_for_the_same_migration(cluster):
    cluster.create_workload_vm("web")
    command = ["vm", "migrate", "web", *LONG_HANDOFF_LIMITS, "--hold-phase=converge", "--hold-duration=15s"]
    started = cluster.run_json(*command, "--to=host-1", "--no-wait")
    assert "is migrating" in cluster.expect_error(*command, "--to=host-2")
    assert "is migrating" in cluster.expect_error(*command, "--to=host-1", "--bandwidth=1MiB/s")
    repeated = cluster.run_json(*command, "--to=host-1")
    assert (repeated["id"], repeated["outcome"]) == (started["id"], "completed")


def test_history_explains_a_crash_a_storage_stall_and_a_drain(cluster):
    def get_history(*options):
        return cluster.run_json("vm", "history", "vm", *options)

    cluster.create_workload_vm("vm", flush_interval="20ms")
    guest_pid, = (pid for pid in cluster.list_pids() if os.readlink(f"/proc/{pid}/exe").endswith("guest"))
    os.kill(guest_pid, signal.SIGKILL)
    wait_until(lambda: cluster.run_json("vm", "show", "vm")["restart_count"] == 1, "the VM has restarted")
    cluster.wait_for_requests("vm")
    servers = ["storage-0", "storage-1", "storage-2"]
    cluster.signal_nodes(signal.SIGSTOP, *servers)
    wait_until(lambda: get_history()["longest_io_wait_ms"] > 2000, "the history has the pending request")
    cluster.signal_nodes(signal.SIGCONT, *servers)
    cluster.wait_for_requests("vm")
    host = cluster.run_json("vm", "show", "vm")["host"]
    drain = cluster.run_json("host", "drain", host, *LONG_HANDOFF_LIMITS)

    text = cluster.run_text("vm", "history", "vm", "--since", "1h").stdout
    assert "starting: crashed on host host-0" in text and "requests waited for storage" in text
    assert f"in drain {drain['id']}: completed" in text
    assert get_history("--until", "1h")["events"] == []
    assert [event["kind"] for event in get_history("--since", "0")["events"]].count("state") == 1
    cluster.expect_error("vm", "history", "vm", "--since", "1h", "--until", "2h", exit_code=2)
    cluster.expect_error("vm", "history", "vm", "--since", "yesterday", exit_code=2)
    assert "does not exist" in cluster.expect_error("vm", "history", "other")


def test_a_list_setting_of_a_workload_fills_its_own_field(cluster):
    cluster.run_json("disk", "create", "root", "--size=16MiB")
    vm = cluster.run_json("vm", "create", "web", "--disk=root", "--driver=workload", "--stopped",
                          "--workload=aging-passes=4K:8K")
    workload = vm["spec"]["workload"]
    assert (workload["aging_passes"], workload["sizes"]) == ([{"bytes": 4096, "stride_bytes": 8192}], [])
