"""Stand-in guests and the checker on a real cluster."""

import json

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.polling import wait_until
from harness.programs import get_program_path, run_program

IMAGE_ID = 5


def test_history_is_valid_across_migrations_and_host_crash(cluster, scratch_directory):
    image_path = scratch_directory / "base.raw"
    export_path = scratch_directory / "root.raw"
    run_program(get_program_path("handoff-guest"), "generate-image", image_path, "--size", "8M",
                "--image-id", IMAGE_ID)
    cluster.run_json("image", "import", "base", image_path)
    cluster.run_json("disk", "create", "root", "--size", "32M", "--base", "base")
    cluster.run_json("disk", "create", "data", "--size", "16T")
    cluster.run_json("vm", "create", "vm", "--host", "host-0", "--disk", "root", "data", "--driver=workload",
                     "--workload=requests-per-second=500", "--workload=base-share=0.3",
                     "--workload=spread-working-set=true", "--workload=fua-share=0.1")
    for host in ("host-1", "host-0"):
        cluster.wait_for_requests("vm", 200)
        cluster.run_json("vm", "migrate", "vm", "--to", host, *LONG_HANDOFF_LIMITS)

    cluster.kill_nodes("host-0")
    wait_until(lambda: "state=running" in cluster.run_text("vm", "console", "vm", exit_code=None).stdout,
               "the VM has restarted on another host")
    cluster.wait_for_requests("vm", 1000)
    cluster.run_json("vm", "stop", "vm")
    cluster.run_json("disk", "export", "root", export_path)

    report = cluster.check_history("--fresh-disk", "root", IMAGE_ID, "--fresh-disk", "data", 0,
                                   "--audit", "root", export_path)
    assert report["boot_count"] >= 2
    assert report["checked_read_count"] > 400


def test_guest_process_ends_with_its_host(make_cluster):
    cluster = make_cluster().start("--hosts", 1)
    node_pids = cluster.list_pids()
    cluster.create_workload_vm("first")
    cluster.create_workload_vm("second")
    (guest_pid,) = cluster.list_pids() - node_pids
    cluster.kill_nodes("host-0")
    wait_until(lambda: guest_pid not in cluster.list_pids(), "handoff-guest has exited")


def test_history_limit_fails_check_but_not_guest(make_cluster):
    cluster = make_cluster().start("--hosts", 1, "--host-option", "history-limit=64K")
    cluster.create_workload_vm("vm", requests_per_second=5000)
    cluster.wait_for_requests("vm", 5000)
    result = run_program(get_program_path("handoff-checker"), "--json", cluster.history_directory,
                         exit_code=1)
    assert list(json.loads(result.stdout)["violation_counts"]) == ["incomplete_history"]
