"""Storage servers on devices of their own."""

import shutil
import signal

from harness.programs import run_program
from harness.storage_mistakes import get_data_directory


def move_to_file_system(cluster, name, mount_file_system):
    """Restarts a server with its data on mount_file_system(data directory), and returns that."""
    cluster.kill_nodes(name, signal_number=signal.SIGTERM)
    directory = get_data_directory(cluster, name)
    original_directory = directory.rename(directory.with_suffix(".original"))
    file_system = mount_file_system(directory)
    run_program("cp", "-a", *original_directory.iterdir(), directory)
    shutil.rmtree(original_directory)
    cluster.start()
    return file_system
