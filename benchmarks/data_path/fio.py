"""Runs fio with one job for each disk."""
import dataclasses
import json

from .system import MIB, Target, run_command


@dataclasses.dataclass(frozen=True)
class FioResult:
    request_count: float
    byte_count: float
    # Of the slowest job, with its final flush.
    seconds: float
    flush_p99_ms: float

    def get_iops(self) -> float:
        return self.request_count / self.seconds

    def get_mib_per_second(self) -> float:
        return self.byte_count / MIB / self.seconds

    def get_mean_ms(self) -> float:
        """Return the time per request. It is the latency only for one job at depth 1."""
        return 1e3 / self.get_iops()


def run_fio(targets: list[Target], *environment: str, **options: object) -> FioResult:
    options = {"thread": 1, "randrepeat": 0, "invalidate": 0, "group_reporting": 1, **options}
    arguments = [f"--{key}={value}" for key, value in options.items()]
    for index, target in enumerate(targets):
        arguments += [f"--name=disk{index}", *target]
    output = run_command("env", *environment, "fio", "--output-format=json", *arguments)
    # The engines print messages around the document.
    job = json.JSONDecoder().raw_decode(output, output.index("{"))[0]["jobs"][0]
    totals = job["write"] if job["write"]["io_bytes"] else job["read"]
    flush_p99_ns = job["sync"]["lat_ns"].get("percentile", {}).get("99.000000", 0)
    return FioResult(totals["total_ios"], totals["io_bytes"], totals["runtime"] / 1e3, flush_p99_ns / 1e6)


def make_nbd_target(uri: str) -> Target:
    return ["--ioengine=nbd", f"--uri={uri}"]
