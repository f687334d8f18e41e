"""Cinder's volumes as handoff disks. A connection is only the disk's name: the compute driver attaches it."""

import hashlib
from typing import Any

from cinder import coordination, exception
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg

from handoff_api.api import controller_pb2, disk_traffic_pb2, snapshot_pb2, volume_pb2
from handoff_api.protocol import disk_limits_pb2, host_pb2
from handoff_openstack.client import DEFAULT_CONFIG_PATH, Client, HandoffError

GIB = 1 << 30
REPLICA_COUNT = 3
# A migration can start between the wait for the previous one and the request.
MAX_RESIZE_ATTEMPT_COUNT = 5
# The field of DiskLimits for each key of Cinder's QoS specs.
LIMIT_FIELDS = {f"{direction}_{unit}_sec{suffix}": burst_prefix + direction_prefix + field
                for direction, direction_prefix in [("total", ""), ("read", "read_"), ("write", "write_")]
                for unit, field in [("iops", "iops"), ("bytes", "bytes_per_second")]
                for suffix, burst_prefix in [("", ""), ("_max", "burst_")]}
OPTIONS = [cfg.StrOpt("handoff_config", default=DEFAULT_CONFIG_PATH,
                      help="Config file of the handoff program, with an operator's certificate.")]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


def parse_limits(volume_type_id: str) -> disk_limits_pb2.DiskLimits:
    """Returns the volume type's back-end QoS specs."""
    limits = disk_limits_pb2.DiskLimits()
    qos = volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    if qos and qos["consumer"] != "front-end":
        for key, value in qos["specs"].items():
            if key not in LIMIT_FIELDS or not value.isdecimal():
                raise exception.InvalidQoSSpecs(
                    reason=f"{qos['name']} has {key}={value}, but handoff accepts only "
                    f"whole numbers for {', '.join(LIMIT_FIELDS)}")
            setattr(limits, LIMIT_FIELDS[key], int(value))
    return limits


def format_base_image_name(image_meta: dict[str, Any]) -> str:
    """Glance's clients can choose an ID, also that of a purged image, so the name covers the contents too.

    An image at an external location has no hash.
    """
    identity = [str(image_meta.get(key)) for key in ("os_hash_value", "checksum", "owner", "created_at")]
    return f"glance-{image_meta['id']}-{hashlib.sha256(repr(identity).encode()).hexdigest()[:16]}"


