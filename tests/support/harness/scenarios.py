"""Scenario files for `handoff bench`."""

from pathlib import Path

SCENARIO_DIRECTORY = Path(__file__).parents[3] / "scenarios"

SMALL_FLEET = """
image = [{ name = "base", size = "2MiB" }]
fleet = { hosts = 3 }
run = { warmup = "500ms", cooldown = "500ms" }

[[vm]]
name = "web"
count = 6
disks = 2
images = ["base"]
initial_dirty = "1MiB"
rate = 50
flush_interval = "never"
"""


def write_small_scenario(directory, text):
    """Returns the path of a scenario with 3 hosts and the VMs web-0 to web-5, followed by `text`."""
    path = directory / "scenario.toml"
    path.write_text(SMALL_FLEET + text)
    return path
