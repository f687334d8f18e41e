"""Runs cloud_checks.py beside the real services. HANDOFF_OPENSTACK_LONG=1 selects its long form."""

import os

from harness.cloud_runner import CLOUD_MARKS, run_cloud_checks

pytestmark = CLOUD_MARKS


def test_nova_and_cinder(tmp_path):
    selection = [] if os.environ.get("HANDOFF_OPENSTACK_LONG") else ["-k", "not long"]
    run_cloud_checks("cloud_checks.py", tmp_path, *selection)
