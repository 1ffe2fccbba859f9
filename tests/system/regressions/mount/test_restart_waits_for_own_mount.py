"""A restarted mount daemon must not wait for the mount that it is about to serve.

Steps: mount with LD_LIBRARY_PATH naming a directory below the mount point (library_path), or
with a configuration that the mount then covers (covered_config). Write a file, kill the daemon
with SIGKILL, and read the file.
Expected: library_path: the read succeeds. covered_config: it succeeds or fails, or the mount was
refused. No call hangs. Control: that directory or configuration is outside the mount point.
"""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from regressions.support.cluster import find_serving_daemon, poll_until, run_command, start_call
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster

RESTART_DELAY = 3
CALL_TIMEOUT = 40  # Four client timeouts.
CONTENTS = b"contents"


def read_after_restart(context: Context, mount_point: Path) -> bytes | str:
    (mount_point / "file").write_bytes(CONTENTS)
    os.kill(find_serving_daemon(context, mount_point), signal.SIGKILL)
    time.sleep(RESTART_DELAY)
    call = start_call((mount_point / "file").read_bytes)
    check_behavior(
        poll_until(call.done, CALL_TIMEOUT), f"open still blocks after timeout={CALL_TIMEOUT} s"
    )
    result: bytes | str = call.result()
    return result


def restart_with_library_path(context: Context) -> str:
    cluster = start_cluster(context)
    mount_point = cluster.create_mount_point()
    library_directory = (context.directory if context.is_control else mount_point) / "tools" / "lib"
    run_command(
        BINARY,
        "mount",
        mount_point,
        env={**cluster.get_client_environment(), "LD_LIBRARY_PATH": str(library_directory)},
    )
    result = read_after_restart(context, mount_point)
    return check_behavior(result == CONTENTS, f"result={result!r}")


def restart_with_covered_config(context: Context) -> str:
    cluster = start_cluster(context)
    mount_point = cluster.create_mount_point()
    config_directory = (context.directory if context.is_control else mount_point) / "config"
    shutil.copytree(
        cluster.issue_credential("workstation", "--allow-root").parent, config_directory
    )
    result = run_command(
        BINARY,
        "mount",
        "--config",
        config_directory / "client.toml",
        mount_point,
        check=context.is_control,
    )
    if result.status != 0:
        return f"the mount was refused: {result!r}"
    return f"result={read_after_restart(context, mount_point)!r}"


@pytest.mark.parametrize(
    "case",
    [
        Case("library_path", restart_with_library_path),
        Case("covered_config", restart_with_covered_config),
    ],
    ids=str,
)
def test_restart_waits_for_own_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