class HandoffDriver(driver.VolumeDriver):  # type: ignore[misc]
    """Disks and snapshots have Cinder's names, such as volume-ID, so the driver keeps no state."""

    VERSION = "0.3.1"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        self._client = Client(self.configuration.handoff_config)

    def check_for_setup_error(self) -> None:
        self._client.query("CheckLeader", host_pb2.Empty())

    def get_volume_stats(self, refresh: bool = False) -> dict[str, Any]:
        status = self._client.query("GetClusterStatus", host_pb2.Empty())
        free_bytes = max(status.storage_capacity_bytes - status.storage_used_bytes, 0)
        return {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "handoff",
            "vendor_name": "handoff", "driver_version": self.VERSION, "storage_protocol": "handoff",
            "total_capacity_gb": round(status.storage_capacity_bytes / REPLICA_COUNT / GIB, 2),
            "free_capacity_gb": round(free_bytes / REPLICA_COUNT / GIB, 2),
            "provisioned_capacity_gb": round(status.provisioned_bytes / GIB, 2),
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True, "QoS_support": True, "online_extend_support": True,
            "multiattach": False, "shared_targets": False}

    def create_volume(self, volume: Any) -> None:
        self._create_disk(volume)

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        self._create_disk(volume, snapshot=snapshot.name)

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        name = f"clone-{volume.id}"
        self._create_snapshot(name, src_vref.name)
        try:
            self._create_disk(volume, snapshot=name)
        finally:
            self._delete_object("DeleteSnapshot", name)

    def clone_image(self, context: Any, volume: Any, image_location: Any, image_meta: dict[str, Any],
                    image_service: Any) -> tuple[None, bool]:
        # Cinder verifies the signature, and then calls copy_image_to_volume.
        if "img_signature" in image_meta.get("properties", {}):
            return None, False
        name = self._import_base_image(context, volume, image_service, image_meta["id"])
        self._create_disk(volume, base_image=name)
        return None, True

    def copy_image_to_volume(self, context: Any, volume: Any, image_service: Any, image_id: str) -> None:
        name = self._import_base_image(context, volume, image_service, image_id)
        self._replace_disk(volume, base_image=name)

    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any, image_meta: Any) -> None:
        if volume.volume_attachment:
            raise exception.InvalidVolume(reason=f"{volume.name} is attached; upload a clone of it instead")
        with image_utils.temporary_dir() as directory:
            path = f"{directory}/volume.raw"
            self._client.run_program("disk", "export", volume.name, path)
            volume_utils.upload_volume(context, image_service, image_meta, path, volume, run_as_root=False)

    def delete_volume(self, volume: Any) -> None:
        try:
            self._delete_object("DeleteDisk", volume.name)
        except HandoffError as error:
            if error.code != "failed_precondition":
                raise
            raise exception.VolumeIsBusy(message=str(error)) from error

    def extend_volume(self, volume: Any, new_size: int) -> None:
        request = volume_pb2.ResizeDiskRequest(name=volume.name, size=new_size * GIB)
        vm_name = self._client.query("GetDisk", controller_pb2.NameRequest(name=volume.name)).vm
        for attempt in range(1, MAX_RESIZE_ATTEMPT_COUNT + 1):
            if vm_name:
                self._client.wait_for_vm(vm_name, lambda vm: not vm.migration_id)
            ignored_codes = ("failed_precondition",) if attempt < MAX_RESIZE_ATTEMPT_COUNT else ()
            if self._client.execute("ResizeDisk", request, ignored_codes) is not None:
                return

    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        if host["host"] != volume.host:
            return False
        self._limit_disk(volume.name, parse_limits(new_type["id"]))
        return True

    def create_snapshot(self, snapshot: Any) -> None:
        self._create_snapshot(snapshot.name, snapshot.volume_name)

    def delete_snapshot(self, snapshot: Any) -> None:
        self._delete_object("DeleteSnapshot", snapshot.name)

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        request = snapshot_pb2.RevertDiskRequest(name=volume.name, snapshot=snapshot.name)
        disk = self._client.find("GetDisk", volume.name)
        record = self._client.query("GetSnapshot", controller_pb2.NameRequest(name=snapshot.name))
        if disk and disk.create_time_ns < record.create_time_ns:
            self._client.execute("RevertDisk", request)
        else:
            # A rebuild has replaced the disk since the snapshot.
            self._replace_disk(volume, snapshot=snapshot.name)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A revert never leaves a mixture of both contents."""
        return False

    def initialize_connection(self, volume: Any, connector: Any) -> dict[str, Any]:
        return {"driver_volume_type": "handoff",
                "data": {"name": volume.name, "volume_id": volume.id, "discard": True}}

    def terminate_connection(self, volume: Any, connector: Any, **options: Any) -> None:
        """A connection has no state here."""

    def create_export(self, context: Any, volume: Any, connector: Any) -> None:
        """Each host exports the disks of its own guests."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """See create_export."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """See create_export."""

    def _create_disk(self, volume: Any, base_image: str = "", snapshot: str = "") -> None:
        if volume.encryption_key_id:
            raise exception.InvalidVolumeType(reason="handoff does not support encrypted volumes")
        limits = parse_limits(volume.volume_type_id)
        request = volume_pb2.CreateDiskRequest(name=volume.name, size=volume.size * GIB,
                                               base_image=base_image, snapshot=snapshot)
        self._client.execute("CreateDisk", request, ignored_codes=("already_exists",))
        if limits.ListFields():
            self._limit_disk(volume.name, limits)

    def _replace_disk(self, volume: Any, base_image: str = "", snapshot: str = "") -> None:
        # A rejection must precede the deletion.
        parse_limits(volume.volume_type_id)
        self._delete_object("DeleteDisk", volume.name)
        self._create_disk(volume, base_image, snapshot)

    def _create_snapshot(self, name: str, disk: str) -> None:
        request = snapshot_pb2.CreateSnapshotRequest(name=name, disk=disk)
        self._client.execute("CreateSnapshot", request, ignored_codes=("already_exists",))

    def _limit_disk(self, name: str, limits: disk_limits_pb2.DiskLimits) -> None:
        request = disk_traffic_pb2.SetDiskLimitsRequest(name=name, limits=limits, replaces_all=True)
        self._client.execute("SetDiskLimits", request)

    def _delete_object(self, method: str, name: str) -> None:
        self._client.execute(method, controller_pb2.NameRequest(name=name), ignored_codes=("not_found",))

    def _import_base_image(self, context: Any, volume: Any, image_service: Any, image_id: str) -> str:
        """Returns the name of the base image, which only its first volume downloads."""
        name = format_base_image_name(image_service.show(context, image_id))
        with coordination.COORDINATOR.get_lock(f"handoff-{name}"):
            if not self._client.find("GetImage", name):
                with image_utils.temporary_file() as path:
                    # This rejects images that refer to other files.
                    image_utils.fetch_to_raw(context, image_service, image_id, path,
                                             self.configuration.volume_dd_blocksize, size=volume.size,
                                             run_as_root=False)
                    self._client.run_program("image", "import", name, path, "--format", "raw")
        image_utils.check_virtual_size(self._client.find("GetImage", name).size, volume.size, image_id)
        return name
