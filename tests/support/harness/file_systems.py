"""File systems on loop devices, and their faults. Only the test process and its children see the mounts."""

import contextlib
import ctypes
import errno
import functools
import os
from pathlib import Path

from harness.programs import run_program

CLONE_NEWNS = 0x20000
MKFS_OPTIONS = {"ext4": ["-O", "has_journal,metadata_csum", "-b", 4096, "-m", 0], "xfs": []}


@functools.cache
def enter_mount_namespace():
    """Returns whether the calling thread now has a private mount namespace and may use loop devices."""
    if not os.access("/dev/loop-control", os.W_OK) or ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        return False
    run_program("mount", "--make-rprivate", "/")
    return True


class LoopFileSystem:
    """A new file system in a sparse image, mounted at `path`. XFS needs a size of 300 MiB or more."""

    def __init__(self, path, image_path, size, file_system_type):
        self.path = Path(path)
        self.image_path = Path(image_path)
        self.path.mkdir(parents=True, exist_ok=True)
        self.image_path.touch()
        os.truncate(self.image_path, size)
        run_program(f"mkfs.{file_system_type}", "-q", *MKFS_OPTIONS[file_system_type], self.image_path)
        # Unlike `mount -o loop`, this does not examine the machine's other loop devices, which may hang.
        self.device = run_program("losetup", "--find", "--show", self.image_path).stdout.strip()
        # The device is released with its last user, also if this process is killed.
        self.device_descriptor = os.open(self.device, os.O_RDWR)
        run_program("losetup", "--detach", self.device)
        self.mount()
        self.path.chmod(0o700)

    def mount(self):
        """After a lazy unmount, this attaches the same file system again if it still has open files."""
        run_program("mount", self.device, self.path)

    def unmount(self, is_lazy=False):
        run_program("umount", *(["--lazy"] if is_lazy else []), self.path)

    def destroy(self):
        if self.path.is_mount():
            self.unmount(is_lazy=True)
        os.close(self.device_descriptor)
        self.image_path.unlink()

    def fill_space(self):
        """Takes every free block, until release_space()."""
        with (self.path / "filler").open("ab") as file:
            # Completes pending deletions and delayed allocations, which would release space later.
            run_program("sync", "--file-system", self.path)
            length = 1 << 30
            while length >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)
                except OSError as error:
                    assert error.errno == errno.ENOSPC, error
                    length //= 2

    def release_space(self):
        (self.path / "filler").unlink()

    @contextlib.contextmanager
    def stall_writes(self):
        """Blocks every write inside the context, as a device that stops completing requests does."""
        assert self.path.is_mount(), f"{self.path} is not mounted"
        run_program("fsfreeze", "--freeze", self.path)
        try:
            yield
        finally:
            run_program("fsfreeze", "--unfreeze", self.path)
