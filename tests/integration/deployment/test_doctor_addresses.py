"""`handoff doctor` with addresses that the daemon cannot bind."""

import pytest

from harness.programs import run_program


@pytest.mark.known_bug("doctor_passes_unusable_addresses", "doctor accepts the migration_address")
def test_doctor_fails_for_a_migration_address_of_another_machine(deployment):
    deployment.stop_nodes("host-0")
    path = deployment.directory / "host-0.conf"
    # RFC 5737 reserves this address for documentation.
    path.write_text(path.read_text() + 'migration_address = "203.0.113.21:7405"\n')
    daemon = run_program(deployment.prefix / "bin/handoff-host", "--config", path,
                         "--socket-dir", deployment.socket_directory.name, exit_code=1)
    assert "203.0.113.21" in daemon.stderr
    report = deployment.run_json("doctor", "--host", path, exit_code=None)
    results = {check["name"]: check["result"] for check in report["checks"]}
    assert results["addresses"] == "failed" and "error" in report, "doctor accepts the migration_address"
