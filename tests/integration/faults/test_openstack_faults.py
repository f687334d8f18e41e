"""Runs openstack/fault_checks.py beside the real services."""

from harness.cloud_runner import CLOUD_MARKS, run_cloud_checks

pytestmark = CLOUD_MARKS


def test_nova_and_cinder_under_faults(tmp_path):
    run_cloud_checks("fault_checks.py", tmp_path)
