import os
import re
import shutil
import signal
import socket
import stat
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.programs import Cli

BLOCK = b"\x5a" * 4096


def get_field(nodes, key):
    return {name: node[key] for name, node in nodes.items()}


def test_up_starts_every_node_and_down_leaves_no_process(make_cluster, tmp_path):
    directory = tmp_path / ("long " * 40) / "it's \"a\",b=c%é"
    cluster = make_cluster(directory).start("--hosts", 2, "--storage", 4)
    nodes = cluster.get_nodes()
    assert Counter(get_field(nodes, "role").values()) == {"etcd": 1, "controller": 1, "storage": 4, "host": 2}
    assert set(get_field(nodes, "state").values()) == {"up"}
    assert set(get_field(nodes, "pid").values()) <= cluster.list_pids()
    assert all(Path(node["data_dir"]).is_dir() for node in nodes.values())
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    connect_to_export(cluster.attach_new_disk("data")).pwrite(BLOCK, 0)
    cluster.create_workload_vm("web")

    assert cluster.stop()["killed_nodes"] == []
    assert not cluster.list_pids()
    assert {(node["state"], node["pid"]) for node in cluster.get_nodes().values()} == {("down", None)}
    assert f"cluster up --dir {cluster.directory}" in cluster.expect_error("vm", "list")
    cluster.stop()


def test_up_restarts_only_the_nodes_that_are_down_and_adds_nodes(cluster):
    before = cluster.get_nodes()
    cluster.signal_nodes(signal.SIGKILL, "host-1", "storage-0", "controller-0")
    cluster.start("--hosts", 4)
    after = cluster.get_nodes()
    assert after.pop("host-3")["state"] == "up"
    assert get_field(after, "address") == get_field(before, "address")
    assert set(get_field(after, "state").values()) == {"up"}
    restarted_names = {name for name in before if before[name]["pid"] != after[name]["pid"]}
    assert restarted_names == {"host-1", "storage-0", "controller-0"}


def test_up_waits_until_a_running_controller_has_reconnected_to_etcd(cluster):
    for _ in range(5):
        cluster.kill_nodes("etcd-0")
        # The controller's reconnection backoff reaches its maximum in this time.
        time.sleep(1.5)
        cluster.start()
    assert set(get_field(cluster.get_nodes(), "state").values()) == {"up"}


def test_flushed_data_survives_sigkill_of_every_process(cluster):
    export = connect_to_export(cluster.attach_new_disk("data"))
    export.pwrite(BLOCK, 8192)
    export.flush()
    cluster.signal_nodes(signal.SIGKILL, *cluster.get_nodes())
    cluster.start()
    attachment = cluster.run_json("disk", "attach", "data", "--host", "host-1")
    assert connect_to_export(attachment).pread(len(BLOCK), 8192) == BLOCK


def test_down_flushes_although_nodes_are_frozen(cluster):
    attachment = cluster.attach_new_disk("data")
    export = connect_to_export(attachment)
    export.pwrite(BLOCK, 0)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.get_nodes())
    wait_until(lambda: set(get_field(cluster.get_nodes(), "state").values()) == {"frozen"}, "all are frozen")
    assert cluster.stop()["killed_nodes"] == []
    assert not cluster.list_pids()
    cluster.start()
    assert connect_to_export(attachment).pread(len(BLOCK), 0) == BLOCK


def test_down_restarts_crashed_storage_so_that_hosts_can_flush(cluster):
    attachment = cluster.attach_new_disk("data")
    export = connect_to_export(attachment)
    export.pwrite(BLOCK, 0)
    cluster.kill_nodes("storage-0", "storage-1", "controller-0")
    assert cluster.stop()["killed_nodes"] == []
    assert not cluster.list_pids()
    cluster.start()
    assert connect_to_export(attachment).pread(len(BLOCK), 0) == BLOCK


def test_down_ends_processes_that_the_state_file_does_not_list(cluster):
    cluster.state_path.write_text(re.sub(r"pid: \d+", "", cluster.state_path.read_text()))
    assert cluster.list_pids()
    cluster.stop()
    assert not cluster.list_pids()


def test_status_reports_local_nodes_without_a_controller(cluster):
    cluster.kill_nodes("controller-0")
    status = Cli().run_json("cluster", "status", "--dir", cluster.directory)
    assert "controller" in status["controller_error"]
    wait_until(lambda: cluster.get_nodes()["controller-0"]["state"] == "down", "the controller is down")
    assert cluster.get_nodes()["host-0"]["state"] == "up"


def test_a_process_that_reuses_a_recorded_pid_gets_no_signal(cluster):
    cluster.stop()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        state = cluster.state_path.read_text()
        cluster.state_path.write_text(re.sub(r"pid: \d+", f"pid: {unrelated.pid}", state))
        assert set(get_field(cluster.get_nodes(), "state").values()) == {"down"}
        cluster.stop()
    assert unrelated.returncode == 0


def test_a_failed_start_reports_the_log_and_leaves_neither_processes_nor_options(make_cluster):
    cluster = make_cluster()
    message = cluster.expect_error("cluster", "up", "--dir", cluster.directory, "--host-option=cache-size=x")
    assert "host-0 did not start" in message and "--cache-size" in message
    assert not cluster.list_pids()
    cluster.start()


def test_an_occupied_port_is_reported_and_the_running_nodes_stay(cluster):
    address = cluster.get_nodes()["host-2"]["address"]
    cluster.kill_nodes("host-2", signal_number=signal.SIGTERM)
    expected_pids = cluster.list_pids()
    with socket.create_server(("127.0.0.1", int(address.split(":")[1]))):
        assert address in cluster.expect_error("cluster", "up", "--dir", cluster.directory)
    assert cluster.list_pids() == expected_pids


