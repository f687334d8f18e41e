"""Runs cloud_checks.py beside the real services. HANDOFF_OPENSTACK_LONG=1 selects its long form."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness.programs import BUILD_DIRECTORY
from harness.qemu import get_guest_directory

ROOT_DIRECTORY = Path(__file__).parents[3]
LOG_TAIL_LINE_COUNT = 25


@pytest.mark.skipif(os.geteuid() != 0, reason="the namespaces need root")
@pytest.mark.timeout(3600)
def test_nova_and_cinder(tmp_path):
    directory = tmp_path / "cloud"
    directory.mkdir()
    selection = [] if os.environ.get("HANDOFF_OPENSTACK_LONG") else ["-k", "not long"]
    command = [ROOT_DIRECTORY / "scripts/run-with-openstack.sh", BUILD_DIRECTORY, "env",
               f"CLOUD_DIRECTORY={directory}", f"GUEST_DIRECTORY={get_guest_directory()}",
               f"PYTHONPATH={ROOT_DIRECTORY}/tools/openstack_demo", "PYTEST_DISABLE_PLUGIN_AUTOLOAD=1",
               sys.executable, "-m", "pytest", "--noconftest", "-c", os.devnull, "-p", "no:cacheprovider",
               "--exitfirst", "--verbose", "--durations=0", "-rP", "--disable-warnings", *selection,
               Path(__file__).with_name("cloud_checks.py")]
    try:
        exit_code = subprocess.run(command, stdin=subprocess.DEVNULL).returncode
    finally:
        for path in directory.iterdir():
            if path.is_dir() and path.name != "logs":
                shutil.rmtree(path, ignore_errors=True)
    if exit_code != 0:
        for path in sorted(directory.glob("logs/*")):
            lines = path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
            print(f"--- {path}", *lines, sep="\n")
    assert exit_code == 0
