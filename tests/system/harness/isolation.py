"""The scratch directory, namespaces and child processes of a test."""

import contextlib
import ctypes
import os
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.command import BINARY, SCRATCH_ROOT, run_command

LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS, CLONE_NEWPID, CLONE_NEWNET = 0x20000, 0x20000000, 0x40000000
MNT_FORCE, MNT_DETACH = 1, 2
PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
# Under `pytest --queue`, the root of the test's own filesystem.
SANDBOX_VARIABLE = "QUORUMFS_TEST_SANDBOX"


@contextlib.contextmanager
def create_scratch_directory() -> Iterator[Path]:
    """In a sandbox the directory stays, so that the queue can keep it after a failure."""
    sandbox = os.environ.get(SANDBOX_VARIABLE)
    path = Path(tempfile.mkdtemp(prefix="qfs-", dir=sandbox or SCRATCH_ROOT)).resolve()
    try:
        path.chmod(0o755)  # Some tests use a mount as another user.
        yield path
    finally:
        if not sandbox:
            run_command("rm", "-rf", "--one-file-system", path)


def start_process(function: Callable[[], bool]) -> int:
    """Forks. The exit status of the child is 0 if `function` returns true."""
    sys.stdout.flush()
    if (pid := os.fork()) != 0:
        return pid
    is_successful = False
    try:
        is_successful = function()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0 if is_successful else 1)


def list_mounts() -> list[list[str]]:
    """Returns [source, mount point, type, options, ...] for each mount, newest first."""
    text = Path("/proc/thread-self/mounts").read_text(errors="surrogateescape")
    return [line.split() for line in reversed(text.splitlines())]


def abort_mounts(directory: Path) -> None:
    """Detaches the mounts below `directory`, and aborts the FUSE requests that ignore SIGKILL."""
    for _, mount_point, *_ in list_mounts():
        if directory in Path(mount_point).parents:
            LIBC.umount2(os.fsencode(mount_point), MNT_FORCE | MNT_DETACH)


def unshare_namespaces(flags: int) -> None:
    if LIBC.unshare(flags) != 0:
        raise OSError(ctypes.get_errno(), f"cannot create namespaces: flags={flags:#x}")


def enter_private_mount_namespace() -> None:
    """Leaves this thread and its new children with only the QuorumFS mounts that they create."""
    unshare_namespaces(CLONE_NEWNS)
    run_command("mount", "--make-rprivate", "/")
    # An inherited copy would also keep its daemon running after the original is unmounted.
    run_command("umount", "--all", "--lazy", "--no-canonicalize", "--types=fuse.quorumfs")


def enter_private_namespaces(directory: Path) -> None:
    """Also gives this thread its own network and /dev/shm. `directory` stays visible."""
    enter_private_mount_namespace()
    unshare_namespaces(CLONE_NEWNET)
    run_command("ip", "link", "set", "lo", "up")
    # `cluster up` creates runtime directories in /dev/shm, and `cluster down` keeps them.
    if Path("/dev/shm") not in [*directory.parents, *BINARY.resolve().parents]:
        run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
