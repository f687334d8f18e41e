import json
import signal

import pytest

from harness.polling import wait_until
from harness.programs import Cli
from harness.scenarios import SCENARIO_DIRECTORY, write_small_scenario

DRAIN = "[[move]]\ndrain = '0'\npause_deadline = '1m'\n"
DISTANT_DRAIN = DRAIN + "at = '1h'\n"


def start_run(cli, scenario, output_directory, awaited_text):
    """Returns the process once its progress has shown awaited_text."""
    process = cli.start_process("--json", "bench", "run", scenario, "--dir", output_directory)
    assert any(awaited_text in line for line in process.stderr)
    return process


def assert_cluster_is_clean(cluster):
    status = cluster.run_json("cluster", "status")
    assert (status["vm_count"], status["disk_count"], status["image_count"]) == (0, 0, 0)
    assert not any(host["is_cordoned"] for host in cluster.run_json("host", "list")["hosts"])


def test_demo_drains_dirty_hosts_and_removes_its_files(scratch_directory):
    result = Cli().run_json("bench", "run", SCENARIO_DIRECTORY / "demo.toml",
                            environment={"TMPDIR": scratch_directory})

    assert (result["verdict"], result["violation_count"], result["vms_left_behind"]) == ("passed", 0, 0)
    assert result["fleet"] == {"hosts": 8, "storage_servers": 3, "vms": 64}
    assert result["pause_ms"]["count"] >= result["migrations"]["completed"] == 28
    assert 0 < result["pause_ms"]["p50"] <= result["pause_ms"]["p99"] <= result["pause_ms"]["max"]
    # The guests' writes add to the time for the dirty data.
    assert result["dirty_bytes_at_start"] / (80 << 20) < result["drain_floor_seconds"]
    assert result["drain_floor_seconds"] < result["drain_seconds"]
    assert result["checks"]["audited_bytes"] >= 256 << 20
    assert result["checks"]["audited_disk_count"] == 72
    assert max(sample["dirty_bytes"] for sample in result["time_series"]) > 200 << 20
    assert all(usage["peak_process_memory_bytes"] > 0 for usage in result["resources"].values())
    assert not list(scratch_directory.iterdir())


def test_rolling_patch_reboots_hosts_and_returns_vms(tmp_path, make_cluster):
    scenario = write_small_scenario(tmp_path, """
        [[move]]
        drain = "0-2"
        wave_size = 1
        reboot = true
        return = true
        pause_deadline = "1m"
        """)
    cluster = make_cluster()
    summary = Cli().run_text("bench", "run", scenario, "--seed", 7, "--dir", cluster.directory).stdout

    assert "seed 7" in summary and "passed: 0 violations" in summary
    result = json.loads((cluster.directory / "result.json").read_text())
    assert [wave["hosts"] for wave in result["waves"]] == [["host-0"], ["host-1"], ["host-2"]]
    # A later drain may already have brought a VM back.
    moves = result["migration_list"]
    first_hosts = {move["vm"]: move["source_host"] for move in reversed(moves)}
    assert len(first_hosts) == 6 and first_hosts["web-0"] == "host-0"
    assert {move["vm"]: move["destination_host"] for move in moves} == first_hosts
    assert any(not move["drain_id"] for move in moves)
    host_logs = [path.read_text() for path in cluster.directory.glob("logs/host-*.log")]
    assert [log.count("starting handoff-host") for log in host_logs] == [2, 2, 2]
    assert not cluster.list_pids()


def test_single_migrations_cancellation_and_late_boot(tmp_path):
    scenario = write_small_scenario(tmp_path, """
        [[vm]]
        name = "large"
        hosts = "2"
        precopy_duration = "1h"
        [[vm]]
        name = "late"
        boot_at = "100ms"
        [[move]]
        migrate = ["web-0", "late"]
        to = "1"
        pause_deadline = "1m"
        [[move]]
        drain = "2"
        cancel_after = "2s"
        """)
    result = Cli().run_json("bench", "run", scenario)

    outcomes = {entry["vm"]: (entry["outcome"], entry["destination_host"])
                for entry in result["migration_list"]}
    assert outcomes["web-0"] == outcomes["late-0"] == ("completed", "host-1")
    assert result["waves"][0]["state"] == "cancelled"
    assert result["vms_left_behind"] >= 1
    assert result["violation_count"] == 0


def test_failed_expectation_exits_with_1(tmp_path):
    scenario = write_small_scenario(tmp_path, "[expect]\n'migrations.completed' = { min = 1 }")
    result = Cli().run_json("bench", "run", scenario, exit_code=1)

    assert result["errors"] == ["expectation failed: migrations.completed=0 is below min=1"]
    assert result["violation_count"] == 0
    assert result["pause_ms"]["p99"] is None and result["drain_seconds"] is None


