import os
import random
import signal

from harness.nbd_client import connect_to_export
from harness.polling import wait_until
from harness.programs import run_program

MIB = 1 << 20


def write_sparse_file(path, size, parts):
    with open(path, "wb") as file:
        file.truncate(size)
        for offset, data in parts.items():
            os.pwrite(file.fileno(), data, offset)
    return path


def test_every_format_imports_sparsely_and_exports_the_same_bytes(cluster, scratch_directory):
    parts = {0: random.randbytes(8192), MIB: bytes(4 * MIB), (5 << 30) - 4096: random.randbytes(2 * MIB)}
    raw_path = write_sparse_file(scratch_directory / "source", 6 << 30, parts)
    for image_format in ["raw", "qcow2", "qcow", "qed", "vdi", "vhdx", "vmdk", "vpc"]:
        path = raw_path
        if image_format != "raw":
            path = scratch_directory / f'json:a,b="c".{image_format}'
            options = {"qcow2": ["-c"], "vpc": ["-o", "force_size=on"]}.get(image_format, [])
            converted_path = scratch_directory / "converted"
            run_program("qemu-img", "convert", "-f", "raw", "-O", image_format, *options,
                        raw_path, converted_path)
            converted_path.rename(path)
        image = cluster.run_json("image", "import", image_format, path)
        assert (image["size"], image["data_bytes"]) == (6 << 30, 2 * MIB + 8192)
        export_path = scratch_directory / f"{image_format}.export"
        cluster.run_json("image", "export", image_format, export_path)
        run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", raw_path, export_path)
        assert export_path.stat().st_blocks * 512 < 3 * MIB


def test_a_clone_overlays_an_image_of_any_length(cluster, scratch_directory):
    contents = random.randbytes(MIB + 100)
    (scratch_directory / "base").write_bytes(contents)
    assert cluster.run_json("image", "import", "base", scratch_directory / "base")["size"] == MIB + 512
    assert "base" in cluster.expect_error("image", "import", "base", scratch_directory / "base")
    connect_to_export(cluster.attach_new_disk("clone", size="2M", base="base")).pwrite(b"x" * 512, 0)
    cluster.run_json("disk", "detach", "clone")
    cluster.run_json("disk", "export", "clone", scratch_directory / "clone")
    assert (scratch_directory / "clone").read_bytes() == b"x" * 512 + contents[512:] + bytes(MIB - 100)

    assert cluster.run_json("image", "show", "base")["clone_count"] == 1
    assert "clone" in cluster.expect_error("image", "delete", "base")
    cluster.run_json("disk", "delete", "clone")
    cluster.run_json("image", "delete", "base")
    assert cluster.run_json("image", "list") == {"images": []}


def test_an_image_that_refers_to_other_files_is_refused_without_opening_them(cluster, scratch_directory):
    for index, (image_format, options, expected_text) in enumerate([
        ("qcow2", "backing_file={other},backing_fmt=qcow2", "a backing file"),
        ("qcow2", "data_file={other}", "an external data file"),
        ("qcow", "backing_file={other},backing_fmt=qcow", "a backing file"),
        ("qed", "backing_file={other},backing_fmt=qed", "a backing file"),
        ("vmdk", "backing_file={other},backing_fmt=vmdk", "a backing file"),
        ("vmdk", "subformat=monolithicFlat", "extent files"),
        ("vmdk", "subformat=twoGbMaxExtentSparse", "extent files"),
    ]):
        directory = scratch_directory / str(index)
        directory.mkdir()
        image_path, other_path = directory / f"image.{image_format}", directory / "other"
        run_program("qemu-img", "create", "-f", image_format, other_path, "1M")
        run_program("qemu-img", "create", "-f", image_format, "-o", options.format(other=other_path),
                    image_path, "1M")
        # Opening a FIFO would block until the test times out.
        for path in set(directory.iterdir()) - {image_path}:
            path.unlink()
            os.mkfifo(path)
        for arguments in [[], ["--format", image_format]]:
            assert expected_text in cluster.expect_error("image", "import", "a", image_path, *arguments)
    assert cluster.run_json("image", "list") == {"images": []}
    assert cluster.run_json("image", "import", "a", image_path, "--format", "raw")["size"] < MIB


