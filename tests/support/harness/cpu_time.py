"""The CPU time of a process, which the machine's load hardly affects."""

from pathlib import Path


def read_cpu_seconds(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_cpu_seconds(pid, function, *arguments):
    """Returns the CPU time that the process uses during function(*arguments)."""
    initial_seconds = read_cpu_seconds(pid)
    function(*arguments)
    return read_cpu_seconds(pid) - initial_seconds
