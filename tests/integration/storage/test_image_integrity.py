"""An import or export is exact or refused."""

import bz2
import gzip
import lzma
import mmap
import os
import random
import signal
import struct
import subprocess
import tarfile
import zipfile

import pytest

from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.programs import run_program

MIB = 1 << 20


@pytest.fixture
def cluster(make_cluster):
    return make_cluster().start("--hosts", 1)


def convert_image(directory, contents, image_format, *options):
    raw_path, image_path = directory / "source.raw", directory / f"source.{image_format}"
    raw_path.write_bytes(contents)
    run_program("qemu-img", "convert", "-f", "raw", "-O", image_format, *options, raw_path, image_path)
    return image_path


def import_and_read(cluster, path, *options):
    """Returns the contents of the imported image, or None if the import is refused."""
    if "error" in cluster.run_json("image", "import", "imported", path, *options, exit_code=None):
        return None
    export_path = path.parent / "imported.raw"
    cluster.run_json("image", "export", "imported", export_path, "--force")
    cluster.run_json("image", "delete", "imported")
    return export_path.read_bytes()


def import_during_write(cluster, path, write):
    """Returns the standard error of an import that is suspended while `write` runs."""
    with cluster.start_process("image", "import", "a", path) as process:
        assert process.stderr.readline().startswith("importing a: 0%")
        process.send_signal(signal.SIGSTOP)
        write()
        process.send_signal(signal.SIGCONT)
        return process.communicate()[1]


