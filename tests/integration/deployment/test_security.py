"""A misconfigured node is refused, and nothing of a cluster is accessible to other users."""

import stat
import subprocess
import urllib.parse
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.programs import Cli, get_program_path, run_program


def make_tls_options(parent_directory, stem):
    directory = parent_directory / "tls"
    return [f"--tls-ca={directory}/ca.crt", f"--tls-cert={directory}/{stem}.crt",
            f"--tls-key={directory}/{stem}.key"]


@pytest.mark.parametrize("role, name, stem, expected_text", [
    ("host", "host-1", "host/host-0", "cannot report as"),
    ("host", "host-9", "host/host-0", "cannot report as"),
    ("storage", "host-0", "host/host-0", "ReportStorage"),
    ("controller", "host-0", "host/host-0", "error=etcd at"),
    ("host", "prometheus", "monitor/prometheus", "monitor"),
])
def test_a_daemon_with_another_identity_cannot_join(cluster, tmp_path, role, name, stem, expected_text):
    def list_addresses():
        return {name: node["address"] for name, node in cluster.get_nodes().items()}

    def list_incarnations():
        return [host["incarnation"] for host in cluster.run_json("host", "list")["hosts"]]

    cluster.run_json("cert", "issue", "--dir", cluster.directory / "tls", "--monitor", "prometheus")
    expected_addresses = list_addresses()
    expected_incarnations = list_incarnations()
    options = [f"--controller={cluster.get_nodes()['controller-0']['listen_address']}"]
    if role == "controller":
        options = [f"--etcd-endpoints={expected_addresses['etcd-0']}", "--api-listen=127.0.0.1:0"]
    log_path = cluster.directory / "logs/misconfigured.log"
    arguments = [get_program_path(f"handoff-{role}"), f"--name={name}", f"--data-dir={tmp_path}/d",
                 *options, *make_tls_options(cluster.directory, stem)]
    with open(log_path, "w") as log, subprocess.Popen(arguments, stderr=log) as process:
        try:
            wait_until(lambda: expected_text in log_path.read_text(), "the daemon is refused")
            assert list_addresses() == expected_addresses
            assert list_incarnations() == expected_incarnations
            assert len(cluster.run_json("storage", "list")["servers"]) == 3
        finally:
            process.kill()


def test_a_monitor_certificate_cannot_use_the_api(cluster):
    cluster.run_json("cert", "issue", "--dir", cluster.directory / "tls", "--monitor", "prometheus")
    config_path = cluster.directory / "monitor.toml"
    config_path.write_text(cluster.config_path.read_text().replace("operator/admin", "monitor/prometheus"))
    assert "monitor" in Cli(config_path).expect_error("disk", "list")


@pytest.mark.parametrize("role, option", [
    ("host", "listen"), ("host", "metrics-listen"), ("storage", "listen"),
    ("controller", "listen"), ("controller", "api-listen"),
])
def test_no_daemon_listens_beyond_loopback_without_tls(tmp_path, role, option):
    options = {"name": "node", "data-dir": tmp_path / "d"}
    if role == "controller":
        options |= {"etcd-endpoints": f"unix:{tmp_path}/etcd", "api-listen": "127.0.0.1:0"}
    options[option] = "0.0.0.0:0"
    result = run_program(get_program_path(f"handoff-{role}"),
                         *(f"--{key}={value}" for key, value in options.items()),
                         f"--advertise=unix:{tmp_path}/node", exit_code=None)
    assert result.returncode in (1, 2) and "tls" in result.stderr.splitlines()[-1].lower()


@pytest.mark.parametrize("processor", ["Nehalem", "Westmere,-pclmulqdq"])
def test_a_daemon_refuses_to_start_on_a_processor_without_the_cipher_instructions(tmp_path, processor):
    Cli().run_json("cert", "init", "--dir", tmp_path / "tls", "--storage", "node")
    result = run_program("qemu-x86_64", "-cpu", processor, get_program_path("handoff-storage"), "--name=node",
                         f"--data-dir={tmp_path}/d", *make_tls_options(tmp_path, "storage/node"), exit_code=1)
    assert "TLS requires a processor with AES-NI" in result.stderr


def test_keys_data_logs_and_sockets_are_private(cluster):
    cluster.create_workload_vm("web")
    query = urllib.parse.urlparse(cluster.attach_new_disk("data")["nbd_uri"]).query
    socket_path = Path(urllib.parse.parse_qs(query)["socket"][0])
    assert stat.S_ISSOCK(socket_path.stat().st_mode)
    accessible = run_program("find", cluster.directory, socket_path.parent, "-ignore_readdir_race",
                             "-perm", "/077", "!", "-name", "*.crt")
    assert accessible.stdout == ""
