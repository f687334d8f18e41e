"""QEMU guests as version 0.1 of handoff-host left them."""

import re
import signal
import subprocess
from pathlib import Path

from harness.qemu import write_qemu_program

SOURCE_DIRECTORY = Path(__file__).parents[3] / "src"


def write_padding_qemu_program(directory, version):
    """Returns a value for qemu-program that gives a guest with 160 MiB the padding of 8 KiB, and neither
    an empty CPU socket nor a balloon."""
    program = directory / "qemu-with-padding"
    program.write_text(f"""#!/bin/bash
arguments=()
for argument; do
  if [[ $argument == virtio-balloon-pci,* ]]; then unset 'arguments[-1]'; else arguments+=("$argument"); fi
done
set -- "${{arguments[@]/#1,maxcpus=2,sockets=2/1}}"
exec {write_qemu_program(directory / "qemu", version)} "${{@/#163840K/163848K}}"
""")
    program.chmod(0o755)
    return program


def convert_message(action, message, contents):
    command = ["protoc", f"-I{SOURCE_DIRECTORY}", f"--{action}=handoff.{message}",
               "host/directory/clean_stop.proto"]
    return subprocess.run(command, input=contents, capture_output=True, check=True).stdout


def edit_clean_stop_record(cluster, host, *replacements):
    """Each (pattern, replacement) must match the text format of the stopped host's record once."""
    path = cluster.directory / "data" / host / "clean-stop"
    text = convert_message("decode", "host.CleanStop", path.read_bytes())
    for pattern, replacement in replacements:
        text, count = re.subn(pattern, replacement, text)
        assert count == 1, pattern
    path.write_bytes(convert_message("encode", "host.CleanStop", text))


def restart_with_padded_guest(cluster, host):
    """Restarts `host` gracefully from the record of a guest with padding and device set 1."""
    cluster.kill_nodes(host, signal_number=signal.SIGTERM)
    edit_clean_stop_record(cluster, host,
                           (rb"device_set_version: 3", b"device_set_version: 1 has_memory_padding: true"))
    cluster.start()
