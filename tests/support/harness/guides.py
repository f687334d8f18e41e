"""Runs the commands of the manual."""

import os
import re
from pathlib import Path

from harness.programs import get_program_path, run_program

GUIDE_DIRECTORY = Path(__file__).parents[3] / "docs/guides"


def read_shell_blocks(path, heading):
    section = path.read_text().partition(f"## {heading}\n")[2].partition("\n## ")[0]
    blocks = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    assert blocks, f"{path} has no commands under the heading {heading!r}"
    return blocks


def run_guide_section(cluster, page, heading, working_directory, exit_code=0, **variables):
    """Runs the section's shell blocks as one script, with `variables` in its environment."""
    environment = {"PATH": f"{get_program_path('')}:{os.environ['PATH']}",
                   "HANDOFF_CONFIG": cluster.config_path}
    script = "\n".join(read_shell_blocks(GUIDE_DIRECTORY / page, heading))
    return run_program("env", "--chdir", working_directory, "bash", "-euxo", "pipefail", "-c", script,
                       exit_code=exit_code, environment=environment | variables)
