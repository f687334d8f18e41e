"""Nova's libvirt driver, for instances on handoff disks. Nova places and moves them, and handoff fences them.

Besides the ComputeDriver interface, it depends on VOLUME_DRIVERS and on three private methods.
libvirt's hook, and not this module, makes a live migration a handoff.
"""

import time
from collections.abc import Callable
from typing import Any

import nova.conf
from lxml import etree
from nova import exception
from nova.compute import power_state, task_states
from nova.virt.libvirt import config as libvirt_config
from nova.virt.libvirt import driver as libvirt_driver
from nova.virt.libvirt.volume import volume as libvirt_volume
from oslo_config import cfg
from oslo_log import log

from handoff_api.api import volume_pb2
from handoff_api.protocol import vm_pb2
from handoff_openstack.client import DEFAULT_CONFIG_PATH, RETRY_INTERVAL_SECONDS, Client, HandoffError

# AdoptVm and the hook replace it by the socket of the disk's export.
PLACEHOLDER_SOCKET = "/run/handoff/handoff.sock"
# A silent host can be fenced once its leases have expired.
FENCING_TIMEOUT_SECONDS = 120
# In these states, a handoff may have moved the guest from the host that the record names.
UNSETTLED_VM_STATES = (volume_pb2.VM_STATE_MIGRATING, volume_pb2.VM_STATE_UNKNOWN,
                       volume_pb2.VM_STATE_STARTING)
MIXED_DISKS_MESSAGE = "an instance with a handoff volume cannot have other writable disks"

LOG = log.getLogger(__name__)
CONF = nova.conf.CONF
CONF.register_opts(group="handoff", opts=[
    cfg.StrOpt("config", default=DEFAULT_CONFIG_PATH,
               help="Config file of the handoff program, with an operator's certificate."),
    cfg.StrOpt("host_name", help="Name of this machine's handoff-host. The default is Nova's option host."),
    cfg.IntOpt("pause_deadline_ms", default=250, min=1,
               help="A live migration that pauses its guest for longer is aborted."),
    cfg.IntOpt("converge_timeout_seconds", default=600, min=1,
               help="A live migration that makes no progress for this long is refused.")])
libvirt_driver.VOLUME_DRIVERS["handoff"] = f"{__name__}.VolumeDriver"


def is_handoff_volume(connection_info: dict[str, Any]) -> bool:
    return connection_info.get("driver_volume_type") == "handoff"


def has_handoff_volume(migrate_data: Any) -> bool:
    return "bdms" in migrate_data and any(is_handoff_volume(bdm.connection_info) for bdm in migrate_data.bdms)


class DiskConfig(libvirt_config.LibvirtConfigGuestDisk):  # type: ignore[misc]
    """Nova's network disks have only TCP hosts."""

    socket_path = PLACEHOLDER_SOCKET

    def format_dom(self) -> Any:
        disk = super().format_dom()
        disk.find("driver").set("error_policy", "stop")
        etree.SubElement(disk.find("source"), "host", transport="unix", socket=self.socket_path)
        return disk


class VolumeDriver(libvirt_volume.LibvirtBaseVolumeDriver):  # type: ignore[misc]
    """Connecting does nothing, because Nova also connects the hosts that do not run the instance."""

    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def get_config(self, connection_info: dict[str, Any], disk_info: dict[str, Any]) -> DiskConfig:
        config = DiskConfig()
        config.__dict__.update(super().get_config(connection_info, disk_info).__dict__)
        config.source_type = "network"
        config.source_protocol = "nbd"
        config.source_name = connection_info["data"]["name"]
        config.socket_path = connection_info["data"].get("socket_path", PLACEHOLDER_SOCKET)
        return config


