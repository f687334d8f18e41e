"""A guest gets every disk interrupt that the virtio protocol entitles it to."""

import os
import re
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.programs import run_program
from harness.qemu import boot_sector, list_qemu_processes, write_qemu_program

GUEST_SOURCE = Path(__file__).parent / "data/interrupt_guest.c"
INTERRUPT_COUNT = 5000


def build_kernel(path):
    run_program("gcc", "-m32", "-O2", "-ffreestanding", "-nostdlib", "-static", "-fno-pie", "-no-pie",
                "-fno-stack-protector", "-Wl,-N,-Ttext=0x100000,--build-id=none", GUEST_SOURCE, "-o", path)
    return path


def separate_vcpu_from_main_thread(process):
    """The race needs two CPUs, and the scheduler often wakes the main thread on that of the vCPU."""
    cpus = sorted(os.sched_getaffinity(0))
    (vcpu,) = process.connect_monitor().execute_command("query-cpus-fast")
    os.sched_setaffinity(vcpu["thread-id"], cpus[:len(cpus) // 2])
    os.sched_setaffinity(process.pid, cpus[len(cpus) // 2:])


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the race needs two CPUs")
@pytest.mark.parametrize("version", [7, 10])
def test_an_emulated_guest_with_one_vcpu_misses_no_interrupt(make_cluster, tmp_path, version):
    cluster = make_cluster()
    program = write_qemu_program(tmp_path / "qemu", version)
    cluster.start("--hosts", 1, "--host-option", f"qemu-program={program}")
    boot_sector(cluster, b"data", "--vcpus", 1, "--kernel", build_kernel(tmp_path / "kernel"))
    (process,) = list_qemu_processes(cluster)
    separate_vcpu_from_main_thread(process)

    def list_later_missed_counts():
        console = cluster.run_json("vm", "console", "vm").get("output", "")
        reports = re.findall(r"expected_count=(\d+) missed_count=(\d+)\n", console)
        return [int(missed) for expected, missed in reports if int(expected) >= INTERRUPT_COUNT]

    missed_counts = wait_until(list_later_missed_counts, "the guest has expected enough interrupts")
    assert missed_counts[-1] == 0
