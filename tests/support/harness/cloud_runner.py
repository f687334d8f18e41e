"""Runs a file of tests/integration/openstack in a second pytest, beside a private OpenStack cloud.

The callers are in different directories, because pytest-xdist gives adjacent tests to the same worker.
"""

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
CLOUD_MARKS = [pytest.mark.skipif(os.geteuid() != 0, reason="the namespaces need root"),
               pytest.mark.timeout(3600)]


def run_cloud_checks(name, tmp_path, *pytest_options):
    directory = tmp_path / "cloud"
    directory.mkdir()
    command = [ROOT_DIRECTORY / "scripts/run-with-openstack.sh", BUILD_DIRECTORY, "env",
               f"CLOUD_DIRECTORY={directory}", f"GUEST_DIRECTORY={get_guest_directory()}",
               f"PYTHONPATH={ROOT_DIRECTORY}/tools/openstack_demo:{ROOT_DIRECTORY}/tests/support",
               "PYTEST_DISABLE_PLUGIN_AUTOLOAD=1",
               sys.executable, "-m", "pytest", "--noconftest", "-c", os.devnull, "-p", "no:cacheprovider",
               "-p", "harness.cloud_plugin", "--exitfirst", "--verbose", "--durations=0", "-rP",
               "--disable-warnings", *pytest_options, ROOT_DIRECTORY / "tests/integration/openstack" / name]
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
