"""Runs openstack/drain_checks.py beside the real services."""

from harness.cloud_runner import CLOUD_MARKS, run_cloud_checks

pytestmark = CLOUD_MARKS


def test_drains_through_nova(tmp_path):
    run_cloud_checks("drain_checks.py", tmp_path)
