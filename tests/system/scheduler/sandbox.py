"""Gives one test its own cores and filesystem, and its own mount, network and PID namespaces.

Three processes run a test: one that stays outside the PID namespace, its init, and the test.
Without root, a test gets only its cores and a directory.
"""

import contextlib
import os
import signal
from collections.abc import Callable
from pathlib import Path

from harness.command import run_command
from harness.isolation import (
    CLONE_NEWPID,
    LIBC,
    PR_SET_PDEATHSIG,
    SANDBOX_VARIABLE,
    abort_mounts,
    enter_private_namespaces,
    list_mounts,
    start_process,
    unshare_namespaces,
)

IMAGE_SIZE = "64G"  # The image is sparse.
MAX_KEPT_FILE_SIZE = "64M"
# These limits apply to each user across all namespaces, and their default is 128.
MIN_KERNEL_LIMITS = {"fs/fanotify/max_user_groups": 2048, "fs/inotify/max_user_instances": 1024}


def raise_kernel_limits() -> list[str]:
    """Returns a message for each limit that was too low."""
    messages = []
    for name, minimum in MIN_KERNEL_LIMITS.items():
        path = Path("/proc/sys", name)
        if os.geteuid() == 0 and path.exists() and int(path.read_text()) < minimum:
            try:
                path.write_text(str(minimum))
                messages.append(f"Raised {path} to {minimum}")
            except OSError as error:
                messages.append(f"Cannot raise {path} to {minimum}: {error}")
    return messages


def mount_new_filesystem(image_path: Path, mount_point: Path) -> None:
    """A flush of the filesystem is an fsync of its image, and so reaches the disk."""
    # The image never outlives a crash, so a journal would only add a second flush to each fsync.
    options = ["-q", "-m0", "-O", "^has_journal", "-E", "lazy_itable_init,nodiscard"]
    run_command("mkfs.ext4", *options, image_path, IMAGE_SIZE)
    run_command("mount", "-o", "loop,noinit_itable", image_path, mount_point)
    # This shortens an fsync. It fails if the filesystem of the image has no direct I/O.
    run_command("losetup", "--direct-io=on", list_mounts()[0][0], check=False)
    image_path.unlink()  # Its space returns with the namespace, however the test ends.


def copy_files(source: Path, destination_descriptor: int) -> None:
    """Omits large files and the contents of mounts."""
    os.fchdir(destination_descriptor)
    options = ["--archive", "--sparse", "--one-file-system", f"--max-size={MAX_KEPT_FILE_SIZE}"]
    run_command("rsync", *options, f"{source}/", ".", check=False)


def run_init(
    run_test: Callable[[], bool], scratch_root: Path, timeout: int, uses_image: bool
) -> bool:
    """Reaps orphans until the test has ended, and then ends all other processes."""
    assert os.getpid() == 1, "pid=-1 must select only the processes of this test"
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    run_command("mount", "-t", "proc", "proc", "/proc")
    covered_directory = os.open(scratch_root, os.O_RDONLY)
    if uses_image and Path("/dev/loop-control").exists():
        mount_new_filesystem(scratch_root.with_name("image"), scratch_root)

    def end_processes(*_: object) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(-1, signal.SIGKILL)
        abort_mounts(scratch_root)

    test_pid = start_process(run_test)
    signal.signal(signal.SIGALRM, end_processes)
    signal.alarm(timeout)
    while (child := os.wait())[0] != test_pid:
        pass
    signal.alarm(0)
    end_processes()
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()  # Adds their CPU time to that of the test.
    if child[1] != 0 and scratch_root.is_mount():
        copy_files(scratch_root, covered_directory)
    return child[1] == 0


def run_in_sandbox(
    run_test: Callable[[], bool], directory: Path, cores: list[int], timeout: int, uses_image: bool
) -> bool:
    """Returns the result of `run_test`. If it is false, `directory`/files has the test's files.

    Kills the test after `timeout` seconds, unless that is 0. Without `uses_image`, its files are
    on the filesystem of `directory`.
    """
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    os.sched_setaffinity(0, cores)
    os.umask(0o022)
    scratch_root = directory / "files"
    scratch_root.mkdir()
    os.environ[SANDBOX_VARIABLE] = os.environ["PYTEST_DEBUG_TEMPROOT"] = str(scratch_root)
    if os.geteuid() != 0:
        return run_test()
    enter_private_namespaces(directory)
    unshare_namespaces(CLONE_NEWPID)
    init_pid = start_process(lambda: run_init(run_test, scratch_root, timeout, uses_image))
    return os.waitpid(init_pid, 0)[1] == 0
