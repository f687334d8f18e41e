"""Exports of snapshots and imports of disks, judged by qemu-img. They include docs/guides/backup.md."""

import json
import os
import random

import pytest

from harness.guides import run_guide_section
from harness.nbd_client import connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.programs import run_program

MIB = 1 << 20
SECTOR_SIZE = 512
MAX_DISK_SIZE = 16 << 40


@pytest.fixture
def cluster(make_cluster):
    return make_cluster().start("--hosts", 1)


def change_randomly(export, contents, generator, change_count=60):
    """Applies the same unaligned writes and discards to the disk and to `contents`, without a flush."""
    for _ in range(change_count):
        length = SECTOR_SIZE * generator.choice([1, 3, 8, 37, 300, 2500])
        offset = SECTOR_SIZE * generator.randrange((len(contents) - length) // SECTOR_SIZE + 1)
        kind = generator.choice(["data", "data", "zero_data", "trim", "zero"])
        data = generator.randbytes(length) if kind == "data" else bytes(length)
        if kind in ("trim", "zero"):
            getattr(export, kind)(length, offset)
        else:
            export.pwrite(data, offset)
        contents[offset:offset + length] = data


def assert_image_equals(path, image_format, contents):
    expected_path = path.with_name("expected.raw")
    expected_path.write_bytes(contents)
    run_program("qemu-img", "compare", "-f", "raw", "-F", image_format, expected_path, path)
    info = json.loads(run_program("qemu-img", "info", "--output=json", "-f", image_format, path).stdout)
    assert info["virtual-size"] == len(contents)
    if image_format == "qcow2":
        run_program("qemu-img", "check", path)


def set_backing_file(path, backing_path, backing_format):
    run_program("qemu-img", "rebase", "-u", "-b", backing_path, "-F", backing_format, path)


def test_the_guide_backs_up_and_restores_an_attached_clone(cluster, scratch_directory):
    generator = random.Random(1)
    contents = bytearray(generator.randbytes(5 * MIB + SECTOR_SIZE))
    cluster.import_image("base", contents)
    contents += bytes(12 * MIB - len(contents))
    export = connect_to_export(cluster.attach_new_disk("data", size="12M", base="base"))
    change_randomly(export, contents, generator)
    run_guide_section(cluster, "backup.md", "Full backup", scratch_directory)
    assert_image_equals(scratch_directory / "monday.qcow2", "qcow2", contents)

    change_randomly(export, contents, generator)
    run_guide_section(cluster, "backup.md", "Incremental backup", scratch_directory)
    changes_path = scratch_directory / "tuesday.qcow2"
    assert "only the changes" in cluster.expect_error("disk", "import", "restored", changes_path)
    run_guide_section(cluster, "backup.md", "Restore", scratch_directory)
    assert_image_equals(changes_path, "qcow2", contents)
    assert "backing file" in cluster.expect_error("disk", "import", "other", changes_path)
    whole_path = scratch_directory / "whole.qcow2"
    assert "already exists" in cluster.expect_error("disk", "import", "data", whole_path)

    cluster.run_json("disk", "detach", "data")
    cluster.run_json("disk", "delete", "data")
    cluster.run_json("snapshot", "delete", "tuesday")
    cluster.wait_for_success("image", "delete", "base")
    restored = connect_to_export(cluster.run_json("disk", "attach", "restored", "--host", "host-0"))
    assert restored.pread(restored.get_size(), 0) == contents
    change_randomly(restored, contents, generator)
    cluster.run_json("disk", "detach", "restored")
    cluster.run_json("disk", "export", "restored", scratch_directory / "restored.qcow2")
    assert_image_equals(scratch_directory / "restored.qcow2", "qcow2", contents)
    cluster.run_json("disk", "delete", "restored")
    wait_until(lambda: cluster.sum_storage_field("live_bytes") < MIB, "the imported data is freed")


def test_a_chain_of_incremental_files_equals_each_snapshot_of_a_growing_disk(cluster, scratch_directory):
    generator = random.Random(2)
    attachment = cluster.attach_new_disk("data", size="6M")
    contents = bytearray(6 * MIB)
    states = []
    for index in range(4):
        change_randomly(connect_to_export(attachment), contents, generator)
        cluster.run_json("snapshot", "create", f"s{index}", "--disk", "data")
        states.append(bytes(contents))
        contents += bytes(MIB + SECTOR_SIZE)
        cluster.run_json("disk", "resize", "data", "--size", len(contents))

    paths = [scratch_directory / f"s{index}" for index in range(4)]
    cluster.run_json("snapshot", "export", "s0", paths[0])
    assert paths[0].read_bytes() == states[0]
    for index, since_index in [(1, 0), (2, 1), (3, 0)]:
        cluster.run_json("snapshot", "export", f"s{index}", paths[index], "--since", f"s{since_index}")
        set_backing_file(paths[index], paths[since_index], "qcow2" if since_index else "raw")
        assert_image_equals(paths[index], "qcow2", states[index])

    export = ["snapshot", "export", "s1"]
    path = scratch_directory / "refused"
    assert "does not build on" in cluster.expect_error(*export, path, "--since", "s2")
    assert "missing" in cluster.expect_error(*export, path, "--since", "missing")
    assert "raw file" in cluster.expect_error(*export, path, "--since", "s0", "--format", "raw")
    assert "implies raw" in cluster.expect_error(*export, path.with_suffix(".raw"), "--since", "s0")
    assert not list(scratch_directory.glob("refused*")) + list(scratch_directory.glob(".handoff-*"))


def test_the_changes_of_the_largest_disk_omit_old_data_and_discarded_holes(cluster, scratch_directory):
    export = connect_to_export(cluster.attach_new_disk("data", size="16T"))
    write_flushed_data(export, 8 * MIB)
    write_flushed_data(export, 2 * MIB, 5 << 40)
    cluster.run_json("snapshot", "create", "old", "--disk", "data")
    for index in range(8):
        export.trim(2 << 30, (5 << 40) + (index - 4) * (2 << 30))
    last_sector = write_flushed_data(export, SECTOR_SIZE, MAX_DISK_SIZE - SECTOR_SIZE)
    cluster.run_json("snapshot", "create", "new", "--disk", "data")

    path = scratch_directory / "changes.qcow2"
    result = cluster.run_json("snapshot", "export", "new", path, "--since", "old")
    assert (result["data_bytes"], result["zero_bytes"]) == (len(last_sector), 2 * MIB)
    assert path.stat().st_blocks * 512 < 16 * MIB
    extents = json.loads(run_program("qemu-img", "map", "--output=json", path).stdout)
    ranges = [(extent["start"], extent["length"], extent["data"]) for extent in extents if extent["present"]]
    assert ranges == [(5 << 40, 2 * MIB, False), (MAX_DISK_SIZE - SECTOR_SIZE, SECTOR_SIZE, True)]


def test_each_disk_of_a_snapshot_is_listed_exported_cloned_and_reverted(cluster, scratch_directory):
    expected = {}
    for name in ["root", "data"]:
        expected[name] = write_flushed_data(connect_to_export(cluster.attach_new_disk(name, size="1M")), MIB)
        cluster.run_json("disk", "detach", name)
    cluster.run_json("vm", "create", "web", "--disk", "root", "data", "--driver", "workload", "--stopped")
    for name in ["first", "second"]:
        cluster.run_json("snapshot", "create", name, "--vm", "web")
    rows = cluster.run_text("snapshot", "list", "--vm", "web").stdout.splitlines()
    assert [row.split()[:4] for row in rows[1:]] == [["first", "web", "root,", "data"],
                                                     ["second", "web", "root,", "data"]]
    assert cluster.run_json("snapshot", "list", "--disk", "other") == {"snapshots": []}
    assert "one of --disk and --vm" in cluster.expect_error("snapshot", "create", "third", exit_code=2)

    path = scratch_directory / "export"
    assert "first/root, first/data" in cluster.expect_error("snapshot", "export", "first", path)
    cluster.run_json("snapshot", "export", "first/data", path)
    assert path.read_bytes() == expected["data"]
    changes = cluster.run_json("snapshot", "export", "second/data", path, "--force", "--since", "first")
    assert (changes["data_bytes"], changes["zero_bytes"]) == (0, 0)

    cluster.run_json("disk", "create", "clone", "--snapshot", "first/root")
    clone = connect_to_export(cluster.run_json("disk", "attach", "clone", "--host", "host-0"))
    write_flushed_data(clone, 4096)
    cluster.run_json("disk", "detach", "clone")
    cluster.run_json("disk", "revert", "clone", "--snapshot", "first/root")
    assert cluster.run_json("disk", "flatten", "clone")["parent_snapshot"] == ""
    cluster.run_json("disk", "export", "clone", path, "--force")
    assert path.read_bytes() == expected["root"]


def test_an_export_to_a_full_file_system_fails_and_leaves_no_file(make_file_system, make_cluster, tmp_path):
    file_system = make_file_system(tmp_path / "small", size=16 * MIB)
    cluster = make_cluster().start("--hosts", 1)
    export = connect_to_export(cluster.attach_new_disk("data"))
    cluster.run_json("snapshot", "create", "empty", "--disk", "data")
    write_flushed_data(export, 20 * MIB)
    cluster.run_json("snapshot", "create", "large", "--disk", "data")
    path = file_system.path / "large.qcow2"
    for options in [(), ("--since", "empty")]:
        error = cluster.run_json("snapshot", "export", "large", path, *options, exit_code=1)["error"]
        assert error["code"] == "no_space" and str(path) in error["message"]
        assert [entry.name for entry in file_system.path.iterdir()] == ["lost+found"]
    cluster.wait_for_success("snapshot", "delete", "large")


def test_an_incremental_export_fails_if_its_marker_does_not_fit(make_file_system, make_cluster, tmp_path):
    file_system = make_file_system(tmp_path / "small", size=16 * MIB)
    cluster = make_cluster().start("--hosts", 1)
    export = connect_to_export(cluster.attach_new_disk("data"))
    for name in ("monday", "tuesday"):
        write_flushed_data(export, 64 * 1024)
        cluster.run_json("snapshot", "create", name, "--disk", "data")
    filler_path, path = file_system.path / "filler", file_system.path / "tuesday.qcow2"
    with filler_path.open("wb", buffering=0) as filler, pytest.raises(OSError):
        while True:
            os.posix_fallocate(filler.fileno(), filler_path.stat().st_size, 4096)

    # The first export that succeeds has the least space that suffices.
    arguments = ("snapshot", "export", "tuesday", path, "--since", "monday")
    while "error" in cluster.run_json(*arguments, exit_code=None):
        assert not path.exists()
        os.truncate(filler_path, filler_path.stat().st_size - 4096)
    assert "only the changes" in cluster.expect_error("disk", "import", "restored", path)
