import http.client
import ssl
import stat

import pytest

from harness.programs import Cli, run_program

cli = Cli()


def test_one_command_issues_an_authority_and_all_certificates(tmp_path):
    result = cli.run_json("cert", "init", "--dir", tmp_path / "tls", "--operator", "alice",
                          "--storage", "node", "--host", "node=192.0.2.1,node.example.com")
    certificates = {entry["role"]: entry["cert"] for entry in result["certificates"]}
    assert sorted(certificates) == ["host", "operator", "storage"]
    run_program("openssl", "verify", "-CAfile", result["ca"], *certificates.values())
    text = run_program("openssl", "x509", "-text", "-noout", "-in", certificates["host"]).stdout
    assert "OU = host, CN = node" in text
    assert "DNS:node, IP Address:192.0.2.1, DNS:node.example.com" in text
    assert [stat.S_IMODE(path.stat().st_mode) for path in tmp_path.rglob("*.key")] == [0o600] * 4


def test_a_failed_command_replaces_no_file_and_leaves_none(tmp_path):
    def read_files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*.*")}

    assert "a b" in cli.expect_error("cert", "init", "--dir", tmp_path, "--host", "x", "--host", "y=a b")
    assert not read_files()
    cli.run_json("cert", "init", "--dir", tmp_path, "--host", "y")
    expected_files = read_files()
    assert "ca.key" in cli.expect_error("cert", "init", "--dir", tmp_path)
    assert "y.key" in cli.expect_error("cert", "issue", "--dir", tmp_path, "--host", "x", "--host", "y")
    assert read_files() == expected_files


def test_only_an_operator_certificate_of_the_cluster_can_use_the_api(cluster, tmp_path):
    tls_directory = cluster.directory / "tls"
    address = cluster.get_nodes()["controller-0"]["address"]

    def make_cli(stem, ca_directory=tls_directory):
        text = f'controllers = ["{address}"]\nfailover_timeout = "2s"\n'
        if stem:
            text += f'tls_ca = "{ca_directory}/ca.crt"\ntls_cert = "{stem}.crt"\ntls_key = "{stem}.key"\n'
        (tmp_path / "client.toml").write_text("\ufeff" + text, newline="\r\n")
        return Cli(tmp_path / "client.toml")

    cli.run_json("cert", "issue", "--dir", tls_directory, "--operator", "alice")
    assert make_cli(tls_directory / "operator/alice").run_json("disk", "list") == {"disks": []}
    assert "role=host" in make_cli(tls_directory / "host/host-0").expect_error("disk", "list")
    cli.run_json("cert", "init", "--dir", tmp_path / "other", "--operator", "alice")
    assert "not from the configured authority" in make_cli(tmp_path / "other/operator/alice").expect_error(
        "disk", "list")
    # A client that trusts both authorities passes its own check, so the controller must reject it.
    with open(tmp_path / "other/ca.crt", "a") as authorities:
        authorities.write((tls_directory / "ca.crt").read_text())
    assert address in make_cli(tmp_path / "other/operator/alice", tmp_path / "other").expect_error(
        "disk", "list")
    assert address in make_cli(None).expect_error("disk", "list")
    address = address.replace("127.0.0.1", "[::ffff:127.0.0.1]")
    assert "Hostname Verification" in make_cli(tls_directory / "operator/alice").expect_error("disk", "list")


def test_etcd_accepts_only_controller_certificates(cluster):
    tls_directory = cluster.directory / "tls"
    address = cluster.get_nodes()["etcd-0"]["address"]

    def request_version(stem):
        context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
        if stem:
            context.load_cert_chain(tls_directory / f"{stem}.crt", tls_directory / f"{stem}.key")
        connection = http.client.HTTPSConnection(address, context=context, timeout=60)
        connection.request("GET", "/version")
        return connection.getresponse().status

    assert request_version("controller/controller-0") == 200
    for stem in [None, "host/host-0", "storage/storage-0"]:
        with pytest.raises((ssl.SSLError, ConnectionError)):
            request_version(stem)


@pytest.mark.parametrize("subject", [
    "--host=a=etcd-client.handoff.invalid", "--host=a=*.handoff.invalid",
    "--storage=ETCD-client.Handoff.invalid"])
def test_no_other_role_gets_the_client_name_of_etcd(tmp_path, subject):
    cli.run_json("cert", "init", "--dir", tmp_path)
    assert "access to etcd" in cli.expect_error("cert", "issue", "--dir", tmp_path, subject)


def test_the_api_denies_a_monitor_certificate(cluster, tmp_path):
    tls_directory = cluster.directory / "tls"
    [entry] = cli.run_json("cert", "issue", "--dir", tls_directory, "--monitor", "viewer")["certificates"]
    path = tmp_path / "client.toml"
    path.write_text(f'controllers = ["{cluster.get_nodes()["controller-0"]["address"]}"]\n'
                    f'tls_ca = "{tls_directory}/ca.crt"\ntls_cert = "{entry["cert"]}"\n'
                    f'tls_key = "{entry["key"]}"\n')
    assert Cli(path).run_json("disk", "list", exit_code=1)["error"]["code"] == "permission_denied"
