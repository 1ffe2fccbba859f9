"""Bind mounts of files, and overlays, must continue to work after a restart of the mount daemon.

Steps: make a file accessible through another mount, read it and close it. Kill the daemon with
SIGKILL. Read the file through that mount, then call stat on its path in the volume, and read it
through that mount again. bind_source: a file of the volume is bind-mounted elsewhere, as by
`docker run -v FILE:FILE`. bind_target: a local file is bind-mounted over a file of the volume,
as /etc/hosts of a container is. overlay_lower: a directory of the volume is the lower layer of
an overlay.
Expected: every read returns the same contents.
Control: the daemon is not killed.
"""

import os
import signal
import time
from pathlib import Path

import pytest

from regressions.support.cluster import find_serving_daemon, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import create_mounts

RESTART_DELAY = 3
CONTENTS = b"contents"


def read_contents(path: Path) -> bytes | str:
    try:
        return path.read_bytes()
    except OSError as error:
        return error.strerror


def check_reads(context: Context, volume_path: Path, mounted_path: Path) -> str:
    """`volume_path` is a file in the root of the volume; `mounted_path` is its path through
    the other mount."""
    assert mounted_path.read_bytes() == CONTENTS
    if not context.is_control:
        os.kill(find_serving_daemon(context, volume_path.parent), signal.SIGKILL)
    time.sleep(RESTART_DELAY)
    first_result = read_contents(mounted_path)
    volume_path.stat()
    time.sleep(RESTART_DELAY)
    second_result = read_contents(mounted_path)
    return check_behavior(
        first_result == second_result == CONTENTS, f"{first_result=}, {second_result=}"
    )


def check_bind_source(context: Context) -> str:
    (mount_point,) = create_mounts(context, 1)
    volume_path, local_path = mount_point / "file", context.directory / "file"
    volume_path.write_bytes(CONTENTS)
    local_path.touch()
    run_command("mount", "--bind", volume_path, local_path)
    return check_reads(context, volume_path, local_path)


def check_bind_target(context: Context) -> str:
    (mount_point,) = create_mounts(context, 1)
    volume_path, local_path = mount_point / "file", context.directory / "file"
    volume_path.write_bytes(b"covered file")
    local_path.write_bytes(CONTENTS)
    run_command("mount", "--bind", local_path, volume_path)
    return check_reads(context, volume_path, volume_path)


def check_overlay_lower(context: Context) -> str:
    (mount_point,) = create_mounts(context, 1)
    (mount_point / "file").write_bytes(CONTENTS)
    empty_layer, overlay_root = (
        context.directory / "empty_layer",
        context.directory / "overlay_root",
    )
    empty_layer.mkdir()
    overlay_root.mkdir()
    run_command(
        "mount",
        "-t",
        "overlay",
        "overlay",
        "-o",
        f"lowerdir={mount_point}:{empty_layer}",
        overlay_root,
    )
    return check_reads(context, mount_point / "file", overlay_root / "file")


@pytest.mark.parametrize(
    "case",
    [
        Case("bind_source", check_bind_source),
        Case("bind_target", check_bind_target),
        Case("overlay_lower", check_overlay_lower),
    ],
    ids=str,
)
def test_restart_breaks_file_mounts(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
