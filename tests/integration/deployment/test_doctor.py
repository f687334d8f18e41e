"""`handoff doctor` with the config files of the deployment guide."""

import re


def test_doctor_finds_each_mistake_before_a_node_joins(deployment, tmp_path):
    def run_checks(role, node_name, **replaced_keys):
        """Returns the result and the detail of each of the daemon's checks."""
        text = (deployment.directory / f"{node_name}.conf").read_text()
        for key, value in replaced_keys.items():
            text = re.sub(f"^{key} =.*\n", "", text, flags=re.MULTILINE) + f"{key} = {value}\n"
        path = deployment.directory / "checked.toml"
        path.write_text(text)
        report = deployment.run_json("doctor", f"--{role}", path, exit_code=None)
        assert ("error" in report) == any(check["result"] == "failed" for check in report["checks"])
        return {check["name"]: f"{check['result']}: {check['detail']}" for check in report["checks"]}

    def list_failures(checks):
        return [name for name, text in checks.items() if text.startswith("failed")]

    checks = run_checks("host", "host-0", qemu_accelerator='"tcg"')
    assert list_failures(checks) == [] and checks["controllers"] == "ok: 2 of 2 answer"
    assert checks["addresses"].startswith("warning: in use")
    assert run_checks("controller", "controller-0")["etcd"] == "ok: 3 of 3 answer"

    assert "cache_sise" in run_checks("host", "host-0", cache_sise='"1G"')["config"]
    checks = run_checks("host", "host-0", name='"host-9"', cache_size='"15TiB"', qemu_program='"/missing"',
                        data_dir='"/dev/null/host"')
    assert list_failures(checks) == ["certificate", "data_dir", "memory", "qemu"]
    hung_program = tmp_path / "hung-qemu"
    hung_program.write_text("#!/bin/sh\nexec sleep 60\n")
    hung_program.chmod(0o755)
    checks = run_checks("host", "host-0", qemu_program=f'"{hung_program}"')
    assert checks["qemu"].startswith("failed: timeout")
    checks = run_checks("storage", "storage-0", data_dir='"/dev/shm"')
    assert "failed: /dev/shm is in memory" in checks["data_dir"]

    # The certificate is valid, but is that of another cluster.
    deployment.run_json("cert", "init", "--dir", tmp_path / "tls", "--storage", "storage-0=127.0.0.1")
    checks = run_checks("storage", "storage-0", tls_ca=f'"{tmp_path}/tls/ca.crt"',
                        tls_cert=f'"{tmp_path}/tls/storage/storage-0.crt"',
                        tls_key=f'"{tmp_path}/tls/storage/storage-0.key"')
    assert checks["certificate"].startswith("ok") and checks["controllers"].startswith("failed: 0 of 2")
    assert "host-9" not in deployment.get_nodes()
