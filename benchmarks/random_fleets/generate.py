#!/usr/bin/python3
"""Prints the scenario file of a seed: a random fleet and its workloads, with one drain."""

import argparse
import dataclasses
import json
import math
import random

KIB = 1 << 10
MIB = 1 << 20
REPLICA_COUNT = 3
REQUEST_SIZES = [512, KIB, 4 * KIB, 8 * KIB, 16 * KIB, 64 * KIB, 256 * KIB, MIB]
# Sizes the load of a device or link without a cap.
NOMINAL_BANDWIDTH = 200 * MIB
# These two bound a run's memory and disk space.
MAX_BACKLOG_BYTES = 512 * MIB
MAX_STEADY_BANDWIDTH = 10 * MIB

Value = str | int | float | bool | list[str] | dict[str, float]
Table = dict[str, Value]

NEVER_FLUSHES: Table = {"flush_interval": "never", "fua_share": 0, "discard_share": 0}


@dataclasses.dataclass
class Scenario:
    text: str
    # One line that tells the scenario from others.
    description: str


def format_value(value: Value) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {weight}" for key, weight in value.items()) + " }"
    return json.dumps(value)


def format_table(header: str, table: Table) -> str:
    return "".join([f"\n{header}\n", *(f"{key} = {format_value(value)}\n" for key, value in table.items())])


def format_size(size: float) -> str:
    return f"{size:.0f}B" if size < KIB else f"{size / KIB:.0f}KiB" if size < MIB else f"{size / MIB:.0f}MiB"


