"""The packaged alert rules fire for the faults that they describe."""

import signal

from harness.alerts import list_alerts
from harness.polling import wait_until
from harness.rollouts import GatedCommand, start_runner


def wait_for_alerts(cluster, *expected):
    wait_until(lambda: list_alerts(cluster) == list(expected), f"the alerts are {expected}")


def test_a_drain_suppresses_the_alert_for_its_own_host_only_and_a_vm_without_a_host_is_named(make_cluster):
    cluster = make_cluster().start("--hosts", 3, "--host-option", "max-vms=1",
                                   "--controller-option", "node-timeout=3s")
    cluster.create_workload_vm("web", host="host-1")
    cluster.create_workload_vm("mail", host="host-2")
    cluster.run_json("host", "drain", "host-0")
    wait_for_alerts(cluster)
    cluster.run_json("host", "cordon", "host-1")
    cluster.kill_nodes("host-0", "host-1")
    wait_until(lambda: sum(host["state"] == "down" for host in cluster.run_json("host", "list")["hosts"]) > 1,
               "both hosts are down")
    alerts = set(list_alerts(cluster)) - {"HandoffVmStateUnknown"}
    assert alerts == {"HandoffHostDown host-1", "HandoffVmDown web"}
    cluster.start()
    wait_for_alerts(cluster, "HandoffVmDown web")
    assert cluster.run_json("vm", "show", "web")["state"] == "starting"
    cluster.run_json("host", "uncordon", "host-1")
    wait_for_alerts(cluster)


def test_a_failed_migration_in_the_first_sample_of_a_term_raises_an_alert(cluster):
    failure = {'handoff_controller_migrations_total{outcome="failed"}': 1}
    assert list_alerts(cluster, failure) == ["HandoffMigrationFailed"]
    assert list_alerts(cluster, {**failure, "handoff_controller_term_duration_seconds": 3600}) == []


def test_a_failed_migration_of_an_earlier_term_raises_one_alert(cluster):
    failure = {"handoff_controller_recent_failed_migrations": 1}
    assert list_alerts(cluster, failure) == ["HandoffMigrationFailed"]
    counted_failure = {**failure, 'handoff_controller_migrations_total{outcome="failed"}': 1}
    assert list_alerts(cluster, counted_failure) == ["HandoffMigrationFailed"]


def test_an_interrupted_or_failed_rollout_is_named_until_an_operator_acts(cluster):
    gate = GatedCommand(cluster)
    with start_runner(cluster, *gate.arguments) as runner:
        gate.wait_for_run("host-0")
        wait_for_alerts(cluster)
        runner.send_signal(signal.SIGHUP)
        wait_for_alerts(cluster, "HandoffRolloutStopped rollout-1")
    gate.end_run("host-0", exit_code=1)
    cluster.run_json("rollout", "resume", *gate.log_arguments, exit_code=1)
    assert list_alerts(cluster) == ["HandoffRolloutHostFailed host-0 rollout-1",
                                    "HandoffRolloutStopped rollout-1"]
    cluster.run_json("rollout", "cancel", *gate.log_arguments)
    assert list_alerts(cluster) == []


def test_a_crash_of_a_daemon_raises_an_alert(cluster):
    cluster.crash_daemon("host-1")
    series = 'handoff_controller_host_crashes_total{host="host-1"}'
    assert f"\n{series} 1\n" in cluster.read_metrics("controller-0")
    assert list_alerts(cluster) == []
    # The counter rises after 50 of the 60 minutes.
    assert list_alerts(cluster, {series: "0+0x50 1"}) == ["HandoffHostCrashed host-1"]
