"""Overlays, and bind mounts of files and onto files, must continue after a daemon restart.

Steps: make such a mount, kill the daemon with SIGKILL, wait for the new one, and open a file by
its path in that mount.
- overlay: its lower layer is a QuorumFS directory that never changes. The file was read and
  closed before the restart.
- open_source: its source is a QuorumFS file (`docker -v FILE:FILE`, subPath) that was open
  during the restart.
- closed_source: nobody had the source open, and the host calls stat on it after the restart.
- target: a local file is mounted onto a QuorumFS file, as /etc/resolv.conf or a secret is in a
  container's tree.
Expected: a read returns the source's contents, and a write reaches only the source.
Control: the daemon is not killed.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.containers import is_mounted, restart_daemon
from regressions.support.cluster import Cluster, create_directory, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

RECOVERY_DELAY = 3


def bind_cluster_file(context: Context, is_open: bool) -> str:
    mount_point = Cluster(context).start_nodes().mount_node()
    source, target = mount_point / "config", context.directory / "config"
    source.write_bytes(b"shared")
    target.touch()
    run_command("mount", "--bind", source, target)
    descriptor = os.open(source, os.O_RDONLY) if is_open else None
    if not context.is_control:
        restart_daemon(context, mount_point)
    if is_open:
        try_call(os.close, descriptor)
    else:
        source.stat()
    time.sleep(RECOVERY_DELAY)
    results = [
        try_call(target.read_bytes),
        try_call(target.write_bytes, b"new"),
        try_call(source.read_bytes),
        try_call(target.read_bytes),
    ]
    return check_behavior(
        results == [b"shared", 3, b"new", b"new"],
        f"read target, write target, read source, read target: {results}",
    )


def bind_onto_cluster_file(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    mount_point, other_mount = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    source, target = context.directory / "config", mount_point / "config"
    source.write_bytes(b"private")
    target.write_bytes(b"shared")
    run_command("mount", "--bind", source, target)
    if not context.is_control:
        restart_daemon(context, mount_point)
    read_result = try_call(target.read_bytes)
    try_call(Path.write_bytes, target, b"new private")
    cluster_contents = (other_mount / "config").read_bytes()
    return check_behavior(
        (read_result, cluster_contents) == (b"private", b"shared"),
        f"{read_result=} {cluster_contents=} is_mounted={is_mounted(target)}",
    )


def read_through_overlay(context: Context) -> str:
    mount_point = Cluster(context).start_nodes().mount_node()
    lower = create_directory(mount_point / "image")
    upper, work, merged = (
        create_directory(context.directory / name) for name in ("upper", "work", "merged")
    )
    for name in ("unchanged", "copied_up"):
        (lower / name).write_bytes(b"shared")
    run_command(
        "mount",
        "-t",
        "overlay",
        "-o",
        f"lowerdir={lower},upperdir={upper},workdir={work}",
        "overlay",
        merged,
    )
    (merged / "unchanged").read_bytes()
    (merged / "copied_up").write_bytes(b"private")
    if not context.is_control:
        restart_daemon(context, mount_point)
    for _ in range(RECOVERY_DELAY):
        time.sleep(1)
        results = [try_call((merged / name).read_bytes) for name in ("unchanged", "copied_up")]
    return check_behavior(results == [b"shared", b"private"], f"{results=}")


@pytest.mark.parametrize(
    "case",
    [
        Case("overlay", read_through_overlay),
        Case("open_source", lambda context: bind_cluster_file(context, is_open=True)),
        Case("closed_source", lambda context: bind_cluster_file(context, is_open=False)),
        Case("target", bind_onto_cluster_file),
    ],
    ids=str,
)
def test_restart_breaks_file_mounts(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