class Generator:
    """The steady load needs at most 30% of the bottleneck, so that storage is healthy before the drain."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.host_count = self.random.randint(4, 8)
        self.drained_count = self.random.randint(1, min(3, self.host_count // 2))
        self.server_count = self.random.randint(3, 6)
        self.has_fast_writers = self.draw_bool(0.3)
        self.host: Table = {"cache_size": "2GiB", "max_dirty_age": self.random.choice(["30s", "1h"])}
        self.storage: Table = {}
        self.images: list[Table] = []
        self.classes: list[Table] = []
        self.traits = [f"drain={self.drained_count}/{self.host_count}", f"servers={self.server_count}"]
        self.host_bandwidth = self.server_bandwidth = float(NOMINAL_BANDWIDTH)

    def draw_bool(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_log_uniform(self, low: float, high: float) -> float:
        return math.exp(self.random.uniform(math.log(low), math.log(high)))

    def draw_milliseconds(self, low: float, high: float) -> str:
        return f"{self.draw_log_uniform(low, high):.1f}ms"

    def draw_cap(self, table: Table, key: str, label: str, low_mib: int, high_mib: int) -> int:
        bandwidth = round(self.draw_log_uniform(low_mib, high_mib)) * MIB
        table[key] = f"{format_size(bandwidth)}/s"
        self.traits.append(f"{label}={table[key]}")
        return bandwidth

    def draw_hardware(self) -> None:
        if self.draw_bool(0.55):
            self.server_bandwidth = self.draw_cap(self.storage, "device_bandwidth", "device", 30, 150)
            if self.draw_bool(0.3):
                self.storage["device_iops"] = round(self.draw_log_uniform(5000, 30000))
                self.traits.append(f"iops={self.storage['device_iops']}")
        if self.draw_bool(0.4):
            self.storage["sync_latency"] = self.draw_milliseconds(0.5, 4)
            self.traits.append(f"sync={self.storage['sync_latency']}")
        if self.has_fast_writers or self.draw_bool(0.4):
            high_mib = 50 if self.has_fast_writers else 150
            self.host_bandwidth = self.draw_cap(self.host, "link_bandwidth", "host_link", 25, high_mib)
        if self.draw_bool(0.3):
            link_bandwidth = self.draw_cap(self.storage, "link_bandwidth", "server_link", 40, 200)
            self.server_bandwidth = min(self.server_bandwidth, link_bandwidth)
        if self.draw_bool(0.6):
            self.host["link_delay"] = self.storage["link_delay"] = self.draw_milliseconds(0.1, 1.2)
            self.traits.append(f"delay={self.host['link_delay']}")

    def get_pool_bandwidth(self) -> float:
        return self.server_count * self.server_bandwidth / REPLICA_COUNT

    def get_drain_bandwidth(self) -> float:
        """Returns the bytes per second that one draining host can write back."""
        return min(self.host_bandwidth, self.get_pool_bandwidth() / self.drained_count)

    def get_drained_hosts(self) -> str:
        return f"0-{self.drained_count - 1}"

    def draw_sizes(self, sizes: list[int]) -> tuple[dict[str, float], float]:
        """Returns a size mix and its mean."""
        selected = sorted(self.random.sample(sizes, self.random.randint(min(2, len(sizes)), len(sizes))))
        weights = [round(self.draw_log_uniform(1, 10) * (selected[-1] / size) ** 0.5, 1) for size in selected]
        mean = sum(size * weight for size, weight in zip(selected, weights)) / sum(weights)
        return {format_size(size): weight for size, weight in zip(selected, weights)}, mean

    def add_steady_class(self, name: str, bandwidth: float, sizes: list[int], max_rate: float,
                         keys: Table) -> None:
        count = self.host_count * self.random.randint(1, 3)
        mix, mean_size = self.draw_sizes(sizes)
        rate = min(self.draw_log_uniform(max_rate / 4, max_rate), bandwidth / count / mean_size)
        self.classes.append({"name": name, "count": count, "rate": round(rate, 2), "sizes": mix,
                             "read_share": round(self.random.uniform(0.2, 0.8), 2),
                             "working_set": format_size(self.draw_log_uniform(4 * MIB, 64 * MIB)),
                             "flush_interval": self.draw_milliseconds(300, 3000), **keys})

    def draw_steady_load(self) -> None:
        link_bandwidth = self.host_count * self.host_bandwidth / REPLICA_COUNT
        bandwidth = self.random.uniform(0.05, 0.3) * min(self.get_pool_bandwidth(), link_bandwidth)
        kinds = [kind for kind in ("database", "small", "mixed", "bursts") if self.draw_bool(0.5)]
        share = min(bandwidth, MAX_STEADY_BANDWIDTH) / (len(kinds) + 1)
        # Its uniform reads of the image mostly miss the cache, so they show the latency of storage.
        self.images.append({"name": "base", "size": "64MiB", "hot_set": "64MiB"})
        self.add_steady_class("web", share, REQUEST_SIZES[2:5], 60,
                              {"images": ["base"], "base_share": 0.5, "zipf_exponent": 0})
        if "database" in kinds:
            self.add_steady_class("database", share, REQUEST_SIZES[2:5], 150,
                                  {"flush_interval": self.draw_milliseconds(10, 100), "fua_share": 0.1,
                                   "disks": self.random.randint(1, 2)})
        if "small" in kinds:
            self.add_steady_class("small", share, REQUEST_SIZES[:3], 150, {"spread_working_set": True})
        if "mixed" in kinds:
            self.add_steady_class("mixed", share, REQUEST_SIZES, 60, {"sequential_share": 0.4})
        if "bursts" in kinds:
            factor = self.random.randint(5, 20)
            self.add_steady_class("bursts", share / (1 + factor / 10), REQUEST_SIZES[2:7], 30,
                                  {"burst_factor": factor, "burst_duration": "300ms", "burst_period": "3s"})
        self.traits += kinds

    def draw_backlog(self) -> None:
        """Adds the dirty data that makes the drain last some seconds."""
        bandwidth = self.get_drain_bandwidth() * self.drained_count
        size = min(bandwidth * self.random.uniform(3, 7), MAX_BACKLOG_BYTES)
        count = self.drained_count * self.random.choice([2, 4, 8, 16])
        is_scattered = self.draw_bool(0.3)
        self.classes.append({"name": "backlog", "count": count, "hosts": self.get_drained_hosts(),
                             "initial_dirty": format_size(size / count), **NEVER_FLUSHES,
                             "scatter_initial_dirty": is_scattered})
        self.traits.append(f"{'scattered' if is_scattered else 'backlog'}={format_size(size)}")

    def draw_fast_writers(self) -> None:
        """Adds VMs that together write faster than their host's link."""
        count_per_host = self.random.randint(1, 2)
        size = self.random.choice(REQUEST_SIZES[-3:])
        bandwidth = self.host_bandwidth * self.random.uniform(1.1, 1.6) / count_per_host
        self.classes.append({"name": "fast", "count": self.drained_count * count_per_host,
                             "hosts": self.get_drained_hosts(), "rate": round(bandwidth / size),
                             "sizes": {format_size(size): 1}, "queue_depth": self.random.choice([4, 16, 64]),
                             "working_set": format_size(self.random.uniform(32, 96) * MIB),
                             "sequential_share": self.random.choice([0.5, 1]), "zipf_exponent": 0,
                             "read_share": 0.05, **NEVER_FLUSHES})
        self.traits.append("fast_writers")

    def draw_boots(self) -> None:
        self.images.append({"name": "fresh", "size": "32MiB", "hot_set": "32MiB"})
        self.classes.append({"name": "boot", "count": self.random.randint(4, 12), "images": ["fresh"],
                             "hosts": f"{self.drained_count}-{self.host_count - 1}",
                             "boot_at": self.draw_milliseconds(200, 2000), "base_share": 0.9,
                             "rate": self.random.randint(30, 100),
                             "zipf_exponent": 0.3, "sizes": {"16KiB": 2, "128KiB": 1}})
        self.traits.append("boots")

    def generate_scenario(self, has_ram: bool) -> Scenario:
        self.draw_hardware()
        self.draw_steady_load()
        self.draw_backlog()
        if self.has_fast_writers:
            self.draw_fast_writers()
        if self.draw_bool(0.3):
            self.draw_boots()
        description = " ".join(self.traits)
        ram: Table = {} if has_ram else {"populated_memory": "0B"}
        tables = [format_table("[fleet]", {"hosts": self.host_count, "storage_servers": self.server_count}),
                  format_table("[fleet.host]", self.host),
                  format_table("[fleet.storage]", self.storage),
                  format_table("[run]", {"warmup": "8s", "cooldown": "2s", "two_steps": True}),
                  *(format_table("[[image]]", image) for image in self.images),
                  *(format_table("[[vm]]", vm_class | ram) for vm_class in self.classes),
                  format_table("[[move]]", {"drain": self.get_drained_hosts(), "timeout": "2min"}),
                  format_table("[expect]", {"vms_left_behind": {"max": 0}})]
        return Scenario("".join([f"# {description}\n", *tables]), description)


def generate_scenario(seed: int, has_ram: bool) -> Scenario:
    return Generator(seed).generate_scenario(has_ram)


def add_ram_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--without-ram", dest="has_ram", action="store_false",
                        help="the guests transfer no RAM, instead of 1 MiB each")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    add_ram_option(parser)
    arguments = parser.parse_args()
    print(generate_scenario(arguments.seed, arguments.has_ram).text, end="")


if __name__ == "__main__":
    main()