def test_refuses_invalid_scenario_and_used_directory(tmp_path):
    scenario = write_small_scenario(tmp_path, "read_shar = 1")
    assert f"{scenario}:14:" in Cli().expect_error("bench", "run", scenario)
    scenario = write_small_scenario(tmp_path, "")
    assert "not empty" in Cli().expect_error("bench", "run", scenario, "--dir", tmp_path)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_no_process(tmp_path, make_cluster, signal_number):
    cluster = make_cluster()
    process = start_run(Cli(), write_small_scenario(tmp_path, DISTANT_DRAIN), cluster.directory, "warming up")
    running_pids = cluster.list_pids()
    process.send_signal(signal_number)
    output = process.communicate()[0]

    assert running_pids
    wait_until(lambda: not cluster.list_pids(), "every process has exited")
    if signal_number == signal.SIGINT:
        assert process.returncode == 1
        assert json.loads(output)["violation_count"] is None


def test_interrupt_cleans_running_cluster(tmp_path, cluster):
    scenario = write_small_scenario(tmp_path, "precopy_duration = '1h'\n" + DRAIN)
    process = start_run(cluster, scenario, tmp_path / "run", "VMs remain")
    process.send_signal(signal.SIGINT)
    process.communicate()

    assert process.returncode == 1
    assert_cluster_is_clean(cluster)


def test_run_on_running_cluster_is_checked_only_with_every_history(tmp_path, cluster):
    scenario = write_small_scenario(tmp_path, DRAIN)
    output_directory = tmp_path / "run"
    unchecked = cluster.run_json("bench", "run", scenario, "--dir", output_directory)
    assert (unchecked["verdict"], unchecked["violation_count"]) == ("unchecked", None)
    assert unchecked["pause_ms"]["p99"] is None and unchecked["host_pause_ms"]["p99"] > 0

    second = cluster.run_json("bench", "run", scenario, "--history", cluster.history_directory)
    assert (second["verdict"], second["checks"]["audited_disk_count"]) == ("passed", 12)

    one_history_file = next(cluster.history_directory.iterdir())
    partial = cluster.run_json("bench", "check", output_directory, "--history", one_history_file, exit_code=1)
    assert partial["violation_counts"]["incomplete_history"] > 0

    checked = cluster.run_json("bench", "check", output_directory, "--history", cluster.history_directory)
    assert (checked["verdict"], checked["migrations"]["completed"]) == ("passed", 2)
    assert checked["pause_ms"]["p99"] > 0
    assert_cluster_is_clean(cluster)


def test_moves_repeat_and_vms_may_restart_during_external_faults(tmp_path, cluster):
    scenario = write_small_scenario(tmp_path, DRAIN + "to = '1'\ndelay = '1s'\n")
    scenario.write_text(scenario.read_text().replace("run = {", "run = { external_fault_duration = '15s',"))
    process = start_run(cluster, scenario, tmp_path / "run", "VMs remain")
    cluster.kill_nodes("host-2")
    cluster.start()
    process.communicate()

    result = cluster.run_json("bench", "check", tmp_path / "run", "--history", cluster.history_directory)
    assert result["verdict"] == "passed"
    assert result["vm_restart_count"] == 2 and len(result["waves"]) > 1


@pytest.mark.parametrize("signal_number, server_count, is_rebuilt",
                         [(signal.SIGKILL, 3, False), (signal.SIGSTOP, 4, False), (signal.SIGKILL, 4, True)])
def test_run_is_checked_with_lost_storage_server(tmp_path, make_cluster, signal_number, server_count,
                                                 is_rebuilt):
    cluster = make_cluster().start("--hosts", 3, "--storage", server_count)
    scenario = write_small_scenario(tmp_path, DRAIN + "at = '2s'\n")
    process = start_run(cluster, scenario, tmp_path / "run", "warming up")
    cluster.signal_nodes(signal_number, "storage-0")
    if is_rebuilt:
        cluster.run_json("storage", "decommission", "storage-0")
    process.communicate()

    result = cluster.run_json("bench", "check", tmp_path / "run", "--history", cluster.history_directory)
    assert (result["verdict"], result["checks"]["audited_disk_count"]) == ("passed", 12)
    assert result["checks"]["compared_log_count"] > 12
    assert is_rebuilt or any("storage server that was down" in note for note in result["notes"])


def test_clean_deletes_unchecked_run(tmp_path, cluster):
    cluster.run_json("bench", "run", write_small_scenario(tmp_path, ""), "--dir", tmp_path / "run")
    assert cluster.run_json("cluster", "status")["vm_count"] == 6
    cluster.run_json("bench", "clean", tmp_path / "run")
    assert_cluster_is_clean(cluster)


def test_refuses_faults_on_running_cluster(tmp_path, cluster):
    scenario = write_small_scenario(tmp_path, "[[fault]]\nkind = 'wipe'\ntarget = 'storage-0'")
    assert "omit --config" in cluster.expect_error("bench", "run", scenario, "--dir", tmp_path / "run")
