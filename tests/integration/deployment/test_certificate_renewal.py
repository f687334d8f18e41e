import datetime
import os
import re
import shutil
import socket
import ssl
import time
import urllib.request

from harness.polling import wait_until
from harness.programs import Cli, run_program

DAY = 24 * 3600
DAEMONS = ["controller-0", "storage-0", "host-0"]


def get_remaining_days(expiry_time):
    return round((expiry_time - time.time()) / DAY)


def read_metric_days(node):
    text = urllib.request.urlopen(f"http://{node['metrics_address']}/metrics", timeout=60).read().decode()
    return get_remaining_days(float(re.search(r"^handoff_certificate_expiry\S+ (\S+)", text, re.M)[1]))


def read_served_days(tls_directory, address):
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.check_hostname = False
    context.set_alpn_protocols(["h2"])
    context.load_cert_chain(*(tls_directory / f"controller/controller-0.{kind}" for kind in ["crt", "key"]))
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, port), timeout=60) as connection:
        with context.wrap_socket(connection) as stream:
            return get_remaining_days(ssl.cert_time_to_seconds(stream.getpeercert()["notAfter"]))


def expire_certificate(tls_directory, stem):
    path = tls_directory / f"{stem}.crt"
    run_program("openssl", "x509", "-x509toreq", "-in", path, "-key", path.with_suffix(".key"),
                "-out", f"{path}.csr")
    run_program("openssl", "x509", "-req", "-in", f"{path}.csr", "-CA", tls_directory / "ca.crt",
                "-CAkey", tls_directory / "ca.key", "-days", -1, "-out", f"{path}.new")
    os.rename(f"{path}.new", path)


def test_daemons_use_renewed_certificates_without_a_restart(cluster):
    tls_directory, nodes = cluster.directory / "tls", cluster.get_nodes()
    assert [read_metric_days(nodes[name]) for name in DAEMONS] == [730] * 3
    renewal = cluster.run_json("cert", "renew", "--dir", tls_directory, "--days", 20)
    assert len(renewal["certificates"]) == len(nodes) + 1
    wait_until(lambda: all(read_metric_days(nodes[name]) == 20 for name in DAEMONS), "the daemons reloaded")
    for name in ["controller-0", "etcd-0"]:
        wait_until(lambda: read_served_days(tls_directory, nodes[name]["address"]) == 20, f"{name} reloaded")

    def list_status_days():
        times = [node["certificate_expiry_time"] for node in map(cluster.get_nodes().get, DAEMONS)]
        return [get_remaining_days(datetime.datetime.fromisoformat(text).timestamp()) for text in times]

    wait_until(lambda: list_status_days() == [20] * 3, "the status shows the new expiry times")
    cluster.attach_new_disk("data")
    cluster.transfer_disk("data", "host-1")
    assert [node["pid"] for node in cluster.get_nodes().values()] == [node["pid"] for node in nodes.values()]


def test_a_daemon_ignores_files_that_peers_would_reject(cluster):
    tls_directory, host = cluster.directory / "tls", cluster.get_nodes()["host-0"]

    def wait_for_log(text):
        wait_until(lambda: text in open(host["log_file"]).read(), f"host-0 has logged '{text}'")

    expire_certificate(tls_directory, "host/host-0")
    wait_for_log("host-0.crt or its authority expired")
    shutil.copy(tls_directory / "host/host-1.crt", tls_directory / "host/host-0.crt")
    wait_for_log("key values mismatch")
    shutil.copy(tls_directory / "host/host-1.key", tls_directory / "host/host-0.key")
    wait_for_log("host-1")
    assert read_metric_days(host) == 730
    cluster.attach_new_disk("data", "host-0")


def test_a_daemon_with_an_expired_certificate_joins_after_the_renewal(cluster):
    tls_directory, host = cluster.directory / "tls", cluster.get_nodes()["host-0"]
    cluster.kill_nodes("host-0")
    wait_until(lambda: cluster.run_json("host", "show", "host-0")["state"] == "down", "host-0 is down")
    expire_certificate(tls_directory, "host/host-0")
    with cluster.start_process("cluster", "up", "--dir", cluster.directory) as start:
        wait_until(lambda: "peers reject this node" in open(host["log_file"]).read(), "host-0 names a cause")
        cluster.run_json("cert", "renew", "--dir", tls_directory)
        start.communicate()
    assert start.returncode == 0
    cluster.attach_new_disk("data", "host-0")


def test_an_expired_operator_certificate_is_named(cluster):
    expire_certificate(cluster.directory / "tls", "operator/admin")
    assert "admin.crt or its authority expired at" in cluster.expect_error("disk", "list")
    cluster.run_json("cert", "renew", "--dir", cluster.directory / "tls")
    assert cluster.run_json("disk", "list") == {"disks": []}


def test_a_foreign_certificate_stops_the_renewal(tmp_path):
    for name in ["tls", "other"]:
        Cli().run_json("cert", "init", "--dir", tmp_path / name, "--host", "a", "--host", "b")
    shutil.copy(tmp_path / "other/host/b.crt", tmp_path / "tls/host/b.crt")
    expected = (tmp_path / "tls/host/a.crt").read_text()
    assert "b.crt" in Cli().expect_error("cert", "renew", "--dir", tmp_path / "tls")
    assert (tmp_path / "tls/host/a.crt").read_text() == expected
