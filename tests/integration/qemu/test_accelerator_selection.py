"""handoff-select-accelerator, with a QEMU whose KVM works, hangs or is absent."""

import os
import shutil

import pytest

from harness.programs import get_program_path, run_program
from harness.qemu import get_guest_directory


@pytest.mark.parametrize(("command", "timeout_seconds", "expected_accelerator"), [
    (f'exec {shutil.which("qemu-system-x86_64")} "${{@/#kvm/tcg}}"', 120, "kvm"),
    ("exec sleep 600", 1, "tcg"),
    ("exit 1", 120, "tcg")], ids=["works", "hangs", "absent"])
def test_kvm_is_selected_only_if_a_guest_boots(tmp_path, command, timeout_seconds, expected_accelerator):
    (tmp_path / "handoff").mkdir()
    (tmp_path / "handoff" / get_guest_directory().name).symlink_to(get_guest_directory())
    program = tmp_path / "qemu-system-x86_64"
    program.write_text(f"#!/bin/bash\n{command}\n")
    program.chmod(0o755)

    def select_accelerator(override=""):
        environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "XDG_CACHE_HOME": str(tmp_path),
                       "HANDOFF_ACCELERATOR": override}
        return run_program(get_program_path("handoff-select-accelerator"), timeout_seconds,
                           environment=environment).stdout.strip()

    assert select_accelerator() == expected_accelerator
    # The answer is cached.
    program.write_text("#!/bin/sh\nexit 1\n")
    assert select_accelerator() == expected_accelerator
    assert [select_accelerator(name) for name in ("kvm", "tcg")] == ["kvm", "tcg"]
