"""Mounts whose daemons run in namespaces, and reads that the kernel answers from its cache."""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness.isolation import CLONE_NEWNS
from regressions.support.cluster import (
    Cluster,
    create_directory,
    find_serving_daemon,
    run_command,
    try_call,
    wait_until,
)
from regressions.support.runner import BINARY, LIBC, Context, list_mounts

CLONE_NEWUSER = 0x10000000


def is_mounted(path: Path) -> bool:
    return any(fields[1] == str(path) for fields in list_mounts())


def mount_in_pid_namespace(cluster: Cluster, *options: str) -> Path:
    """Mounts as a CSI driver does: own PID namespace and /proc, and a mount that propagates to
    the caller."""
    parent = cluster.create_mount_point()
    run_command("mount", "--bind", "--make-shared", parent, parent)
    mount_point = create_directory(parent / "volume")
    subprocess.Popen(
        [
            "unshare",
            "--pid",
            "--kill-child",
            "--mount-proc",
            "--propagation",
            "unchanged",
            "sh",
            "-c",
            '"$0" mount --weak-coherence "$@" "$MOUNT_POINT" && exec sleep infinity',
            BINARY,
            *options,
        ],
        env={**cluster.get_client_environment(), "MOUNT_POINT": str(mount_point)},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    wait_until(lambda: is_mounted(mount_point), f"{mount_point} is mounted")
    return mount_point


def enter_user_namespace() -> None:
    """Moves this single-threaded process into a rootless container. Later daemons lack the
    host's CAP_SYS_ADMIN."""
    if LIBC.unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0:
        raise RuntimeError("cannot create a user namespace")
    for name, text in [("setgroups", "deny"), ("uid_map", "0 0 1"), ("gid_map", "0 0 1")]:
        Path("/proc/self", name).write_text(text)


def restart_daemon(context: Context, mount_point: Path) -> None:
    """Kills the daemon of `mount_point`, and waits until its successor answers."""
    os.kill(find_serving_daemon(context, mount_point), signal.SIGKILL)
    time.sleep(1)
    wait_until(
        lambda: not isinstance(try_call(os.statvfs, mount_point), str), f"{mount_point} answers"
    )


def read_with_sendfile(descriptor: int, size: int = 1 << 16, offset: int = 0) -> bytes:
    output = os.memfd_create("output")
    try:
        return os.pread(output, os.sendfile(output, descriptor, offset, size), 0)
    finally:
        os.close(output)
