"""The load of some disks must not occupy the event loop that they share with the host's other disks.

The bounds are in the daemon's CPU time where possible, which the machine's load hardly affects.
"""

import concurrent.futures
import contextlib
import itertools
import random
import resource
import socket
import statistics
import time

import pytest

from harness.cpu_time import measure_cpu_seconds
from harness.nbd_client import MIB, connect_to_export
from harness.raw_nbd import READ, TRIM, WRITE, connect_raw_socket, encode_request, receive_replies

pytestmark = pytest.mark.default_thresholds

BLOCK_SIZE = 4096
# The CPU time of concurrent requests, as a multiple of that of the same requests in small batches.
MAX_CPU_FACTOR = 5


@pytest.fixture
def cluster(make_cluster):
    """A long turn of its host's only event loop does not restart the daemon."""
    return make_cluster().start("--hosts", 1, "--storage-option=busy-poll=0s", "--host-option=busy-poll=0s",
                                "--host-option=shards=1", "--host-option=hang-timeout=0s")


@pytest.fixture
def open_connections():
    """A function that returns raw NBD sockets, which are closed after the test."""
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        yield lambda attachment, count: [cleanup.enter_context(connect_raw_socket(attachment))
                                         for _ in range(count)]


@pytest.mark.known_bug("many_nbd_connections_stall_host", "the cost of a write grows with the connections",
                       is_intermittent=True)
def test_the_cost_of_a_write_does_not_depend_on_the_number_of_connections(cluster, open_connections):
    write_count = 500

    def write_blocks(connections):
        for index, connection in zip(range(write_count), itertools.cycle(connections)):
            connection.sendall(encode_request(WRITE, index * BLOCK_SIZE, BLOCK_SIZE))
            receive_replies(connection, 1)

    attachment = cluster.attach_new_disk("busy")
    pid = cluster.get_daemon_pid("host-0")
    few_seconds = measure_cpu_seconds(pid, write_blocks, open_connections(attachment, 16))
    many_seconds = measure_cpu_seconds(pid, write_blocks, open_connections(attachment, 4000))
    assert many_seconds < MAX_CPU_FACTOR * few_seconds + 0.2, \
        f"the cost of a write grows with the connections: {few_seconds=:.2f} {many_seconds=:.2f}"


@pytest.mark.known_bug("many_cache_misses_stall_host", "the cost of a miss grows with their number",
                       is_intermittent=True)
def test_the_cost_of_a_miss_does_not_depend_on_the_number_of_concurrent_misses(cluster, open_connections):
    request_count, read_size = 256, 512

    def read_blocks(connections, batch_size):
        for first_index in range(0, len(connections), batch_size):
            for index in range(first_index, first_index + batch_size):
                connections[index].sendall(requests[index])
            for index in range(first_index, first_index + batch_size):
                receive_replies(connections[index], request_count, read_size)

    def measure_reads(disk_name, batch_size):
        connections = open_connections(cluster.attach_new_disk(disk_name, size="256G"), len(requests))
        return measure_cpu_seconds(cluster.get_daemon_pid("host-0"), read_blocks, connections, batch_size)

    requests = [b"".join(encode_request(READ, random.randrange(64 * MIB) * BLOCK_SIZE, read_size)
                         for _ in range(request_count)) for _ in range(448)]
    concurrent_seconds = measure_reads("concurrent", len(requests))
    batched_seconds = measure_reads("batched", 8)
    assert concurrent_seconds < MAX_CPU_FACTOR * batched_seconds, \
        f"the cost of a miss grows with their number: {batched_seconds=:.2f} {concurrent_seconds=:.2f}"


@pytest.mark.known_bug("snapshots_stall_idle_host_every_second", "idle disks with many layers use the CPU",
                       is_intermittent=True)
def test_the_layers_of_idle_disks_cost_no_cpu_time(cluster):
    def create_vm(index):
        names = [f"data-{index}-{disk_index}" for disk_index in range(8)]
        for name in names:
            cluster.run_json("disk", "create", name, "--snapshot", "origin-119")
        cluster.run_json("vm", "create", f"vm-{index}", "--disk", *names, "--driver", "workload",
                         "--workload", "requests-per-second=0")

    cluster.run_json("disk", "create", "origin", "--size", "256G")
    for index in range(120):
        cluster.run_json("snapshot", "create", f"origin-{index}", "--disk", "origin")
    for index in range(8):
        create_vm(index)
    pid = cluster.get_daemon_pid("host-0")
    cpu_seconds = statistics.median(measure_cpu_seconds(pid, time.sleep, 1) for _ in range(5))
    assert cpu_seconds < 0.04, f"idle disks with many layers use the CPU for {cpu_seconds:.3f} s each second"


@pytest.mark.known_bug("trim_storm_stalls_other_disks", "the trims of other disks delay the flushes",
                       is_intermittent=True)
def test_small_trims_of_many_disks_do_not_delay_the_flush_of_another_disk(cluster, open_connections):
    queue_depth = 256

    def trim_blocks(connection):
        with contextlib.suppress(OSError):
            for batch in itertools.cycle(batches):
                connection.sendall(batch)
                receive_replies(connection, queue_depth)

    def measure_flush():
        start_time = time.monotonic()
        export.pwrite(b"a" * BLOCK_SIZE, 0)
        export.flush()
        return time.monotonic() - start_time

    offsets = (index * 1000003 % (4 * MIB) * 65536 for index in itertools.count())
    batches = [b"".join(encode_request(TRIM, next(offsets), BLOCK_SIZE) for _ in range(queue_depth))
               for _ in range(1024)]
    connections = [open_connections(cluster.attach_new_disk(f"data-{index}", size="256G"), 1)[0]
                   for index in range(32)]
    export = connect_to_export(cluster.attach_new_disk("quiet"))
    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        try:
            for connection in connections:
                executor.submit(trim_blocks, connection)
            for _ in range(10):
                time.sleep(2)
                latency = statistics.median(measure_flush() for _ in range(5))
                assert latency < 0.3, f"the trims of other disks delay the flushes by {latency:.2f} s"
        finally:
            for connection in connections:
                connection.shutdown(socket.SHUT_RDWR)
