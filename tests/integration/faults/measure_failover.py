"""Prints failover times. pytest collects this file only if it is named: `pytest -s measure_failover.py`."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.nbd_client import connect_to_export, write_flushed_data

REPETITION_COUNT = 6


def print_durations(label, durations):
    print(f"\n{label}, ms:", *(f"{seconds * 1000:.0f}" for seconds in sorted(durations)),
          f"(load average {os.getloadavg()[0]:.0f})")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_time_from_owner_failure_to_flushed_write_on_another_host(cluster, signal_number):
    durations = []
    for index in range(REPETITION_COUNT):
        write_flushed_data(connect_to_export(cluster.attach_new_disk(f"data-{index}")), 1 << 20)
        cluster.signal_nodes(signal_number, "host-0")
        start_time = time.monotonic()
        takeover = cluster.run_json("disk", "attach", f"data-{index}", "--host", "host-1", "--takeover")
        write_flushed_data(connect_to_export(takeover), 4096)
        durations.append(time.monotonic() - start_time)
        cluster.start().signal_nodes(signal.SIGCONT, "host-0")
    print_durations(f"takeover after {signal_number.name}", durations)


def measure_longest_request(export, duration_seconds):
    """Alternates between a flushed write and a read that misses the cache."""
    end_time = time.monotonic() + duration_seconds
    durations = []
    while (start_time := time.monotonic()) < end_time:
        if len(durations) % 2:
            export.pread(4096, len(durations) * 97 % 4096 * 4096)
        else:
            write_flushed_data(export, 4096)
        durations.append(time.monotonic() - start_time)
    return max(durations)


# SIGCONT has no effect on a running server, so it measures the noise.
@pytest.mark.parametrize("signal_number", [signal.SIGCONT, signal.SIGKILL, signal.SIGSTOP])
def test_longest_stall_when_one_storage_server_fails(make_cluster, signal_number):
    cluster = make_cluster().start("--host-option", "cache-size=1M")
    export = connect_to_export(cluster.attach_new_disk("data"))
    write_flushed_data(export, 16 << 20)
    durations = []
    for index in range(REPETITION_COUNT):
        name = f"storage-{index % 3}"
        cluster.wait_until_replicas_match()
        with ThreadPoolExecutor() as executor:
            measurement = executor.submit(measure_longest_request, export, 5)
            cluster.signal_nodes(signal_number, name)
        durations.append(measurement.result())
        cluster.start().signal_nodes(signal.SIGCONT, name)
    print_durations(f"longest request after {signal_number.name}", durations)