@pytest.mark.parametrize("image_format, options", [
    ("qcow", []), ("qcow", ["-c"]), ("qcow2", []), ("qcow2", ["-c"]), ("qcow2", ["-o", "extended_l2=on"]),
    ("qcow2", ["-o", "compat=0.10,cluster_size=4096"]), ("qed", []), ("vdi", []),
    ("vhdx", ["-o", "block_size=1M"]), ("vmdk", []), ("vmdk", ["-o", "subformat=streamOptimized"]),
    ("vpc", ["-o", "force_size=on"]), ("vpc", ["-o", "force_size=on,subformat=fixed"]),
])
def test_a_truncated_image_is_refused_unless_its_data_is_complete(cluster, scratch_directory, image_format,
                                                                  options):
    contents = random.randbytes(3 * MIB).hex().encode()
    raw_path, path = scratch_directory / "source.raw", scratch_directory / f"source.{image_format}"
    raw_path.write_bytes(contents)
    # QEMU 7.2 reports a failure after it has written a complete compressed qcow image.
    subprocess.run(["qemu-img", "convert", "-f", "raw", "-O", image_format, *options, raw_path, path])
    assert import_and_read(cluster, path) == contents
    image = path.read_bytes()
    sizes = {len(image) - missing_size for missing_size in [1, 512, 4096, 20000, 65536]}
    sizes |= {random.randrange(len(image)), len(image) // 2 // 65536 * 65536, 4096}
    if image_format == "qcow":
        l1_offset, = struct.unpack_from(">Q", image, 40)
        sizes.add(struct.unpack_from(">Q", image, l1_offset + 8)[0])
    for size in sorted(sizes, reverse=True):
        os.truncate(path, size)
        is_exact_or_refused = import_and_read(cluster, path) in [None, contents]
        assert is_exact_or_refused, f"{size=} of {len(image)}"


@pytest.mark.parametrize("is_marked", [False, True])
def test_an_inconsistent_qcow2_image_is_refused(cluster, scratch_directory, is_marked):
    path = convert_image(scratch_directory, random.randbytes(MIB), "qcow2")
    image = bytearray(path.read_bytes())
    if is_marked:
        image[79] |= 2
    else:
        l1_offset, = struct.unpack_from(">Q", image, 40)
        l2_offset = struct.unpack_from(">Q", image, l1_offset)[0] & ~(1 << 63)
        image[l2_offset:l2_offset + 8] = image[l2_offset + 8:l2_offset + 16]
    path.write_bytes(image)
    assert "qemu-img check" in cluster.expect_error("image", "import", "a", path)


@pytest.mark.parametrize("subformat", ["dynamic", "fixed"])
def test_a_vhd_has_the_size_in_its_footer(cluster, scratch_directory, subformat):
    contents = random.randbytes(4 * MIB)
    image = bytearray(convert_image(scratch_directory, contents, "vpc", "-o",
                                    f"force_size=on,subformat={subformat}").read_bytes())
    footer = image[-512:]
    footer[28:32], footer[56:60], footer[64:68] = b"vbox", struct.pack(">HBB", 120, 4, 17), bytes(4)
    footer[64:68] = struct.pack(">I", ~sum(footer) & 0xFFFFFFFF)
    image[-512:] = footer
    if subformat == "dynamic":
        image[:512] = footer
    path = scratch_directory / "disk.VHD"
    path.write_bytes(image)
    assert import_and_read(cluster, path) == contents


def test_the_contents_never_select_the_format(cluster, scratch_directory):
    contents = random.randbytes(MIB)
    for image_format, options in [("qcow2", []), ("vpc", ["-o", "force_size=on,subformat=fixed"])]:
        image = convert_image(scratch_directory, contents, image_format, *options).read_bytes()
        for name in ["backup", "backup.raw", "backup.img", "backup.vdi"]:
            path = scratch_directory / name
            path.write_bytes(image)
            assert f"--format {image_format}" in cluster.expect_error("image", "import", "a", path)
        assert import_and_read(cluster, path, "--format", "raw") == image
        assert import_and_read(cluster, path, "--format", image_format) == contents
    path.write_bytes(contents)
    assert "--format raw" in cluster.expect_error("image", "import", "a", path)

    cluster.run_json("disk", "create", "data", "--size", "1M")
    assert "raw" in cluster.expect_error("disk", "export", "data", scratch_directory / "backup.vmdk")


def test_an_archive_is_refused(cluster, scratch_directory):
    image_path, path = convert_image(scratch_directory, bytes(MIB), "qcow2"), scratch_directory / "download"

    def assert_is_refused(container):
        assert f"a {container} signature" in cluster.expect_error("image", "import", "a", path)

    for container, module in [("gzip", gzip), ("bzip2", bz2), ("xz", lzma)]:
        path.write_bytes(module.compress(image_path.read_bytes()))
        assert_is_refused(container)
    with zipfile.ZipFile(path, "w") as archive:
        archive.write(image_path, "image")
    assert_is_refused("zip")
    with tarfile.open(path, "w") as archive:
        archive.add(image_path, "image")
    assert_is_refused("tar")
    assert import_and_read(cluster, path, "--format", "raw") == path.read_bytes()


def test_rare_variants_of_archives_are_refused(cluster, scratch_directory):
    (scratch_directory / "disk").write_bytes(random.randbytes(MIB))
    for command in ["pzstd -qc disk", "lz4 -qcl disk", "tar --format=v7 -c disk", "echo disk | cpio -o"]:
        subprocess.run(f"{command} >download", shell=True, check=True, cwd=scratch_directory)
        assert " signature" in cluster.expect_error("image", "import", "a", scratch_directory / "download")
    # Brotli has no signature.
    path = (scratch_directory / "disk").rename(scratch_directory / "disk.raw.BR")
    assert "file name implies an archive" in cluster.expect_error("image", "import", "a", path)


def test_the_first_sector_of_a_fixed_vhd_is_only_data(cluster, scratch_directory):
    options = ["-o", "force_size=on"]
    inner_image = convert_image(scratch_directory, random.randbytes(MIB), "vpc", *options).read_bytes()
    contents = inner_image.ljust(8 * MIB, b"x")
    path = convert_image(scratch_directory, contents, "vpc", *options, "-o", "subformat=fixed")
    is_exact = import_and_read(cluster, path) == contents
    assert is_exact
    os.truncate(path, len(contents))
    assert "truncated" in cluster.expect_error("image", "import", "a", path)


@pytest.mark.parametrize("compression", ["zlib", "zstd"])
def test_a_qcow2_image_may_end_with_its_last_compressed_byte(cluster, scratch_directory, compression):
    path = scratch_directory / "backup.qcow2"
    run_program("qemu-img", "create", "-f", "qcow2", "-o", f"compression_type={compression}", path, "64k")
    run_program("qemu-io", "-c", "write -c -P 7 0 64k", path)
    size = path.stat().st_size
    assert size % 512 != 0
    assert import_and_read(cluster, path) == b"\7" * 65536
    os.truncate(path, size - 1)
    assert "truncated" in cluster.expect_error("image", "import", "a", path)


def write_and_restore_time(path, _):
    status = path.stat()
    with open(path, "r+b") as file:
        file.write(b"y")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def write_through_mapping(_, mapping):
    mapping[0] = 0


@pytest.mark.parametrize("write", [write_and_restore_time, write_through_mapping])
def test_a_write_that_keeps_the_modification_time_is_refused(make_cluster, scratch_directory, write):
    cluster = make_cluster().start("--hosts", 1, "--storage-option", "device-bandwidth=32MiB/s")
    path = scratch_directory / "disk.raw"
    path.write_bytes(b"x" * 128 * MIB)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        error = import_during_write(cluster, path, lambda: write(path, mapping))
    assert "modified during the import" in error


def test_a_file_that_is_being_written_is_refused(make_cluster, scratch_directory):
    cluster = make_cluster().start("--hosts", 1, "--storage-option", "device-bandwidth=32MiB/s")
    path, socket_path = scratch_directory / "disk.raw", scratch_directory / "nbd.sock"
    path.write_bytes(b"x" * 128 * MIB)
    with subprocess.Popen(["qemu-nbd", "-f", "raw", "--pid-file", scratch_directory / "pid", "--socket",
                           f"/proc/self/cwd/{socket_path.name}", path], cwd=scratch_directory) as writer:
        try:
            wait_until((scratch_directory / "pid").exists, "qemu-nbd has opened the file")
            assert "locked" in cluster.expect_error("image", "import", "a", path)
        finally:
            writer.terminate()
    with open(path, "r+b", buffering=0) as file:
        assert "modified during the import" in import_during_write(cluster, path, lambda: file.write(b"y"))
    assert cluster.run_json("image", "list") == {"images": []}


def test_the_export_of_a_disk_that_changes_is_refused(cluster, scratch_directory):
    connection = connect_to_export(cluster.attach_new_disk("data", size="128M"))
    for offset in range(0, 128 * MIB, MIB):
        connection.pwrite(b"x" * MIB, offset)
    connection.flush()
    path = scratch_directory / "export.raw"
    with cluster.start_process("disk", "export", "data", path) as process:
        assert process.stderr.readline().startswith("exporting data: ")
        process.send_signal(signal.SIGSTOP)
        connection.pwrite(b"y" * 512, 0)
        connection.flush()
        process.send_signal(signal.SIGCONT)
        assert "written or acquired during the export" in process.communicate()[1]
    assert process.returncode == 1 and not path.exists()
    cluster.run_json("disk", "export", "data", path)
    assert path.read_bytes()[:1024] == b"y" * 512 + b"x" * 512


def test_concurrent_exports_share_a_slow_link(make_cluster, scratch_directory):
    """Without a common limit, the reads of all exports would need more than their timeout of 30 s."""
    cluster = make_cluster().start("--hosts", 1)
    contents = random.randbytes(16 * MIB)
    cluster.import_image("base", contents)
    cluster.kill_nodes("controller-0")
    cluster.start("--controller-option", "link-bandwidth=4MiB/s")
    paths = [scratch_directory / f"{index}.raw" for index in range(6)]
    processes = [cluster.start_process("image", "export", "base", path) for path in paths]
    errors = [process.communicate()[1] for process in processes]
    assert [process.returncode for process in processes] == [0] * len(paths), errors
    assert all(path.read_bytes() == contents for path in paths)
