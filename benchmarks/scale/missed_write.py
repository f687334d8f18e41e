"""A flush that needs a replica which has missed one write of a log with many extents."""
import contextlib
import os
import random
import signal
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

from data_path.system import KIB, measure_seconds, wait_until

from .cluster import Cluster, run_cluster
from .synthetic_data import (SHARD_COUNT, create_written_disk, open_export, synthesize_data,
                             write_durable_block)

# The host's retries have reached their longest interval by then.
MIN_OUTAGE_SECONDS = 1


class Server:
    """A storage server that is restarted directly, because `cluster up` returns only after its catch-up."""

    def __init__(self, stack: contextlib.ExitStack, node: Any) -> None:
        self.stack = stack
        self.pid = node["pid"]
        self.command = Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")[:-1]

    def kill_process(self) -> None:
        os.kill(self.pid, signal.SIGKILL)

    def start_process(self) -> None:
        """Return as soon as it serves."""
        process = self.stack.enter_context(subprocess.Popen(self.command, stderr=subprocess.PIPE, text=True))
        self.stack.callback(process.kill)
        self.pid = process.pid
        if not any("serving:" in line for line in process.stderr or ()):
            raise RuntimeError(f"a storage server did not restart: exit_code={process.wait()}")


def measure_flush(cluster: Cluster, export: Any, lagging: Server, failing: Server) -> float:
    """Return milliseconds."""
    lagging.kill_process()
    write_durable_block(export)
    time.sleep(MIN_OUTAGE_SECONDS + random.random())
    lagging.start_process()
    failing.kill_process()
    seconds = measure_seconds(lambda: write_durable_block(export))
    failing.start_process()
    time.sleep(MIN_OUTAGE_SECONDS)
    wait_until(lambda: cluster.count_degraded_logs() == 0, "all replicas to be current")
    return 1000 * seconds


def measure_missed_write(program: Path, directory: Path, synthesizer: Path, extent_count: int,
                         flush_count: int) -> dict[str, Any]:
    with run_cluster(program, directory, "--hosts=1", f"--storage-option=shards={SHARD_COUNT}") as cluster:
        log_id = create_written_disk(cluster, "data", "host-0")
        synthesize_data(cluster, synthesizer, [log_id], extent_count * KIB, KIB)
        cluster.start_nodes()
        with contextlib.ExitStack() as stack, open_export(cluster.attach_disk("data")) as export:
            servers = [Server(stack, node) for node in cluster.list_nodes("storage")]
            flush_ms = [measure_flush(cluster, export, *random.sample(servers, 2))
                        for _ in range(flush_count)]
            live_gib = min(cluster.read_metrics("storage", "storage_live_bytes")) / 2**30
    return {"live_gib": live_gib, "median_flush_ms": statistics.median(flush_ms),
            "flush_ms": sorted(flush_ms)}
