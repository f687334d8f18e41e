"""Real controllers, etcd and servers of the catalog, with a fleet of stub hosts and storage servers."""
import contextlib
import json
import subprocess
import time
from pathlib import Path
from typing import Any, Iterator

from data_path.system import run_command

ETCD_ADDRESS = "127.0.0.1:7379"
CONTROLLER_NAMES = ("controller-0", "controller-1")
CATALOG_SERVER_COUNT = 3


def get_controller_address(name: str, is_api: bool = False) -> str:
    return f"127.0.0.1:{7400 + 10 * CONTROLLER_NAMES.index(name) + (0 if is_api else 1)}"


class StubCluster:
    def __init__(self, program_directory: Path, directory: Path) -> None:
        self.program_directory = program_directory
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[str]] = {}
        addresses = [get_controller_address(name, is_api=True) for name in CONTROLLER_NAMES]
        config_path = directory / "config.toml"
        config_path.write_text(f'controllers = {json.dumps(addresses)}\nfailover_timeout = "5m"\n')
        self.cli_command = [str(program_directory / "handoff"), "--config", str(config_path)]

    def start_process(self, name: str, *command: object, has_pipes: bool = False) -> None:
        # With autogroup scheduling, the processes of one session would share one part of a busy machine.
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE if has_pipes else subprocess.DEVNULL,
                stdout=subprocess.PIPE if has_pipes else log, stderr=log, text=True, start_new_session=True)

    def kill_process(self, name: str) -> None:
        with self.processes.pop(name) as process:
            process.kill()

    def start_daemon(self, program_name: str, name: str, *options: str) -> None:
        self.start_process(name, self.program_directory / program_name, f"--name={name}",
                           f"--data-dir={self.directory / name}", "--platform=physical", *options)

    def start_controller(self, name: str, *options: str) -> None:
        self.start_daemon("handoff-controller", name, f"--listen={get_controller_address(name)}",
                          f"--api-listen={get_controller_address(name, is_api=True)}",
                          f"--etcd-endpoints={ETCD_ADDRESS}", *options)

    def create_catalog(self) -> None:
        self.start_process(
            "etcd", "etcd", f"--data-dir={self.directory / 'etcd'}", "--logger=zap", "--log-level=warn",
            f"--listen-client-urls=http://{ETCD_ADDRESS}", f"--advertise-client-urls=http://{ETCD_ADDRESS}",
            "--listen-peer-urls=http://127.0.0.1:7380")
        self.start_controller(CONTROLLER_NAMES[0], "--new-cluster=true")
        addresses = ",".join(map(get_controller_address, CONTROLLER_NAMES))
        for index in range(CATALOG_SERVER_COUNT):
            self.start_daemon("handoff-storage", f"catalog-{index}", f"--listen=127.0.0.1:{7500 + index}",
                              f"--controller={addresses}", f"--failure-domain=catalog-{index}", "--shards=1",
                              "--capacity=8G", "--busy-poll=0s")
        while self.run_cli("cluster", "status")["catalog"]["is_read_only"]:
            time.sleep(0.1)
        with self.processes.pop(CONTROLLER_NAMES[0]) as controller:
            controller.terminate()

    def start_stubs(self, program: Path, *options: str) -> None:
        self.start_process("stubs", program, f"--etcd-endpoint={ETCD_ADDRESS}", *options, "--controllers",
                           *map(get_controller_address, CONTROLLER_NAMES), has_pipes=True)
        self.read_stub_line()

    def read_stub_line(self) -> str:
        output = self.processes["stubs"].stdout
        if output is None or not (line := output.readline()):
            raise RuntimeError(f"the stubs have ended: {self.read_log('stubs')[-2000:]}")
        return line

    def take_stub_statistics(self, command: str = "") -> Any:
        print(command, file=self.processes["stubs"].stdin, flush=True)
        return json.loads(self.read_stub_line())

    def run_cli(self, *arguments: str) -> Any:
        return json.loads(run_command(*self.cli_command, "--json", *arguments))

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def count_controller_log_lines(self, text: str) -> int:
        return sum(self.read_log(name).count(text) for name in CONTROLLER_NAMES)

    def find_leader(self) -> str:
        nodes = self.run_cli("cluster", "status")["nodes"]
        return next(str(node["name"]) for node in nodes if node["role"] == "controller" and node["is_leader"])


@contextlib.contextmanager
def run_stub_cluster(program_directory: Path, directory: Path) -> Iterator[StubCluster]:
    cluster = StubCluster(program_directory, directory)
    try:
        cluster.create_catalog()
        yield cluster
    finally:
        for name in list(cluster.processes):
            cluster.kill_process(name)
