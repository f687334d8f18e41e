"""The main job on a pool of 40 servers, with clones of a sparse image of 20 GiB that has data in every log.

To write the archive of a release, run this in tests/:
  HANDOFF_BUILD_DIR=RELEASE_BUILD PYTHONPATH=support \\
    python3 integration/storage/test_large_pool.py ARCHIVE.tar.xz
"""

import sys

import pytest

from harness.cluster import LONG_HANDOFF_LIMITS
from harness.cluster_archives import connect_to_owner, extract_archive, isolate_cluster, write_archive
from harness.nbd_client import MIB, connect_to_export
from harness.polling import wait_until
from harness.programs import get_program_path, run_program

pytestmark = pytest.mark.default_thresholds

POOL_ARGUMENTS = ("--storage", 40, "--storage-option=shards=1", "--storage-option=capacity=1G")
IMAGE_ID = 5
IMAGE_SIZE = 20 << 30
IMAGE_LOG_COUNT = 32
SEGMENT_SIZE = 4 * MIB
STRIPE_SIZE = IMAGE_LOG_COUNT * SEGMENT_SIZE
EXTENT_SIZE = 8192
# Each extent spans the boundary of two logs. They are in the second, a middle and the last stripe.
EXTENT_OFFSETS = [stripe_offset + index * SEGMENT_SIZE - EXTENT_SIZE // 2
                  for stripe_offset in (2 * STRIPE_SIZE, IMAGE_SIZE // 2, IMAGE_SIZE - STRIPE_SIZE)
                  for index in range(IMAGE_LOG_COUNT)]
OVERWRITTEN_OFFSETS = EXTENT_OFFSETS[::7]


def generate_extent(offset, version):
    return f"{offset:24}{version:8}".encode() * (EXTENT_SIZE // 32)


def import_sparse_image(cluster, path):
    """Adds the extents to the file `path`, which may have a shorter prefix, and imports it as "base"."""
    path.touch()
    with path.open("r+b") as file:
        file.truncate(IMAGE_SIZE)
        for offset in EXTENT_OFFSETS:
            file.seek(offset)
            file.write(generate_extent(offset, 1))
    cluster.run_json("image", "import", "base", path, "--format", "raw")
    path.unlink()


def overwrite_extents(export):
    for offset in OVERWRITTEN_OFFSETS:
        export.pwrite(generate_extent(offset, 2), offset)


def check_extents(export, overwritten_offsets=()):
    for offset in EXTENT_OFFSETS:
        expected = generate_extent(offset, 2 if offset in overwritten_offsets else 1)
        assert export.pread(EXTENT_SIZE + 1024, offset - 512) == bytes(512) + expected + bytes(512), offset


def count_logs(cluster):
    return cluster.run_json("cluster", "status")["replica_health"]["log_count"]


def drain_hosts(cluster, *hosts):
    cluster.run_json("host", "drain", *hosts, *LONG_HANDOFF_LIMITS)
    assert not {vm["host"] for vm in cluster.run_json("vm", "list")["vms"]} & set(hosts)


def test_a_wave_of_clones_drains(make_cluster, scratch_directory):
    cluster = make_cluster().start("--hosts", 4, *POOL_ARGUMENTS)
    image_path = scratch_directory / "base.raw"
    run_program(get_program_path("handoff-guest"), "generate-image", image_path, "--size", STRIPE_SIZE,
                "--image-id", IMAGE_ID)
    import_sparse_image(cluster, image_path)
    # The catalog has one log.
    wait_until(lambda: count_logs(cluster) == IMAGE_LOG_COUNT + 1, "the image has all its logs")
    names = [f"web-{index}" for index in range(8)]
    for index, name in enumerate(names):
        cluster.run_json("disk", "create", name, "--base", "base")
        cluster.run_json("vm", "create", name, "--host", f"host-{index % 2}", "--disk", name,
                         "--driver=workload", "--workload=requests-per-second=100",
                         "--workload=working-set=2M", "--workload=base-share=0.5",
                         f"--workload=base-hot-set-bytes={STRIPE_SIZE - 2 * MIB}")
    cluster.wait_for_requests(names[-1], 100)

    drain_hosts(cluster, "host-0", "host-1")

    for name in names:
        cluster.wait_for_requests(name, 100)
        check_extents(connect_to_owner(cluster, name))
        cluster.run_json("vm", "stop", name)
    report = cluster.check_history(*(word for name in names for word in ("--fresh-disk", name, IMAGE_ID)))
    assert report["boot_count"] == len(names) and report["checked_read_count"] > 0


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_the_clones_in_a_large_pool_of_a_release_open_whole(make_cluster, release):
    cluster = make_cluster()
    extract_archive(cluster, f"large-pool-{release}")
    with isolate_cluster(cluster):
        cluster.start()
        # Release 0.3.0 could create such a clone, but not attach it.
        if release == "0.3.0":
            cluster.wait_for_success("disk", "attach", "data", "--host", "host-0")
            overwrite_extents(connect_to_owner(cluster, "data"))
        check_extents(connect_to_owner(cluster, "data"), OVERWRITTEN_OFFSETS)
        cluster.wait_for_success("disk", "detach", "data")

        cluster.wait_for_success("vm", "start", "web")
        cluster.wait_for_requests("web")
        drain_hosts(cluster, cluster.run_json("vm", "show", "web")["host"])
        cluster.wait_for_requests("web")


def populate_cluster(cluster):
    cluster.start("--no-tls", "--hosts", 3, *POOL_ARGUMENTS)
    import_sparse_image(cluster, cluster.directory / "base.raw")
    for name in ("root", "data"):
        cluster.run_json("disk", "create", name, "--base", "base")
    cluster.run_json("vm", "create", "web", "--disk", "root", "--driver", "workload", "--stopped",
                     "--workload=read_share=1", "--workload=working_set=64K")
    attachment = cluster.run_json("disk", "attach", "data", "--host", "host-0", exit_code=None)
    if "error" not in attachment:
        overwrite_extents(connect_to_export(attachment))
    cluster.stop()


if __name__ == "__main__":
    write_archive(sys.argv[1], populate_cluster)
