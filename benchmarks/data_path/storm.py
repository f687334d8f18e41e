"""Moves 64 disks, each with 32 MiB of sequential dirty data, from one host to another."""
import contextlib
import json
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from percentile import get_percentile

from .ceph import POOL_NAME, Ceph
from .handoff import Handoff
from .system import KIB, MIB, Metrics, measure_seconds, run_command

STORM_DISK_COUNT = 64
DIRTY_SIZE = 32 * MIB
BLOCK_SIZE = 4 * KIB
CEPH_CONCURRENCIES = (1, 4, 16)
LARGE_CACHE = {"rbd_cache_size": str(4 * DIRTY_SIZE), "rbd_cache_max_dirty": str(3 * DIRTY_SIZE),
               "rbd_cache_target_dirty": str(2 * DIRTY_SIZE), "rbd_cache_max_dirty_age": "3600"}
SCENARIO_TEMPLATE = """
[fleet]
hosts = 2
tls = {tls}
[fleet.host]
shards = {settings.host_shard_count}
cache_size = "8GiB"
max_dirty_age = "1h"
[fleet.storage]
shards = {settings.storage_shard_count}
[[vm]]
count = {disk_count}
hosts = "0"
initial_dirty = "{dirty_size}"
flush_interval = "never"
discard_share = 0
fua_share = 0
[[move]]
drain = "0"
[expect]
"dirty_bytes_at_start" = {{ min = {total_size} }}
"vms_left_behind" = {{ max = 0 }}
"""


def make_metrics(variant: str, pause_p99_ms: float, drain_seconds: float) -> Metrics:
    return {f"Storm{variant}, pause p99 ms": pause_p99_ms, f"Storm{variant}, drain s": drain_seconds}


def measure_handoff_storm(system: Handoff) -> Metrics:
    path = system.directory / "storm.toml"
    path.write_text(SCENARIO_TEMPLATE.format(
        tls=json.dumps(system.uses_tls), settings=system.settings,
        disk_count=STORM_DISK_COUNT, dirty_size=DIRTY_SIZE, total_size=STORM_DISK_COUNT * DIRTY_SIZE))
    result = json.loads(run_command(system.program, "bench", "run", path, "--json",
                                    "--dir", system.directory / "storm"))
    return make_metrics("", result["pause_ms"]["p99"], result["drain_seconds"])


class LockHandoff:
    """One RBD image that two clients have open. They exchange roles with each handoff."""

    def __init__(self, stack: contextlib.ExitStack, system: Ceph, name: str, options: dict[str, str]) -> None:
        # These modules exist only once the script has installed its packages.
        import rados
        import rbd

        def open_image() -> Any:
            client = stack.enter_context(
                rados.Rados(rados_id="cached", conffile=str(system.config_path), conf=options))
            return stack.enter_context(rbd.Image(stack.enter_context(client.open_ioctx(POOL_NAME)), name))

        self.source, self.destination = open_image(), open_image()
        self.data = bytes(BLOCK_SIZE)
        self.source.write(self.data, 0)
        self.source.flush()

    def write_dirty_data(self) -> None:
        self.data = os.urandom(BLOCK_SIZE) * (MIB // BLOCK_SIZE)
        for offset in range(0, DIRTY_SIZE, MIB):
            self.source.write(self.data, offset)

    def move_lock(self) -> None:
        """Do what must happen between the guest's stop and its first read and write at the destination."""
        self.source.flush()
        self.destination.invalidate_cache()
        self.destination.write(bytes(BLOCK_SIZE), BLOCK_SIZE)
        if self.destination.read(0, BLOCK_SIZE) != self.data[:BLOCK_SIZE]:
            raise RuntimeError("the destination read stale data: offset=0")
        self.source, self.destination = self.destination, self.source


def run_ceph_storm(handoffs: list[LockHandoff], policy: str, concurrency: int) -> Metrics:
    def migrate_disk(handoff: LockHandoff) -> float:
        if policy == "default cache":
            # This cache cannot hold the data, so the drain includes writing it.
            handoff.write_dirty_data()
        elif policy == "flush first":
            handoff.source.flush()
        return measure_seconds(handoff.move_lock)

    pauses: list[float] = []
    with ThreadPoolExecutor(concurrency) as executor:
        if policy != "default cache":
            list(executor.map(LockHandoff.write_dirty_data, handoffs))
        drain_seconds = measure_seconds(lambda: pauses.extend(executor.map(migrate_disk, handoffs)))
    if not all(handoff.source.is_exclusive_lock_owner() for handoff in handoffs):
        raise RuntimeError(f"a lock did not move: policy={policy} concurrency={concurrency}")
    pause_p99 = get_percentile(pauses, 99)
    return make_metrics(f" ({policy}, {concurrency} at once)", 1e3 * pause_p99, drain_seconds)


def measure_ceph_storm(system: Ceph) -> Metrics:
    names = [f"storm-{index}" for index in range(STORM_DISK_COUNT)]
    system.create_disks(names, DIRTY_SIZE)
    metrics = {}
    for policies in (["default cache"], ["large cache", "flush first"]):
        options = LARGE_CACHE if "large cache" in policies else {}
        with contextlib.ExitStack() as stack:
            handoffs = [LockHandoff(stack, system, name, options) for name in names]
            for policy in policies:
                for concurrency in CEPH_CONCURRENCIES:
                    metrics.update(run_ceph_storm(handoffs, policy, concurrency))
    return metrics