def create_cluster_without_a_start(make_cluster):
    """Returns the cluster, and its reserved ports in the order of their roles."""
    cluster = make_cluster()
    cluster.expect_error("cluster", "up", "--dir", cluster.directory, "--node-option=etcd-0:log-level=x")
    return cluster, [int(port) for port in re.findall(r"_port: (\d+)", cluster.state_path.read_text())]


def test_a_new_cluster_starts_although_its_ports_are_occupied(make_cluster):
    cluster, ports = create_cluster_without_a_start(make_cluster)
    with ExitStack() as stack:
        for port in ports:
            stack.enter_context(socket.create_server(("127.0.0.1", port)))
        cluster.start()
        cluster.run_json("disk", "create", "data", "--size", "1M")


def test_a_new_cluster_starts_although_a_port_is_taken_during_the_start(make_cluster, tmp_path):
    cluster, ports = create_cluster_without_a_start(make_cluster)
    wrapper = tmp_path / "etcd"
    wrapper.write_text(f"""#!/bin/sh
        touch {tmp_path}/has-started
        until [ -e {tmp_path}/may-continue ]; do sleep 0.01; done
        exec {shutil.which("etcd")} "$@" """)
    wrapper.chmod(0o755)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start, environment={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
        wait_until((tmp_path / "has-started").exists, "etcd is starting")
        with socket.create_server(("127.0.0.1", ports[-1])):
            (tmp_path / "may-continue").touch()
            start.result()
    cluster.run_json("disk", "create", "data", "--size", "1M")


def test_daemon_options_are_stored_and_a_node_overrides_its_role(make_cluster):
    def get_cache_sizes():
        return [host["cache"]["capacity_bytes"] >> 20 for host in cluster.run_json("host", "list")["hosts"]]

    cluster = make_cluster().start("--no-tls", "--host-option", "cache-size=32M",
                                   "--node-option", "host-1:cache-size=64M")
    assert get_cache_sizes() == [32, 64]
    assert "tls" not in os.listdir(cluster.directory)
    cluster.stop()
    cluster.start("--node-option", "host-1:cache-size=")
    assert get_cache_sizes() == [32, 32]


def test_changes_that_a_cluster_cannot_take_are_refused(cluster):
    for arguments, expected_text in [(["--no-tls"], "TLS"), (["--etcd", 3], "etcd_count=1"),
                                     (["--host-option", "data-dir=x"], "data-dir"),
                                     (["--node-option", "host-9:shards=1"], "host-9")]:
        assert expected_text in cluster.expect_error("cluster", "up", "--dir", cluster.directory, *arguments)
    assert set(get_field(cluster.get_nodes(), "state").values()) == {"up"}


def test_unsuitable_directories_are_refused_and_left_unchanged(make_cluster, tmp_path):
    cluster = make_cluster(tmp_path)
    cluster.config_path.write_text("unrelated")
    assert "not a directory" in cluster.expect_error("cluster", "up", "--dir", cluster.config_path)
    assert "config.toml exists" in cluster.expect_error("cluster", "up", "--dir", tmp_path)
    assert "no local cluster" in cluster.expect_error("cluster", "down", "--dir", tmp_path)
    tmp_path.chmod(0o777)
    assert "another user" in cluster.expect_error("cluster", "up", "--dir", tmp_path)
    assert os.listdir(tmp_path) == ["config.toml"] and cluster.config_path.read_text() == "unrelated"


def test_concurrent_starts_share_no_port_and_start_each_node_once(make_cluster):
    clusters = [make_cluster(), make_cluster()]
    with ThreadPoolExecutor(max_workers=4) as executor:
        list(executor.map(lambda cluster: cluster.start(), clusters * 2))
    addresses = []
    for cluster in clusters:
        nodes = cluster.get_nodes()
        addresses += get_field(nodes, "address").values()
        assert Path(nodes["host-0"]["log_file"]).read_text().count("starting handoff-host") == 1
    assert len(set(addresses)) == len(addresses)


def test_commands_follow_the_leader_through_a_freeze_and_a_crash(make_cluster):
    cluster = make_cluster().start("--etcd", 3, "--controllers", 3)
    cluster.config_path.write_text(cluster.config_path.read_text().replace('"10s"', '"2m"'))
    cluster.signal_nodes(signal.SIGSTOP, cluster.find_leader("controller"))
    cluster.run_json("disk", "create", "first", "--size", "1M")
    cluster.kill_nodes(cluster.find_leader("controller"), cluster.find_leader("etcd"))
    cluster.run_json("disk", "create", "second", "--size", "1M")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")["disks"]] == ["first", "second"]


def test_grpc_resolves_host_names_with_system_resolver(make_cluster):
    environment = {"GRPC_VERBOSITY": "debug"}
    cluster = make_cluster().start(environment=environment)
    expected = "Using native dns resolver"
    assert expected in cluster.run_text("disk", "list", environment=environment).stderr
    assert expected in (cluster.directory / "logs" / "controller-0.log").read_text()


def test_http_proxy_variables_are_ignored(make_cluster):
    with socket.create_server(("127.0.0.1", 0)) as unresponsive_proxy:
        url = f"http://127.0.0.1:{unresponsive_proxy.getsockname()[1]}"
        environment = {"http_proxy": url, "https_proxy": url, "grpc_proxy": url, "no_proxy": ""}
        cluster = make_cluster().start(environment=environment)
        assert cluster.run_json("disk", "list", environment=environment) == {"disks": []}
