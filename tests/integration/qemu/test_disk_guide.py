"""The commands of docs/guides/disks.md."""

import signal

import pytest

from harness.guides import run_guide_section
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.qemu import QemuGuest, start_qemu_cluster, write_qemu_program

GIB = 1 << 30


def test_an_attached_disk_grows_and_becomes_an_image(cluster, tmp_path):
    cluster.import_image("base", b"b" * 8192)
    attachment = cluster.attach_new_disk("web-root", size="1G", base="base")
    old_export = connect_to_export(attachment)
    old_export.pwrite(b"u" * 4096, 4096)
    run_guide_section(cluster, "disks.md", "Grow a disk", tmp_path)
    assert old_export.pread(8192, 0) == b"b" * 4096 + b"u" * 4096
    last_block = write_flushed_data(connect_to_export(attachment), 4096, 200 * GIB - 4096)

    assert "attached to host host-0" in cluster.expect_error("image", "create", "early", "--disk", "web-root")
    cluster.run_json("disk", "detach", "web-root")
    run_guide_section(cluster, "disks.md", "Make an image from a disk", tmp_path)
    clone = connect_to_export(cluster.run_json("disk", "attach", "web-2-root", "--host", "host-1"))
    assert clone.pread(8192, 0) == b"b" * 4096 + b"u" * 4096
    assert clone.pread(8192, 200 * GIB - 8192) == bytes(4096) + last_block
    assert cluster.run_json("image", "show", "web-template")["data_bytes"] == 3 * 4096


@pytest.mark.parametrize("version", [7, 10])
def test_a_running_guest_sees_its_idle_and_its_busy_disk_grow(make_cluster, tmp_path, version):
    cluster = start_qemu_cluster(make_cluster(), program=write_qemu_program(tmp_path / "qemu", version))
    guest = QemuGuest(cluster, loglevel=6)

    def resize_disks(size):
        for name, device in [("raw", "vda"), ("root", "vdb")]:
            cluster.run_json("disk", "resize", name, "--size", size)
            message = f"[{device}] new size: {size // 512} 512-byte"
            wait_until(lambda: message in guest.read_console(), f"the guest prints {message}")
        guest.wait_for_progress()

    resize_disks(2 * GIB)
    guest.migrate_to("host-1")
    resize_disks(100 * GIB)
    cluster.kill_nodes("host-1", signal_number=signal.SIGTERM)
    cluster.start()
    guest.assert_runs_only_on("host-1")
    assert connect_to_export(cluster.run_json("disk", "show", "raw")["owner"]).get_size() == 100 * GIB
    guest.assert_file_system_is_clean()
