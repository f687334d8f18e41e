import contextlib
import http.client
import json
import re
import shutil
import subprocess
import urllib.parse

import pytest

from harness.polling import wait_until
from harness.programs import run_program

# These name an object, and exist only while it has a fault.
FAULT_SERIES = {f"handoff_controller_{name}" for name in [
    "host_down", "host_unhealthy", "vm_down", "rollout_stopped", "rollout_failed_host", "full_server_vms",
    "refused_disk", "zone_is_lost"]}
# These exist only while a drain or a migration runs.
PROGRESS_SERIES = {f"handoff_controller_{name}" for name in [
    "drain_remaining_vms", "drain_memory_sent_bytes", "drain_memory_remaining_bytes",
    "drain_remaining_seconds", "migration_memory_sent_bytes", "migration_memory_remaining_bytes",
    "migration_memory_dirty_bytes_per_second", "migration_throttle_ratio",
    "migration_cpu_throttle_seconds", "migration_write_throttle_seconds", "migration_write_delay_seconds",
    "migration_remaining_seconds"]}


class Prometheus:
    def __init__(self, address):
        self.address = address

    def call_api(self, path, **parameters):
        """Returns None while the server is starting."""
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=60)) as connection:
            connection.request("GET", f"/api/v1/{path}?{urllib.parse.urlencode(parameters)}")
            response = connection.getresponse()
            return json.load(response)["data"] if response.status == 200 else None

    def wait_for_result(self, query):
        return wait_until(lambda: (self.call_api("query", query=query) or {}).get("result"),
                          f"{query} has a result")


def enable_metrics_over_tls(deployment):
    """Returns the targets. It needs a wildcard address, because a loopback address serves plain HTTP."""
    names = [name for name in deployment.list_node_names() if not name.startswith("etcd")]
    deployment.stop_nodes(*names)
    for name in names:
        path = deployment.directory / f"{name}.conf"
        path.write_text(re.sub("metrics_listen = .*", 'metrics_listen = "0.0.0.0:0"', path.read_text()))
    deployment.start()

    def read_port(name):
        path = deployment.directory / f"logs/{name}.log"
        return wait_until(lambda: re.search(r"address=0.0.0.0:(\d+)", path.read_text()), "it listens")[1]

    return [f"127.0.0.1:{read_port(name)}" for name in names]


@pytest.fixture
def prometheus(deployment):
    """Uses the installed config and rules, with shorter intervals."""
    directory = deployment.directory
    shutil.copytree(deployment.prefix / "share/handoff/prometheus", directory, dirs_exist_ok=True)
    targets = enable_metrics_over_tls(deployment)
    (directory / "handoff-targets.json").write_text(json.dumps([{"targets": targets}]))
    config_path = directory / "prometheus.yml"
    run_program("promtool", "check", "config", config_path)
    config_path.write_text(config_path.read_text().replace("15s", "2s"))
    log_path = directory / "logs/prometheus.log"
    arguments = ["prometheus", f"--config.file={config_path}", "--web.listen-address=127.0.0.1:0",
                 f"--storage.tsdb.path={directory}/data/prometheus"]
    with open(log_path, "w") as log, subprocess.Popen(arguments, stderr=log) as process:
        try:
            pattern = re.compile(r'"Listening on" address=(\S+)')
            yield Prometheus(wait_until(lambda: pattern.search(log_path.read_text()), "it listens")[1])
        finally:
            process.kill()


def test_prometheus_scrapes_every_daemon_and_evaluates_the_alerts(deployment, prometheus):
    deployment.create_workload_vm("web")
    # Only a busy or limited disk has series of its own.
    deployment.run_json("disk", "limit", "web-0", "--iops", "5")
    deployment.run_json("host", "drain", "host-0", "--pause-deadline", "10s")
    prometheus.wait_for_result("sum(up) == 7")
    prometheus.wait_for_result('handoff_host_disk_limit_delay_seconds_total{disk="web-0"} > 0')
    prometheus.wait_for_result('handoff_controller_migrations_total{outcome="completed"} == 1')

    [group] = prometheus.call_api("rules")["groups"]
    documents = deployment.prefix / "share/doc/handoff"
    texts = [rule["query"] for rule in group["rules"]]
    texts.append((documents / "reference/observability.md").read_text())
    used_names = set(re.findall(r"handoff_\w+", " ".join(texts)))
    assert used_names - set(prometheus.call_api("label/__name__/values")) == FAULT_SERIES | PROGRESS_SERIES
    program = (deployment.prefix / "bin/handoff-controller").read_bytes()
    assert all(name.encode() + b"\0" in program for name in FAULT_SERIES | PROGRESS_SERIES)
    headings = re.findall("^## (.*)", (documents / "guides/runbook.md").read_text().lower(), re.MULTILINE)
    anchors = {heading.replace(" ", "-") for heading in headings}
    assert {rule["annotations"]["runbook"] for rule in group["rules"]} <= anchors

    prometheus.wait_for_result('absent(ALERTS{alertname=~".*(Down|Unreachable|Unavailable|NoLeader)"})')
    deployment.stop_nodes("storage-0", "storage-1")
    for name in ["DaemonUnreachable", "StorageServerDown", "LogsUnavailable"]:
        prometheus.wait_for_result(f'ALERTS{{alertname="Handoff{name}"}}')
    deployment.stop_nodes(*deployment.list_node_names("controller"))
    prometheus.wait_for_result('ALERTS{alertname="HandoffNoLeader"}')
    assert {rule["health"] for rule in prometheus.call_api("rules")["groups"][0]["rules"]} == {"ok"}


def test_a_local_cluster_serves_health_and_valid_metrics_without_names(cluster):
    def send_request(address, method, path):
        with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
            connection.request(method, path)
            response = connection.getresponse()
            return response.status, response.read()

    cluster.create_workload_vm("confidential")
    nodes = cluster.get_nodes()
    for name in ["controller-0", "storage-0", "host-0"]:
        address = nodes[name]["metrics_address"]
        assert send_request(address, "GET", "/healthz") == (200, b"ok\n")
        assert send_request(address, "POST", "/metrics")[0] == 405
        status, metrics = send_request(address, "GET", "/metrics")
        assert status == 200 and b"confidential" not in metrics
        subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)


def test_the_logs_of_all_participants_have_the_migration_id_and_the_epoch(cluster):
    cluster.create_workload_vm("web")
    migration = cluster.run_json("vm", "migrate", "web", "--to", "host-1", "--pause-deadline", "10s")
    pattern = re.compile(rf"migration_id={migration['id']} .*epoch={migration['epoch']}\b")
    for name in ["controller-0", "host-0", "host-1"]:
        path = cluster.directory / f"logs/{name}.log"
        wait_until(lambda: pattern.search(path.read_text()), f"{name} has logged the migration")
