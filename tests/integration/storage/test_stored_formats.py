"""A cluster directory that an earlier release wrote must open whole.

To write the archive of a new release, run this in tests/:
  HANDOFF_BUILD_DIR=RELEASE_BUILD PYTHONPATH=support \\
    python3 integration/storage/test_stored_formats.py ARCHIVE.tar.xz
"""

import sys

import pytest

from harness.cluster_archives import connect_to_owner, extract_archive, isolate_cluster, write_archive
from harness.nbd_client import connect_to_export, write_flushed_data

SECTOR_SIZE = 512
SECTOR_COUNT = 2048
# (first sector, sector count, version). Version 0 is a discard.
CHECKPOINTED_WRITES = [(sector, 1 + sector % 5, 2) for sector in range(0, 1500, 9)] + [(100, 300, 0)]
REPLAYED_WRITES = [(200, 17, 3), (900, 64, 0)]
UNFLUSHED_WRITES = [(905, 3, 4)]
ALL_WRITES = CHECKPOINTED_WRITES + REPLAYED_WRITES + UNFLUSHED_WRITES
CLONE_WRITES = [(95, 10, 6), (450, 20, 0)]
IOPS_LIMIT = 5000


def generate_sectors(first_sector, sector_count, version):
    return b"".join(f"{sector:8}{version:8}".encode() * (SECTOR_SIZE // 16) if version else bytes(SECTOR_SIZE)
                    for sector in range(first_sector, first_sector + sector_count))


def compute_clone_contents(writes):
    contents = bytearray(generate_sectors(0, SECTOR_COUNT, 1))
    for first_sector, sector_count, version in writes:
        offset = first_sector * SECTOR_SIZE
        contents[offset:offset + sector_count * SECTOR_SIZE] = generate_sectors(first_sector, sector_count,
                                                                                version)
    return contents


def send_writes(export, writes):
    for first_sector, sector_count, version in writes:
        if version:
            export.pwrite(generate_sectors(first_sector, sector_count, version), first_sector * SECTOR_SIZE)
        else:
            export.trim(sector_count * SECTOR_SIZE, first_sector * SECTOR_SIZE)


def populate_cluster(cluster):
    cluster.start("--no-tls").import_image("base", compute_clone_contents([]))
    cluster.run_json("rollout", "--exec", "true", "--wait-for", "exit", "--log-dir", cluster.directory)
    cluster.run_json("disk", "create", "root", "--size", "1M", "--base", "base")
    cluster.run_json("vm", "create", "web", "--disk", "root", "--driver", "workload",
                     "--workload=read_share=1", "--workload=working_set=64K")
    cluster.run_json("vm", "stop", "web")
    export = connect_to_export(cluster.attach_new_disk("data", "host-0", "1M", "base"))
    send_writes(export, CHECKPOINTED_WRITES)
    cluster.run_json("snapshot", "create", "checkpoint", "--disk", "data")
    cluster.run_json("disk", "limit", "data", "--iops", IOPS_LIMIT)
    cluster.run_json("disk", "create", "clone", "--snapshot", "checkpoint")
    clone_export = connect_to_export(cluster.run_json("disk", "attach", "clone", "--host", "host-0"))
    send_writes(clone_export, CLONE_WRITES)
    cluster.run_json("disk", "detach", "clone")
    cluster.wait_until_replicas_match()
    cluster.run_json("host", "cordon", "host-1")
    # A restart moves each index into table files. storage-2 then misses the remaining writes.
    cluster.stop()
    export = connect_to_owner(cluster.start(), "data")
    cluster.kill_nodes("storage-2")
    send_writes(export, REPLAYED_WRITES)
    export.flush()
    send_writes(export, UNFLUSHED_WRITES)
    cluster.stop()


def read_disk(cluster, name):
    path = cluster.directory / f"{name}.raw"
    cluster.wait_for_success("disk", "export", name, path)
    return path.read_bytes()


@pytest.mark.parametrize("release", ["0.1.0", "3101ec1", "0.2.0", "0.3.0"])
def test_the_records_and_data_of_a_release_open_whole(make_cluster, release):
    cluster = make_cluster()
    extract_archive(cluster, f"cluster-{release}")
    with isolate_cluster(cluster):
        cluster.start()
        assert cluster.list_cordoned_hosts() == ["host-1"]
        assert cluster.run_json("rollout", "list")["rollouts"][0]["progress"] == "2/2 done"
        assert cluster.run_json("vm", "show", "web")["state"] == "stopped"
        assert read_disk(cluster, "root") == compute_clone_contents([])

        export = connect_to_owner(cluster, "data")
        assert export.pread(SECTOR_COUNT * SECTOR_SIZE, 0) == compute_clone_contents(ALL_WRITES)
        new_writes = [(898, 9, 5)]
        send_writes(export, new_writes)
        cluster.run_json("disk", "detach", "data")
        cluster.wait_until_replicas_match()
        cluster.kill_nodes("storage-0")
        assert read_disk(cluster, "data") == compute_clone_contents(ALL_WRITES + new_writes)

        cluster.start().run_json("vm", "start", "web")
        cluster.wait_for_requests("web")

        cluster.run_json("disk", "resize", "data", "--size", "64G")
        export = connect_to_export(cluster.run_json("disk", "attach", "data", "--host", "host-0"))
        assert write_flushed_data(export, SECTOR_SIZE, 63 << 30) == export.pread(SECTOR_SIZE, 63 << 30)
        assert export.pread(SECTOR_COUNT * SECTOR_SIZE, 0) == compute_clone_contents(ALL_WRITES + new_writes)


@pytest.mark.parametrize("release", ["0.3.0"])
def test_the_snapshots_clones_and_limits_of_a_release_open_whole(make_cluster, release):
    cluster = make_cluster()
    extract_archive(cluster, f"cluster-{release}")
    with isolate_cluster(cluster):
        cluster.start()
        assert cluster.wait_for_success("disk", "show", "data")["limits"]["iops"] == IOPS_LIMIT
        snapshot_path = cluster.directory / "checkpoint.raw"
        cluster.wait_for_success("snapshot", "export", "checkpoint", snapshot_path)
        assert snapshot_path.read_bytes() == compute_clone_contents(CHECKPOINTED_WRITES)
        export = connect_to_export(cluster.run_json("disk", "attach", "clone", "--host", "host-0"))
        clone_contents = compute_clone_contents(CHECKPOINTED_WRITES + CLONE_WRITES)
        assert export.pread(SECTOR_COUNT * SECTOR_SIZE, 0) == clone_contents

        cluster.run_json("disk", "detach", "clone")
        cluster.run_json("disk", "revert", "clone", "--snapshot", "checkpoint")
        cluster.run_json("snapshot", "delete", "checkpoint")
        assert read_disk(cluster, "clone") == compute_clone_contents(CHECKPOINTED_WRITES)
        export = connect_to_owner(cluster, "data")
        assert export.pread(SECTOR_COUNT * SECTOR_SIZE, 0) == compute_clone_contents(ALL_WRITES)


if __name__ == "__main__":
    write_archive(sys.argv[1], populate_cluster)
