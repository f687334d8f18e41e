"""A private OpenStack cloud on handoff, and its self-verifying instances."""

import re
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from hosts import HOST_ADDRESSES, Cluster, Host
from processes import TIMEOUT_SECONDS, CloudError, run_concurrently, wait_until
from services import CREDENTIALS, Services, has_consumer

KERNEL_ARGUMENTS = "console=ttyS0 loglevel=6 no_timer_check power_off=1 interval_ms=10"
FINAL_MIGRATION_STATUSES = ("completed", "done", "error", "failed", "cancelled")

GuestStatus = dict[str, int]


class Cloud:
    def __init__(self, directory: Path) -> None:
        self.cluster = Cluster(directory)
        self.services = Services(directory)
        self.call_nova = partial(self.services.call_api, "compute")
        self.call_cinder = partial(self.services.call_api, "volumev3")
        self.call_glance = partial(self.services.call_api, "image")
        self.hosts: dict[str, Host] = {}

    def start(self, guest_directory: Path, pause_deadline_ms: int) -> None:
        """guest_directory is the output of handoff-build-guest."""
        self.cluster.start()
        self.hosts = {name: Host(name, self.cluster, self.services, pause_deadline_ms)
                      for name in HOST_ADDRESSES}
        run_concurrently(self.services.start, *(host.boot for host in self.hosts.values()))
        run_concurrently(*(partial(self.start_compute_service, name) for name in self.hosts),
                         partial(self._upload_guest, guest_directory))
        # Neutron 21.0.0 fails to list ports until another query has initialized its object model.
        self.services.call_api("network", "GET", "/v2.0/networks")
        self.services.manage_service("nova", "cell_v2", "discover_hosts")
        self.call_nova("POST", "/flavors", {"flavor": {"id": "small", "name": "small", "ram": 160, "vcpus": 1,
                                                       "disk": 0}})
        wait_until(lambda: bool(self.call_cinder("GET", "/scheduler-stats/get_pools")["pools"]),
                   "Cinder has a pool")

    def start_compute_service(self, name: str) -> None:
        def is_host_up() -> bool:
            hosts = self.cluster.run_command("host", "list")["hosts"]
            is_listed = any(host["name"] == name and host["state"] == "up" for host in hosts)
            return is_listed and bool(self.cluster.run_command("host", "show", name)["is_fresh"])

        wait_until(lambda: not has_consumer(f"compute.{name}"), "the previous nova-compute is disconnected")
        self.hosts[name].start_nova()
        self.hosts[name].nova.wait_until_ready(lambda: has_consumer(f"compute.{name}"))
        wait_until(is_host_up, f"{name} is up")

    def get_compute_service(self, name: str) -> Any:
        return self.call_nova("GET", f"/os-services?binary=nova-compute&host={name}")["services"][0]

    def update_compute_service(self, name: str, **fields: object) -> None:
        self.call_nova("PUT", f"/os-services/{self.get_compute_service(name)['id']}", fields)

    def make_operator_command(self, *arguments: object) -> list[str]:
        """Gives a program the credentials for OpenStack and handoff in its environment."""
        variables = [f"OS_{key.upper()}={value}" for key, value in CREDENTIALS.items()]
        return ["env", *variables, f"HANDOFF_CONFIG={self.cluster.config_path}", *map(str, arguments)]

    def run_as_operator(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.make_operator_command(*arguments), stdin=subprocess.DEVNULL,
                              capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def upload_image(self, path: Path, disk_format: str = "raw", **properties: str) -> str:
        image = self.call_glance("POST", "/v2/images", {"name": path.name, "disk_format": disk_format,
                                                        "container_format": "bare", **properties})
        self.call_glance("PUT", f"/v2/images/{image['id']}/file", data=path.read_bytes())
        return str(image["id"])

    def create_volume(self, expected_status: str = "available", **fields: object) -> str:
        volume = self.call_cinder("POST", "/volumes", {"volume": {"size": 1, **fields}})["volume"]
        return str(self.wait_for_status("volume", volume["id"], expected_status)["id"])

    def wait_for_status(self, kind: str, object_id: str, expected_status: str) -> Any:
        """Returns the volume or the snapshot, as `kind` selects."""
        def find_object() -> Any:
            result = self.call_cinder("GET", f"/{kind}s/{object_id}")[kind]
            if result["status"].startswith("error") and result["status"] != expected_status:
                raise CloudError(f"{kind} {object_id} has the status {result['status']}")
            return result["status"] == expected_status and result

        return wait_until(find_object, f"{kind} {object_id} is {expected_status}")

    def _upload_guest(self, directory: Path) -> None:
        self.image_id = self.upload_image(
            directory / "root.img", kernel_id=self.upload_image(directory / "vmlinuz"),
            ramdisk_id=self.upload_image(directory / "initrd"), os_command_line=KERNEL_ARGUMENTS)


class Instance:
    """The guest of handoff-build-guest, which compares each block that it reads with what it has written."""

    def __init__(self, cloud: Cloud, name: str, host: str, volume_id: str | None = None,
                 **fields: object) -> None:
        """Boots from the volume, or from a new one with the guest's image. `fields` are the server's."""
        self._cloud = cloud
        self.name = name
        self.volume_id = volume_id or cloud.create_volume(imageRef=cloud.image_id)
        self.id = cloud.call_nova("POST", "/servers", {"server": {
            "name": name, "flavorRef": "small", "networks": "none", "host": host, **fields,
            "block_device_mapping_v2": [{"boot_index": 0, "uuid": self.volume_id, "source_type": "volume",
                                         "destination_type": "volume"}]}})["server"]["id"]
        self.domain_name = self.wait_for_status("ACTIVE")["OS-EXT-SRV-ATTR:instance_name"]
        self.boot_id: int | None = None
        self.wait_for_boot()

    def call_nova(self, method: str, path: str = "", body: object = None) -> Any:
        return self._cloud.call_nova(method, f"/servers/{self.id}{path}", body)

    def run_action(self, name: str, arguments: object = None) -> Any:
        return self.call_nova("POST", "/action", {name: arguments})

    def get_host(self) -> str:
        return str(self.call_nova("GET")["server"]["OS-EXT-SRV-ATTR:host"])

    def wait_for_status(self, expected_status: str) -> Any:
        """Also waits for the end of the server's task, and returns the server."""
        def find_server() -> Any:
            server = self.call_nova("GET")["server"]
            if server["OS-EXT-STS:task_state"]:
                return None
            if server["status"] == "ERROR":
                raise CloudError(f"{self.name} has failed: {server.get('fault')}")
            return server["status"] == expected_status and server

        return wait_until(find_server, f"{self.name} is {expected_status}")

    def start_migration(self, host: str) -> None:
        # The rollback of an earlier attempt can outlast its record, and Nova refuses the host until then.
        wait_until(lambda: not self.get_directory(host).exists(), f"{host} has no files of {self.name}")
        previous_count = len(self.list_migrations())
        self.run_action("os-migrateLive", {"host": host, "block_migration": "auto"})
        wait_until(lambda: len(self.list_migrations()) > previous_count, "Nova has recorded the migration")

    def list_migrations(self) -> Any:
        return self._cloud.call_nova("GET", f"/os-migrations?instance_uuid={self.id}")["migrations"]

    def get_migration(self) -> Any:
        """Returns Nova's record of the latest migration or evacuation."""
        return max(self.list_migrations(), key=lambda migration: int(migration["id"]))

    def wait_for_migration(self, *expected_statuses: str) -> None:
        wait_until(lambda: self.get_migration()["status"] in FINAL_MIGRATION_STATUSES,
                   f"the migration of {self.name} has ended")
        if (migration := self.get_migration())["status"] not in expected_statuses:
            raise CloudError(f"the status of the migration is not in {expected_statuses}: {migration}")

    def list_handoffs(self) -> Any:
        return self._cloud.cluster.run_command("migration", "list", "--vm", self.domain_name)["migrations"]

    def wait_for_handoffs(self) -> Any:
        """Returns handoff's records of the instance's migrations, once each has an outcome."""
        wait_until(lambda: all(handoff["outcome"] != "pending" for handoff in self.list_handoffs()),
                   f"the handoffs of {self.name} have ended")
        return self.list_handoffs()

    def list_process_hosts(self) -> list[str]:
        """Returns the host of each QEMU process."""
        return [name for name, host in self._cloud.hosts.items()
                for _ in range(host.count_qemu_processes(self.domain_name))]

    def get_directory(self, host: str) -> Path:
        return self._cloud.hosts[host].directory / "var/lib/nova/instances" / str(self.id)

    def read_console(self, host: str | None = None) -> str:
        """Omits an incomplete last line. It does not depend on the host's daemons."""
        path = self.get_directory(host or self.get_host()) / "console.log"
        text = path.read_text(errors="replace") if path.exists() else ""
        return text[:text.rfind("\n") + 1]

    def read_status(self, host: str | None = None) -> GuestStatus:
        """Returns the numbers of the guest's last status line. Raises CloudError if it has found an error."""
        console = self.read_console(host)
        if re.search(r"verifier error|I/O error|errors=[1-9]|Kernel panic|Oops", console):
            raise CloudError(f"{self.name} reports an error:\n{console[-4000:]}")
        lines = re.findall(r"verifier: state=.* errors=0", console) or [""]
        return {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", lines[-1])}

    def wait_for_boot(self) -> GuestStatus:
        """Waits for a boot other than the last known one, and returns its status."""
        status = self._wait_for_guest(lambda status: status["boot_id"] != self.boot_id, "has booted")
        self.boot_id = status["boot_id"]
        return status

    def check_location(self, host: str, expected_status: str = "ACTIVE") -> None:
        """Nova, Cinder, handoff and the process tables must all have the instance on `host` alone."""
        locations = {
            "nova": [self.wait_for_status(expected_status)["OS-EXT-SRV-ATTR:host"]],
            "cinder": [attachment["host_name"] for attachment in
                       self._cloud.wait_for_status("volume", self.volume_id, "in-use")["attachments"]]}
        if any(hosts != [host] for hosts in locations.values()):
            raise CloudError(f"{self.name} is not on {host} alone: {locations}")
        wait_until(lambda: self.list_process_hosts() == [host], f"the only QEMU of {self.name} is on {host}")
        show_vm = partial(self._cloud.cluster.run_command, "vm", "show", self.domain_name)
        wait_until(lambda: str(show_vm()["host"]) == host, f"the controller has {self.name} on {host}")

    def check_progress(self) -> GuestStatus:
        """Waits until the guest has read and flushed, without a reboot. Returns its status."""
        previous = self._wait_for_guest(lambda status: True, "has printed its status")

        def has_progressed(status: GuestStatus) -> bool:
            if status["boot_id"] != self.boot_id:
                raise CloudError(f"{self.name} has rebooted")
            has_read = status["reads"] > previous["reads"] + 100
            return has_read and status["synced_version"] > previous["synced_version"]

        return self._wait_for_guest(has_progressed, "has read and flushed")

    def _wait_for_guest(self, condition: Callable[[GuestStatus], bool], description: str) -> GuestStatus:
        host = self.get_host()

        def find_status() -> GuestStatus | None:
            status = self.read_status(host)
            return status if status and condition(status) else None

        return wait_until(find_status, f"{self.name} {description}")