def test_a_differencing_vmdk_without_a_parent_file_name_is_refused(cluster, scratch_directory):
    path = scratch_directory / "child.vmdk"
    run_program("qemu-img", "create", "-f", "vmdk", path, "1M")
    contents = path.read_bytes()
    descriptor = contents[512:contents.index(b"\0", 512)]

    def write_parent_fields(parent_cid, uuid_assignment):
        text = descriptor.replace(b"parentCID=ffffffff", b"parentCID=" + parent_cid)
        text += b"ddb.uuid.parent" + uuid_assignment + b'\nddb.uuid.parentmodification="8e4bc96d"\n'
        path.write_bytes(contents[:512] + text + contents[512 + len(text):])

    null_uuid_assignment = b'="00000000-0000-0000-0000-000000000000"'
    for fields in [(b"ffffffff", b'="0a5c3e71-52d4-4b0e-9c11-7f20d6e8b943"'),
                   (b"ffffffff", b' = "00000000-0000-0000-0000-00000000000A"'),
                   (b"f00d1234", null_uuid_assignment)]:
        write_parent_fields(*fields)
        assert "differencing image" in cluster.expect_error("image", "import", "a", path)
    write_parent_fields(b"FFFFFFFF", null_uuid_assignment)
    assert cluster.run_json("image", "import", "a", path)["size"] == MIB


def test_bad_files_are_refused(cluster, scratch_directory):
    os.mkfifo(scratch_directory / "fifo")
    (scratch_directory / "empty").touch()
    corrupt_path = scratch_directory / "corrupt.qcow2"
    corrupt_path.write_bytes(b"QFI\xfb\0\0\0\3" + bytes(1000))
    for name, expected_text in [("missing", "No such file"), (".", "regular file"), ("fifo", "regular file"),
                                ("empty", "size=0"), ("corrupt.qcow2", "qemu-nbd: Failed")]:
        message = cluster.expect_error("image", "import", "a", scratch_directory / name)
        assert str(scratch_directory / name) in message and expected_text in message
    assert "vdi" in cluster.expect_error("image", "import", "a", corrupt_path, "--format=vdi")
    assert cluster.run_json("image", "list") == {"images": []}


def test_export_replaces_only_a_regular_file_and_only_with_force(cluster, scratch_directory):
    cluster.run_json("disk", "create", "data", "--size", "1M")
    path, fifo_path = scratch_directory / "file", scratch_directory / "fifo"
    path.write_bytes(b"previous")
    os.mkfifo(fifo_path)
    assert "--force" in cluster.expect_error("disk", "export", "data", path)
    assert "missing" in cluster.expect_error("disk", "export", "missing", path, "--force")
    assert "regular file" in cluster.expect_error("disk", "export", "data", fifo_path, "--force")
    assert path.read_bytes() == b"previous"
    cluster.run_json("disk", "export", "data", path, "--force")
    assert path.read_bytes() == bytes(MIB)
    assert set(scratch_directory.iterdir()) == {path, fifo_path}


def test_an_interrupted_import_leaves_no_image(make_cluster, scratch_directory):
    cluster = make_cluster().start("--storage-option", "device-bandwidth=4MiB/s")
    large_path, small_path = scratch_directory / "large", scratch_directory / "small"
    large_path.write_bytes(b"x" * 256 * MIB)
    small_path.write_bytes(b"x")
    with cluster.start_process("image", "import", "base", large_path) as process:
        assert process.stderr.readline().startswith("importing base: 0%")
        process.send_signal(signal.SIGINT)
        assert "interrupted" in process.communicate()[1]
    assert process.returncode == 1
    assert cluster.run_json("image", "list") == {"images": []}
    wait_until(lambda: "error" not in cluster.run_json("image", "import", "base", small_path, exit_code=None),
               "the name is free")
