"""The flattening of disks that are exported or were reverted, and reverts of clones."""

import contextlib
import json
import random
import re
import signal
from pathlib import Path

import pytest

from harness.full_pool import write_mebibytes
from harness.nbd_client import MIB, connect_to_export, write_flushed_data
from harness.polling import wait_until
from harness.timeouts import poll_condition, select_timeout

pytestmark = pytest.mark.default_thresholds

# It exceeds the buffers between storage and a stopped client of an export.
LARGE_IMAGE_SIZE = 96 * MIB


@pytest.fixture
def cluster(make_cluster):
    return make_cluster().start("--hosts", 1)


def read_export(cluster, kind, name):
    path = cluster.directory / "data" / f"{name}.raw"
    cluster.run_json(kind, "export", name, path)
    return path.read_bytes()


def try_delete_image(cluster):
    return "error" not in cluster.run_json("image", "delete", "base", exit_code=None)


@contextlib.contextmanager
def start_command(cluster, *arguments):
    with cluster.start_process("--json", *arguments) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def hold_export(cluster, name):
    """Stops a client early in its export. Yields a function that resumes it and returns its document."""
    def count_written_bytes():
        return int(re.search(r"wchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[1])

    def finish_export():
        process.send_signal(signal.SIGCONT)
        return json.loads(process.communicate()[0])

    for _ in range(5):
        with start_command(cluster, "disk", "export", name, cluster.directory / f"data/{name}.raw",
                           "--force") as process:
            wait_until(lambda: count_written_bytes() > MIB // 2, "the export starts", interval_seconds=0.001)
            process.send_signal(signal.SIGSTOP)
            if count_written_bytes() < LARGE_IMAGE_SIZE // 8:
                yield finish_export
                return
    pytest.fail("each export was stopped too late")


@pytest.mark.known_bug("flatten_releases_image_under_export", "the export has failed")
def test_an_export_survives_the_flattening_of_its_disk_and_the_deletion_of_the_image(cluster):
    contents = random.randbytes(MIB) * (LARGE_IMAGE_SIZE // MIB)
    cluster.import_image("base", contents)
    cluster.run_json("disk", "create", "data", "--base", "base")
    with hold_export(cluster, "data") as finish_export, start_command(cluster, "disk", "flatten", "data"):
        wait_until(lambda: cluster.sum_storage_field("live_bytes") >= 6 * LARGE_IMAGE_SIZE,
                   "the servers report three replicas of the image and of its copy")
        if poll_condition(lambda: try_delete_image(cluster), 20):
            wait_until(lambda: cluster.sum_storage_field("live_bytes") < 4 * LARGE_IMAGE_SIZE,
                       "the image's replicas are deleted")
        result = finish_export()
    assert "error" not in result, f"the export has failed: {result}"
    is_equal = (cluster.directory / "data/data.raw").read_bytes() == contents
    assert is_equal, "the export has wrong contents"


@pytest.mark.known_bug("later_exports_block_flattening", "the image can be deleted during a later export")
def test_a_flattening_does_not_wait_for_exports_that_start_after_it(cluster, request):
    cluster.import_image("base", random.randbytes(MIB) * (LARGE_IMAGE_SIZE // MIB))
    cluster.run_json("disk", "create", "golden", "--base", "base")
    cluster.run_json("snapshot", "create", "release", "--disk", "golden")
    for name in ("earlier", "later"):
        cluster.run_json("disk", "create", name, "--snapshot", "release")
    with (hold_export(cluster, "earlier") as finish_earlier,
          start_command(cluster, "disk", "flatten", "golden")):
        log_path = cluster.directory / "logs/controller-0.log"
        wait_until(lambda: "flattened a disk" in log_path.read_text(), "the image is copied")
        with hold_export(cluster, "later") as finish_later:
            assert "error" not in finish_earlier()
            wait_until(lambda: try_delete_image(cluster), "the image can be deleted during a later export",
                       select_timeout(request), 0.5)
            assert "error" not in finish_later()


@pytest.mark.known_bug("flatten_skips_snapshots_before_revert", "the flattening has released the image")
def test_a_flattening_covers_the_snapshots_from_before_a_revert(cluster, request):
    contents = random.randbytes(MIB)
    cluster.import_image("base", contents)
    cluster.run_json("disk", "create", "template", "--base", "base")
    cluster.run_json("snapshot", "create", "origin", "--disk", "template")
    cluster.run_json("disk", "create", "web", "--snapshot", "origin")
    export = connect_to_export(cluster.run_json("disk", "attach", "web", "--host", "host-0"))
    written = write_flushed_data(export, 65536)
    cluster.run_json("snapshot", "create", "monday", "--disk", "web")
    cluster.run_json("disk", "detach", "web")
    cluster.run_json("disk", "revert", "web", "--snapshot", "origin")
    cluster.run_json("disk", "flatten", "web")
    cluster.run_json("disk", "delete", "template")
    cluster.run_json("snapshot", "delete", "origin")
    cluster.run_json("disk", "flatten", "web")
    wait_until(lambda: try_delete_image(cluster), "the flattening has released the image",
               select_timeout(request, 5), 0.5)
    assert read_export(cluster, "disk", "web") == contents
    assert read_export(cluster, "snapshot", "monday") == written + contents[len(written):]


@pytest.mark.known_bug("revert_accepts_ancestor_of_origin", "the revert to the origin is refused")
def test_a_clone_can_be_reverted_to_its_origin_but_not_to_an_ancestor(cluster):
    cluster.run_json("disk", "create", "template", "--size", "8M")
    for name in ("monday", "tuesday"):
        cluster.run_json("snapshot", "create", name, "--disk", "template")
    cluster.run_json("disk", "create", "clone", "--snapshot", "tuesday")
    ancestor_result = cluster.run_json("disk", "revert", "clone", "--snapshot", "monday", exit_code=None)
    origin_result = cluster.run_json("disk", "revert", "clone", "--snapshot", "tuesday", exit_code=None)
    assert "error" not in origin_result, "the revert to the origin is refused"
    assert "error" in ancestor_result


@pytest.mark.known_bug("export_during_revert_not_found", "the export reports not_found for an existing disk")
def test_an_export_does_not_report_a_disk_as_missing_after_its_revert(cluster):
    export = connect_to_export(cluster.attach_new_disk("data", size=LARGE_IMAGE_SIZE))
    cluster.run_json("snapshot", "create", "empty", "--disk", "data")
    write_mebibytes(export, 0, LARGE_IMAGE_SIZE // MIB)
    export.flush()
    cluster.run_json("disk", "detach", "data")
    wait_until(lambda: cluster.sum_storage_field("live_bytes") >= 3 * LARGE_IMAGE_SIZE,
               "the servers report three replicas of the data")
    with hold_export(cluster, "data") as finish_export, \
            start_command(cluster, "disk", "revert", "data", "--snapshot", "empty") as revert:
        if poll_condition(lambda: revert.poll() is not None, 60):
            assert revert.returncode == 0, revert.communicate()
        poll_condition(lambda: cluster.sum_storage_field("live_bytes") < LARGE_IMAGE_SIZE // 2, 60)
        result = finish_export()
    assert result.get("error", {}).get("code") != "not_found", \
        f"the export reports not_found for an existing disk: {result}"
