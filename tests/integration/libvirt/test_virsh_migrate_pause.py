"""Many runs of `virsh migrate` with default options, alternating with the same domain on uncached files.

HANDOFF_VIRSH_MIGRATION_COUNT=200 pytest -s test_virsh_migrate_pause.py
"""

import math
import os
import shutil
import time

import pytest

from harness.polling import wait_until
from harness.qemu import get_guest_directory
from harness.virsh_migration import VirshGuest, start_virsh_cluster

MIGRATION_COUNT = int(os.environ.get("HANDOFF_VIRSH_MIGRATION_COUNT", 0))
# The guest writes its dirty data when it boots.
MIGRATIONS_PER_BOOT = 50
DIRTY_MIB = 2048
HOST_OPTIONS = [f"--host-option={option}"
                for option in ("cache-size=6G", "max-dirty-per-disk=5G", "max-dirty-age=1h")]


def start_on_shared_files(cluster, directory):
    shutil.copy(get_guest_directory() / "root.img", directory / "vdb")
    with open(directory / "vda", "wb") as file:
        file.truncate(4 << 30)
    disks = "".join(f"""<disk type='file'><driver name='qemu' type='raw' cache='none'/>
        <source file='{directory / name}'/><target dev='{name}'/></disk>""" for name in ("vda", "vdb"))
    guest = VirshGuest(cluster, directory, disks, dirty_mib=DIRTY_MIB)
    guest.source.run_virsh("start", "linux")
    guest.wait_for_boot()
    return guest


def measure_migration(guest, *arguments):
    """Returns the pause and the duration of the command, in milliseconds."""
    wait_until(lambda: guest.read_status()["reads"] > guest.read_count + 100, "the guest has verified reads")
    start_time = time.monotonic()
    guest.run_migrate("--p2p", "--persistent", "--undefinesource", *arguments)
    duration = time.monotonic() - start_time
    guest.swap_hosts()
    changes = guest.list_run_state_changes()
    start_indexes = [index for index, change in enumerate(changes) if change[2]]
    stop, resume = changes[start_indexes[-2] + 1], changes[start_indexes[-1]]
    assert (stop[1], resume[1]) == (guest.destination.host_name, guest.source.host_name)
    status = guest.read_status()
    assert status["boot_id"] == guest.boot_id
    guest.read_count = status["reads"]
    return 1000 * (resume[0] - stop[0]), 1000 * duration


def format_percentiles(values):
    values = sorted(values)
    return " ".join(f"p{rank}={values[math.ceil(len(values) * rank / 100) - 1]:.1f}"
                    for rank in (50, 90, 99, 100))


@pytest.mark.default_thresholds
@pytest.mark.timeout(0)
@pytest.mark.skipif(MIGRATION_COUNT == 0, reason="HANDOFF_VIRSH_MIGRATION_COUNT is not set")
def test_repeated_migrations_damage_no_data(make_cluster, make_libvirtd, tmp_path, scratch_directory):
    cluster = start_virsh_cluster(make_cluster(), make_libvirtd, *HOST_OPTIONS)
    guest = VirshGuest.start_on_handoff_disks(cluster, tmp_path, dirty_mib=DIRTY_MIB)
    baseline = start_on_shared_files(start_virsh_cluster(make_cluster(), make_libvirtd), scratch_directory)
    # The limit with which handoff-host starts. 0 selects a single pass.
    downtime_limit = 0 if "QEMU 7" in baseline.source.run_virsh("version").stdout else 2
    guest.read_count = baseline.read_count = 0
    samples = {"handoff": [], "shared file": []}
    for index in range(1, MIGRATION_COUNT + 1):
        samples["handoff"].append(measure_migration(guest))
        baseline.source.run_virsh("qemu-monitor-command", "--hmp", "linux",
                                  f"migrate_set_parameter downtime-limit {downtime_limit}")
        # libvirt cannot tell that both instances see the same file system.
        samples["shared file"].append(measure_migration(baseline, "--unsafe"))
        if index % MIGRATIONS_PER_BOOT == 0 or index == MIGRATION_COUNT:
            assert not guest.have_two_copies_run()
            guest.assert_file_system_is_clean()
            for name, values in samples.items():
                pauses, durations = zip(*values)
                print(f"{name}: count={index} pause_ms: {format_percentiles(pauses)}; "
                      f"command_ms: {format_percentiles(durations)}", flush=True)
            if index < MIGRATION_COUNT:
                guest.trace_start_time = time.time()
                wait_until(lambda: not guest.source.list_domains(), "libvirt has noticed the stop")
                guest.console_path.unlink()
                cluster.run_json("vm", "start", "linux", "--host", guest.source.host_name)
                guest.wait_for_boot()
                guest.read_count = 0
    migrations = cluster.run_json("migration", "list")["migrations"]
    assert [migration["outcome"] for migration in migrations] == ["completed"] * MIGRATION_COUNT
    print("most dirty MiB:", sorted(migration["dirty_bytes_at_start"] >> 20 for migration in migrations)[-5:])
