"""A fixture for `pytest.mark.usefixtures`, which sets it up before make_cluster."""

import os

import pytest

from promise_check.partitions import enter_network_namespace


@pytest.fixture
def network_namespace():
    if os.geteuid() != 0:
        pytest.skip("a network namespace needs root")
    with enter_network_namespace():
        yield
