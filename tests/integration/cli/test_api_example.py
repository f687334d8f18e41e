import sys
import tomllib
from pathlib import Path

from harness.programs import run_program

ROOT_DIRECTORY = Path(__file__).parents[3]


def test_python_example_drains_a_host(cluster, tmp_path):
    source_directory = ROOT_DIRECTORY / "src"
    run_program("protoc", f"-I{source_directory}", f"--python_out={tmp_path}", f"--grpc_out={tmp_path}",
                "--plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin",
                *source_directory.glob("api/*.proto"), *source_directory.glob("protocol/*.proto"))
    cluster.create_workload_vm("web")
    config = tomllib.loads(cluster.config_path.read_text())
    tls_options = [f"--tls-{name}={cluster.directory / config[f'tls_{name}']}"
                   for name in ["ca", "key", "cert"]]

    result = run_program(sys.executable, ROOT_DIRECTORY / "examples" / "drain_hosts.py", *tls_options,
                         "--address", config["controllers"][0], "host-0",
                         environment={"PYTHONPATH": tmp_path})

    assert "host-0 is safe to reboot" in result.stdout
    assert cluster.run_json("vm", "show", "web")["host"] != "host-0"
