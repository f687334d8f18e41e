"""QEMU's own migration with TLS and multifd, on Ceph RBD or on files."""
import abc
import contextlib
import dataclasses
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from data_path.ceph import POOL_NAME, Ceph
from data_path.system import run_command
from qemu_credentials import create_credentials
from qemu_monitor import Monitor

from .guest import BRIDGE, LoadedGuest
from .system import DATA_DISK_SIZE, ROOT_DISK_SIZE, STORM_DISK_COUNT, Environment, System, map_concurrently

# QEMU's defaults are 300 ms and 128 MiB/s.
DOWNTIME_LIMIT_MS = 10
UNLIMITED_BANDWIDTH = 1 << 40
CAPABILITIES = ["events", "multifd", "auto-converge"]
FIO_START_SECONDS = 1

BlockDevice = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Instance:
    process: "subprocess.Popen[bytes]"
    monitor: Monitor


class PlainQemu(System):
    """All guests migrate at once, and each destination starts by itself, which is the shortest sequence."""

    compression = "none"

    @abc.abstractmethod
    def create_disks(self, guest: LoadedGuest) -> list[BlockDevice]:
        """Returns the root disk and the data disk."""

    def boot_guests(self) -> None:
        create_credentials(self.directory, "ec", "-pkeyopt", "ec_paramgen_curve:P-256")
        self.disks = dict(zip(self.guests, map_concurrently(self.create_disks, self.guests)))
        self.instances = {guest: self.start_qemu(guest, []) for guest in self.guests}

    def drain_guests(self) -> None:
        map_concurrently(self.migrate_guest, self.guests)

    def start_qemu(self, guest: LoadedGuest, extra_arguments: list[str]) -> Instance:
        environment = self.environment
        monitor_path = Path(tempfile.mkdtemp(dir=self.directory)) / "monitor"
        arguments = [
            str(environment.qemu_program), "-nodefaults", "-no-user-config", "-name", f"guest={guest.name}",
            "-machine", "pc-q35-7.2", "-accel", environment.accelerator, "-cpu", "qemu64", "-m",
            f"{environment.memory_mebibytes}M",
            "-display", "none", "-serial", "null", "-qmp", f"unix:{monitor_path},server=on,wait=off",
            "-kernel", f"{environment.image_directory}/vmlinuz", "-initrd",
            f"{environment.image_directory}/initrd",
            "-append", guest.kernel_arguments,
            "-netdev", f"bridge,id=network,br={BRIDGE},helper=/usr/lib/qemu/qemu-bridge-helper",
            "-device", f"virtio-net-pci,netdev=network,mac={guest.mac_address},romfile=", *extra_arguments]
        for index, disk in enumerate(self.disks[guest]):
            arguments += ["-blockdev", json.dumps({**disk, "node-name": f"disk{index}"}),
                          "-device", f"virtio-blk-pci,drive=disk{index}"]
        for role in ("client", "server"):
            arguments += ["-object", f"tls-creds-x509,id={role},endpoint={role},dir={self.directory}"]
        process = environment.stack.enter_context(subprocess.Popen(arguments))
        environment.stack.callback(process.kill)
        return Instance(process, Monitor(monitor_path))

    def migrate_guest(self, guest: LoadedGuest) -> None:
        source = self.instances[guest]
        destination = self.instances[guest] = self.start_qemu(guest, ["-incoming", "defer"])
        # QEMU's limit counts compressed bytes. The guests have equal sizes, so equal shares fill the link.
        bandwidth = self.environment.link_bytes_per_second // len(self.guests) or UNLIMITED_BANDWIDTH
        for instance, role in ((source, "client"), (destination, "server")):
            instance.monitor.execute_command("migrate-set-capabilities", {
                "capabilities": [{"capability": name, "state": True} for name in CAPABILITIES]})
            instance.monitor.execute_command("migrate-set-parameters", {
                "downtime-limit": DOWNTIME_LIMIT_MS, "max-bandwidth": bandwidth,
                "multifd-channels": self.environment.channel_count, "multifd-compression": self.compression,
                "tls-creds": role})
        destination.monitor.execute_command("migrate-incoming", {"uri": "tcp:127.0.0.1:0"})
        port = destination.monitor.execute_command("query-migrate")["socket-address"][0]["port"]
        source.monitor.execute_command("migrate", {"uri": f"tcp:127.0.0.1:{port}"})
        destination.monitor.wait_for_event("RESUME")
        # A killed source would keep Ceph's lock on its images for 30 s.
        source.monitor.send_command("quit")


class FileQemu(PlainQemu):
    """The disks are files opened with O_DIRECT. As the floor of the pause, it gets no storm."""

    def create_disks(self, guest: LoadedGuest) -> list[BlockDevice]:
        root_path, data_path = (self.directory / f"{guest.name}-{name}" for name in ("root", "data"))
        run_command("qemu-img", "create", "-fqcow2", "-Fraw", "-b", self.environment.raw_image_path,
                    root_path)
        run_command("dd", "if=/dev/zero", f"of={data_path}", f"bs={DATA_DISK_SIZE}", "count=1",
                    "oflag=direct")
        options = {"driver": "file", "cache": {"direct": True}, "aio": "native"}
        return [{"driver": "qcow2", "cache": {"direct": True},
                 "file": {**options, "filename": str(root_path)}},
                {**options, "filename": str(data_path)}]


class ZstdFileQemu(FileQemu):
    """With QEMU's fastest compression that needs no accelerator: zstd at its default level of 1."""

    compression = "zstd"


class CephQemu(PlainQemu):
    """`ceph` has the image "debian". With uses_writeback, librbd's cache has that policy."""

    def __init__(self, name: str, environment: Environment, guests: list[LoadedGuest], ceph: Ceph,
                 uses_writeback: bool) -> None:
        super().__init__(name, environment, guests)
        self.ceph = ceph
        self.client_name = "writeback" if uses_writeback else "default"
        with ceph.config_path.open("a") as config:
            config.write(f"[client.{self.client_name}]\nrbd_cache = true\n"
                         + "rbd_cache_policy = writeback\n" * uses_writeback)

    def create_disks(self, guest: LoadedGuest) -> list[BlockDevice]:
        self.ceph.create_clone(f"{guest.name}-root", "debian", ROOT_DISK_SIZE)
        self.ceph.create_disk(f"{guest.name}-data", DATA_DISK_SIZE)
        return [{"driver": "rbd", "pool": POOL_NAME, "image": f"{guest.name}-{name}",
                 "user": self.client_name,
                 "conf": str(self.ceph.config_path)} for name in ("root", "data")]

    def prepare_storm(self, stack: contextlib.ExitStack) -> Callable[[], None]:
        """Ceph's caches cannot hold a storm's data, so fio writes it, half of it scattered."""
        size = self.environment.storm_disk_size
        names = [f"storm-{index}" for index in range(STORM_DISK_COUNT)]
        self.ceph.create_disks(names, size)
        stack.callback(lambda: map_concurrently(lambda name: run_command("rbd", "remove", name), names))
        command = ["fio", "--thread", "--ioengine=rbd", f"--pool={POOL_NAME}", "--iodepth=16",
                   "--refill_buffers"]
        for index, name in enumerate(names):
            command += [f"--name={name}", f"--rbdname={name}",
                        *(["--rw=randwrite", "--bs=4k"] if index % 2 else ["--rw=write", "--bs=1m"])]

        def start_storm() -> None:
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(process.terminate)
            time.sleep(FIO_START_SECONDS)
        return start_storm
