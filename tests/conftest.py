"""Fixtures for the tests that run real processes."""

import contextlib
import itertools
import os
import random
import shutil
import zlib

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.deployment import Deployment  # noqa: E402
from harness.file_systems import LoopFileSystem, enter_mount_namespace  # noqa: E402
from harness.known_bugs import apply_known_bug_marker  # noqa: E402
from harness.libvirt import Libvirtd  # noqa: E402
from harness.programs import BUILD_DIRECTORY, run_program  # noqa: E402
from harness.seeds import get_seed  # noqa: E402


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Applies the marker known_bug, and adds the nodes' log tails to the report of a failed test."""
    report = (yield).get_result()
    apply_known_bug_marker(item, call, report)
    if report.failed:
        for cluster in getattr(item, "clusters", []):
            report.sections.append((f"logs in {cluster.directory}", cluster.format_log_tails()))


@pytest.fixture(autouse=True)
def apply_seed(request, monkeypatch):
    """Seeds the module `random`, and shrinks the size thresholds of all programs.

    Both depend on HANDOFF_SEED and the test's name. The marker default_thresholds shrinks nothing.
    """
    seed = zlib.crc32(request.node.name.encode(), get_seed() - 1)
    random.seed(seed)
    threshold_seed = 0 if request.node.get_closest_marker("default_thresholds") else seed
    monkeypatch.setenv("HANDOFF_THRESHOLD_SEED", str(threshold_seed))
    print(f"HANDOFF_SEED={get_seed()} threshold_seed={threshold_seed}")


@pytest.fixture(autouse=True)
def check_sanitizer_reports(tmp_path_factory, monkeypatch):
    """Fails the test if a program of a sanitizer build has reported an error, also one that was restarted."""
    directory = tmp_path_factory.mktemp("sanitizer")
    for name in ("ASAN_OPTIONS", "UBSAN_OPTIONS"):
        monkeypatch.setenv(name, f"log_path={directory}/report:detect_leaks=0:print_stacktrace=1")
    yield
    reports = [path.read_text(errors="replace") for path in directory.iterdir()]
    assert not reports, "\n".join(reports)


@pytest.fixture
def make_cluster(request, tmp_path):
    """A factory of clusters that are not yet started. They are destroyed after the test."""
    request.node.clusters = []
    indexes = itertools.count()
    with contextlib.ExitStack() as cleanup:
        def add_cluster(directory=None, **cluster_options):
            cluster = Cluster(directory or tmp_path / f"cluster-{next(indexes)}", **cluster_options)
            request.node.clusters.append(cluster)
            cleanup.callback(cluster.destroy)
            cleanup.callback(cluster.assert_no_unexpected_crash)
            return cluster

        yield add_cluster


@pytest.fixture
def cluster(make_cluster):
    """A running cluster with 3 hosts and 3 storage servers."""
    return make_cluster().start("--hosts", 3)


@pytest.fixture
def make_file_system(tmp_path):
    """A factory of mounted file systems. It must precede the fixtures whose processes are to see them."""
    if not enter_mount_namespace():
        pytest.skip("mounting a loop device needs root")
    indexes = itertools.count()
    with contextlib.ExitStack() as cleanup:
        def add_file_system(path, size=1 << 30, file_system_type="ext4"):
            image_path = tmp_path / f"device-{next(indexes)}.img"
            file_system = LoopFileSystem(path, image_path, size, file_system_type)
            cleanup.callback(file_system.destroy)
            return file_system

        yield add_file_system


@pytest.fixture
def make_libvirtd(request, make_cluster):
    """A factory of Libvirtd instances that are not yet started. They are destroyed after the test."""
    if os.geteuid() != 0:
        pytest.skip("a system instance of libvirtd needs root")
    with contextlib.ExitStack() as cleanup:
        def add_libvirtd(host_name, **options):
            libvirtd = Libvirtd(host_name, **options)
            request.node.clusters.append(libvirtd)
            cleanup.callback(libvirtd.destroy)
            return libvirtd

        yield add_libvirtd


@pytest.fixture
def scratch_directory(tmp_path):
    """A directory for large files. Unlike tmp_path, it is deleted after the test."""
    directory = tmp_path / "scratch"
    directory.mkdir()
    yield directory
    shutil.rmtree(directory)


@pytest.fixture(scope="session")
def installed_prefix(tmp_path_factory):
    """The result of `cmake --install`."""
    prefix = tmp_path_factory.mktemp("prefix")
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    yield prefix
    shutil.rmtree(prefix)


@pytest.fixture
def deployment(request, installed_prefix, tmp_path):
    """A running cluster of the installed programs, configured by the commands of the deployment guide."""
    cluster = Deployment(installed_prefix, tmp_path)
    request.node.clusters = [cluster]
    request.addfinalizer(cluster.destroy)
    cluster.create_configs()
    cluster.start()
    return cluster
