"""The fixtures and the marker known_bug for the pytest of harness.cloud_runner, which has no conftest.py."""

import contextlib
import os
from functools import partial
from pathlib import Path

import pytest

from cloud import Cloud, Instance
from harness.known_bugs import apply_known_bug_marker
from processes import CloudError, wait_until

# No test depends on how fast a loaded machine completes a switchover.
PAUSE_DEADLINE_MS = 60_000


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    apply_known_bug_marker(item, call, (yield).get_result())


@pytest.fixture(scope="module")
def cloud():
    cloud = Cloud(Path(os.environ["CLOUD_DIRECTORY"]))
    cloud.start(Path(os.environ["GUEST_DIRECTORY"]), PAUSE_DEADLINE_MS)
    return cloud


def delete_idle_servers(cloud):
    """Returns whether Nova had no server. A deletion may fail while a daemon restarts."""
    servers = cloud.call_nova("GET", "/servers/detail")["servers"]
    for server in servers:
        if not server["OS-EXT-STS:task_state"]:
            with contextlib.suppress(CloudError):
                cloud.call_nova("DELETE", f"/servers/{server['id']}")
    return not servers


@pytest.fixture
def make_instance(cloud):
    """A factory of instances on host-0. Afterwards they are deleted, and every host is in service."""
    yield partial(Instance, cloud, "tenant", "host-0")
    for name in cloud.hosts:
        wait_until(lambda: cloud.cluster.run_command("host", "show", name)["is_fresh"], f"{name} reports")
        cloud.update_compute_service(name, status="enabled", forced_down=False)
    wait_until(lambda: delete_idle_servers(cloud), "every server is deleted")
