"""Mounts that cannot outlive a test run, even one that is killed."""

import contextlib
import ctypes
import subprocess
import sys

import pytest

_CLONE_NEWNS = 0x20000


@contextlib.contextmanager
def mount_privately(path, *options):
    """Run `mount OPTIONS PATH` in a new mount namespace, which the kernel removes with its last process.

    The calling thread stays in that namespace, and its later threads and child processes inherit it.
    """
    if sys.platform != "linux" or ctypes.CDLL(None).unshare(_CLONE_NEWNS):
        pytest.skip("needs permission to create a mount namespace")
    # With shared propagation, the mount would also appear in the original namespace.
    subprocess.run(["mount", "--make-rslave", "/"], check=True)
    if subprocess.run(["mount", *options, path], capture_output=True).returncode:
        pytest.skip("needs permission to mount a file system")
    try:
        yield
    finally:
        # A failed test may have left a file open.
        subprocess.run(["umount", "--lazy", path], check=True)
