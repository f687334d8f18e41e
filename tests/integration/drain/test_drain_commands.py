import json
import os
import signal


def get_vm_hosts(cluster):
    return {vm["name"]: vm["host"] for vm in cluster.run_json("vm", "list")["vms"]}


def test_drain_empties_hosts_under_verified_load(make_cluster):
    cluster = make_cluster().start("--hosts", 4, "--node-option", "host-1:label=rack=a",
                                   "--host-option", "max-dirty-age=1h")
    names = [f"vm-{index}" for index in range(6)]
    for index, name in enumerate(names):
        cluster.create_workload_vm(name, f"host-{index % 2}", initial_dirty="2M", flush_interval=0,
                                   requests_per_second=100)
    cluster.wait_for_requests(names[-1])
    arguments = "host drain --to host-3 host-0 --selector rack=a --pause-deadline 10s".split()

    plan = cluster.run_json(*arguments, "--dry-run")
    assert {move["vm"]: move["destination_host"] for move in plan["moves"]} == dict.fromkeys(names, "host-3")
    assert cluster.list_cordoned_hosts() == []

    result = cluster.run_text(*arguments, "--json")
    drain = json.loads(result.stdout)
    assert "host-1 is safe to reboot" in result.stderr and "\x1b" not in result.stderr
    assert (drain["migrations"]["completed"], drain["vms_left_behind"]) == (6, 0)
    assert 0 < drain["pause_ms"]["p50"] <= drain["pause_ms"]["p99"] <= drain["pause_ms"]["max"]
    assert drain["drain_seconds"] > drain["drain_floor_seconds"] == drain["base_refetch_bytes"] == 0
    assert drain["dirty_bytes_at_start"] >= 2 << 20
    assert get_vm_hosts(cluster) == dict.fromkeys(names, "host-3")
    assert cluster.run_json("host", "show", "host-0")["is_safe_to_reboot"]
    assert cluster.run_json("drain", "show", drain["id"]) == drain

    for name in names:
        cluster.wait_for_requests(name, request_count=5)
        cluster.run_json("vm", "stop", name)
    report = cluster.check_history()
    assert report["boot_count"] == 6 and report["checked_read_count"] > 0
    cluster.run_json("host", "uncordon", "host-0", "host-1")
    assert cluster.list_cordoned_hosts() == []


def test_a_drain_without_a_destination_fails_and_names_what_remains(cluster):
    cluster.create_workload_vm("web")
    for _ in range(2):
        cluster.run_json("host", "cordon", "host-1", "host-2")
    assert "host-1" in cluster.expect_error("vm", "migrate", "web", "--to", "host-1")
    assert "host-9" in cluster.expect_error("host", "drain", "host-0", "host-9")
    assert cluster.list_cordoned_hosts() == ["host-1", "host-2"]
    assert not cluster.run_json("host", "drain", "host-0", "--dry-run", exit_code=1)["is_feasible"]

    drain = cluster.run_json("host", "drain", "host-0", "--timeout", "500ms", exit_code=1)
    assert drain["vms_left_behind"] == 1 and "not safe to reboot: host-0" in drain["error"]["message"]
    assert [(blocker["host"], blocker["name"]) for blocker in drain["blockers"]] == [("host-0", "web")]
    assert "web" in cluster.run_text("drain", "show", drain["id"]).stdout
    assert get_vm_hosts(cluster) == {"web": "host-0"}


def test_waiting_for_a_completed_drain_fails_once_its_host_is_uncordoned(cluster):
    drain_id = cluster.run_json("host", "drain", "host-0")["id"]
    assert cluster.run_json("drain", "wait", drain_id)["hosts"][0]["is_safe_to_reboot"]
    cluster.run_json("host", "uncordon", "host-0")
    assert "not safe to reboot: host-0" in cluster.expect_error("drain", "wait", drain_id)


def test_an_interrupt_ends_the_wait_and_cancel_ends_the_drain(cluster):
    cluster.create_workload_vm("web", precopy_duration="10m")
    terminal, terminal_peer = os.openpty()
    with open(terminal, errors="replace") as screen:
        with cluster.start_process("host", "drain", "host-0", "--json", stderr=terminal_peer) as process:
            os.close(terminal_peer)
            assert any("\x1b[2A" in line and "0/1 VMs moved" in line for line in screen)
            process.send_signal(signal.SIGINT)
            message = json.loads(process.communicate()[0])["error"]["message"]
    assert process.returncode == 3

    [drain] = cluster.run_json("drain", "list")["drains"]
    assert drain["state"] == "running" and f"handoff drain cancel {drain['id']}" in message
    assert cluster.run_json("host", "drain", "host-0", "--no-wait")["id"] == drain["id"]
    assert cluster.run_json("drain", "cancel", drain["id"])["state"] == "cancelled"
    assert "cancelled" in cluster.expect_error("drain", "wait", drain["id"])
    assert get_vm_hosts(cluster) == {"web": "host-0"}
    cluster.run_json("drain", "delete", drain["id"])
    assert cluster.run_json("drain", "list") == {"drains": []}


def test_the_wait_continues_across_a_controller_crash(cluster):
    cluster.create_workload_vm("web", precopy_duration="2s")
    with cluster.start_process("host", "drain", "host-0", "--pause-deadline", "10s", "--json") as process:
        assert process.stderr.readline()
        cluster.kill_nodes("controller-0")
        cluster.start()
        assert json.loads(process.communicate()[0])["state"] == "completed"
    assert get_vm_hosts(cluster)["web"] != "host-0"


def test_placement_respects_the_memory_of_the_machine_by_default(make_cluster):
    cluster = make_cluster().start("--hosts", 2, "--node-option", "host-0:vm-memory=0")
    machine_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    assert 0 < cluster.run_json("host", "show", "host-1")["vm_memory_capacity_bytes"] < machine_bytes
    cluster.run_json("disk", "create", "root", "--size", "16M")
    cluster.run_json("vm", "create", "large", "--disk", "root", "--driver", "workload", "--host", "host-0",
                     "--memory", machine_bytes)
    plan = cluster.run_json("host", "drain", "host-0", "--dry-run", exit_code=1)
    assert "capacity" in plan["blockers"][0]["reason"]