class HandoffDriver(libvirt_driver.LibvirtDriver):  # type: ignore[misc]
    def __init__(self, virtapi: Any, read_only: bool = False) -> None:
        if CONF.libvirt.live_migration_permit_post_copy:
            LOG.warning("Ignoring live_migration_permit_post_copy: a source could not resume its guest")
            CONF.set_override("live_migration_permit_post_copy", False, group="libvirt")
        super().__init__(virtapi, read_only)
        # A rescue adds a local disk.
        self.capabilities["supports_bfv_rescue"] = False
        self._client = Client(CONF.handoff.config)
        self._host_name: str = CONF.handoff.host_name or CONF.host

    def destroy(self, context: Any, instance: Any, *arguments: Any, **options: Any) -> None:
        super().destroy(context, instance, *arguments, **options)
        # A deleted instance must release its volumes even if Nova has lost track of its host.
        expected_host = "" if instance.task_state == task_states.DELETING else self._host_name
        request = volume_pb2.DeleteVmRequest(name=instance.name, expected_host=expected_host)
        self._release(instance, "DeleteVm", request)

    def attach_volume(self, context: Any, connection_info: dict[str, Any], instance: Any, *arguments: Any,
                      **options: Any) -> None:
        if is_handoff_volume(connection_info) != self._uses_handoff(instance):
            raise exception.InvalidVolume(reason=MIXED_DISKS_MESSAGE)
        if not is_handoff_volume(connection_info):
            super().attach_volume(context, connection_info, instance, *arguments, **options)
            return
        self._wait_for_stop(instance)
        request = self._make_disk_request(instance, connection_info["data"]["name"])
        try:
            # It is empty for a stopped VM.
            if disk_xml := self._client.execute("AttachVmDisk", request).disk_xml:
                source = etree.fromstring(disk_xml).find("source")
                export = {"name": source.get("name"), "socket_path": source.find("host").get("socket")}
                connection_info = {**connection_info, "data": connection_info["data"] | export}
            super().attach_volume(context, connection_info, instance, *arguments, **options)
        except Exception:
            self._release(instance, "DetachVmDisk", request)
            raise

    def detach_volume(self, context: Any, connection_info: dict[str, Any], instance: Any, *arguments: Any,
                      **options: Any) -> None:
        super().detach_volume(context, connection_info, instance, *arguments, **options)
        if is_handoff_volume(connection_info):
            self._wait_for_stop(instance)
            request = self._make_disk_request(instance, connection_info["data"]["name"])
            self._release(instance, "DetachVmDisk", request)

    def extend_volume(self, context: Any, connection_info: dict[str, Any], *arguments: Any) -> None:
        # ResizeDisk has already grown the guest's device.
        if not is_handoff_volume(connection_info):
            super().extend_volume(context, connection_info, *arguments)

    def swap_volume(self, context: Any, old_connection_info: dict[str, Any],
                    new_connection_info: dict[str, Any], *arguments: Any) -> None:
        if is_handoff_volume(old_connection_info) or is_handoff_volume(new_connection_info):
            raise exception.InvalidVolume(reason="an attached volume cannot move to or from handoff")
        super().swap_volume(context, old_connection_info, new_connection_info, *arguments)

    def suspend(self, context: Any, instance: Any) -> None:
        if self._uses_handoff(instance):
            raise exception.InstanceFaultRollback(exception.Invalid(
                "an instance on handoff volumes cannot be suspended, because its saved RAM could resume on a "
                "changed disk; pause or stop it"))
        super().suspend(context, instance)

    def migrate_disk_and_power_off(self, context: Any, instance: Any, dest: str, flavor: Any, *arguments: Any,
                                   **options: Any) -> Any:
        if (flavor.swap or flavor.ephemeral_gb) and self._uses_handoff(instance):
            raise exception.InstanceFaultRollback(exception.ResizeError(reason=MIXED_DISKS_MESSAGE))
        return super().migrate_disk_and_power_off(context, instance, dest, flavor, *arguments, **options)

    def live_migration(self, context: Any, instance: Any, dest: str, post_method: Callable[..., None],
                       recover_method: Callable[..., None], block_migration: bool = False,
                       migrate_data: Any = None) -> None:
        """Nova infers the outcome from the source's domain alone, and its rollback destroys the other."""
        if not has_handoff_volume(migrate_data):
            super().live_migration(context, instance, dest, post_method, recover_method, block_migration,
                                   migrate_data)
            return
        rollback_options: dict[str, Any] = {}
        try:
            super().live_migration(context, instance, dest, lambda *_: None,
                                   lambda *_, **options: rollback_options.update(options), block_migration,
                                   migrate_data)
            has_moved = self._has_guest_moved(instance)
        except Exception:
            # The migration may continue without Nova, as after a crash of libvirtd, so no rollback is safe.
            if not (has_moved := self._has_vm_moved(instance)):
                raise
        if has_moved:
            post_method(context, instance, dest, block_migration, migrate_data)
        else:
            recover_method(context, instance, dest, migrate_data, **rollback_options)

    def _create_guest(self, context: Any, xml: str, instance: Any, power_on: bool = True, pause: bool = False,
                      post_xml_callback: Callable[[], None] | None = None) -> Any:
        """Nova runs the callback between each new definition and its start."""
        domain = etree.fromstring(xml)
        handoff_path = f"source/host/@socket='{PLACEHOLDER_SOCKET}'"
        disks: list[str] = domain.xpath(f"devices/disk[{handoff_path}]/source/@name")
        if disks and domain.xpath(f"devices/disk[not({handoff_path} or readonly or @device='cdrom')]"):
            raise exception.BuildAbortException(instance_uuid=instance.uuid, reason=MIXED_DISKS_MESSAGE)

        def prepare_start() -> None:
            if post_xml_callback:
                post_xml_callback()
            if disks:
                self._adopt_domain(instance, disks)

        return super()._create_guest(context, xml, instance, power_on, pause, prepare_start)

    def _live_migration_monitor(self, context: Any, instance: Any, guest: Any, dest: str, post_method: Any,
                                recover_method: Any, block_migration: bool, migrate_data: Any,
                                *arguments: Any) -> None:
        # handoff-host sets the limit. It replaces any other after 100 ms, in which QEMU may have acted on it.
        if has_handoff_volume(migrate_data):
            guest.migrate_configure_max_downtime = lambda milliseconds: None
        super()._live_migration_monitor(context, instance, guest, dest, post_method, recover_method,
                                        block_migration, migrate_data, *arguments)

    def _detach_with_retry(self, guest: Any, instance_uuid: str, get_device_conf_func: Callable[..., Any],
                           device_name: str) -> None:
        def get_device_config(**options: Any) -> Any:
            config = get_device_conf_func(**options)
            # Nova cannot format a Unix host that it has parsed. libvirt finds the disk by its target.
            if getattr(config, "source_hosts", None) == [None]:
                config.source_hosts = []
            return config

        super()._detach_with_retry(guest, instance_uuid, get_device_config, device_name)

    def _adopt_domain(self, instance: Any, disks: list[str]) -> None:
        """In an evacuation, this fences the previous host."""
        request = volume_pb2.AdoptVmRequest(
            name=instance.name, host=self._host_name, external_management=vm_pb2.ExternalManagement(
                pause_deadline_ns=CONF.handoff.pause_deadline_ms * 10**6,
                converge_timeout_ns=CONF.handoff.converge_timeout_seconds * 10**9))
        deadline = time.monotonic() + FENCING_TIMEOUT_SECONDS
        while True:
            try:
                vm = self._client.execute("AdoptVm", request)
                break
            except HandoffError as error:
                if (error.code != "failed_precondition" or time.monotonic() > deadline
                        or not self._uses_handoff(instance)):
                    raise
                LOG.info("Waiting to adopt the domain: %s", error, instance=instance)
            time.sleep(RETRY_INTERVAL_SECONDS)
        for disk in set(disks) - set(vm.disks):
            self._client.execute("AttachVmDisk", self._make_disk_request(instance, disk))
        for disk in set(vm.disks) - set(disks):
            self._client.execute("DetachVmDisk", self._make_disk_request(instance, disk))

    def _has_guest_moved(self, instance: Any) -> bool:
        """For the end of libvirt's job. The two usual outcomes need no controller."""
        try:
            # The resume gate opens only after an abort.
            if self.get_info(instance).state == power_state.RUNNING:
                return False
        except exception.InstanceNotFound:
            return True
        return self._has_vm_moved(instance)

    def _has_vm_moved(self, instance: Any) -> bool:
        """Waits for the outcome of the handoff."""
        vm = self._client.wait_for_vm(
            instance.name, lambda vm: vm.state not in UNSETTLED_VM_STATES or self._is_elsewhere(vm))
        return vm is not None and self._is_elsewhere(vm)

    def _is_elsewhere(self, vm: volume_pb2.Vm) -> bool:
        return vm.host not in ("", self._host_name)

    def _uses_handoff(self, instance: Any) -> bool:
        return self._client.find("GetVm", instance.name) is not None

    def _wait_for_stop(self, instance: Any) -> None:
        """The disks of a domain that has just ended cannot change until its host has flushed them."""
        if self.instance_exists(instance) and self.get_info(instance).state == power_state.SHUTDOWN:
            request = volume_pb2.StopVmRequest(name=instance.name, expected_host=self._host_name)
            self._release(instance, "StopVm", request)

    def _make_disk_request(self, instance: Any, disk: str) -> volume_pb2.VmDiskRequest:
        return volume_pb2.VmDiskRequest(name=instance.name, disk=disk, expected_host=self._host_name)

    def _release(self, instance: Any, method: str, request: Any) -> None:
        """Does nothing if the VM is on another host, as after an evacuation."""
        # A rollback has nothing to release, and a delayed request could reach the guest of the next attempt.
        if instance.task_state != task_states.MIGRATING:
            self._client.execute(method, request, ignored_codes=("not_found", "aborted"))
