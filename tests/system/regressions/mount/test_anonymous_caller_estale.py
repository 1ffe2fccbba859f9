"""Path calls of callers outside the daemon's PID namespace must not fail with ESTALE without a
fault.

Steps, repeated with new mounts:
1. Mount a cache with --writable, with the daemon in a container (its own PID namespace and
   /proc).
2. A process in the container looks up the files of two directories, while another mount replaces
   them.
3. Processes outside call stat and listdir there, and attempt a create and a rename that the mode
   denies.
Expected: each call of step 3 succeeds or fails with EACCES.
Control: the daemon runs in the callers' PID namespace.
"""

import collections
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pytest

from regressions.support.cluster import Cluster, create_directory, run_command, try_call, wait_until
from regressions.support.runner import (
    Case,
    Context,
    check_behavior,
    list_descendants,
    list_mounts,
    run_case,
)

ROUND_COUNT = 25
PHASE_DURATION = 1
NAMES = [f"{directory}/shared-{index}" for index in range(100) for directory in "ab"]
READER_PROGRAM = """
import os, sys, time
deadline = time.monotonic() + float(sys.argv[1])
while time.monotonic() < deadline:
    for path in sys.argv[2:]:
        os.path.exists(path)
    time.sleep(0.005)
"""


def replace_files(mount_point: Path) -> list[str]:
    deadline = time.monotonic() + PHASE_DURATION
    for name in NAMES:
        if time.monotonic() < deadline:
            (mount_point / "new").touch()
            os.rename(mount_point / "new", mount_point / name)
    return []


def make_path_calls(mount_point: Path) -> list[str]:
    """Returns the first error other than EACCES, which the changes get because root owns the
    directories."""
    os.setuid(1000)
    calls: list[tuple[Any, ...]] = [
        (os.mknod, mount_point / "a/own"),
        (os.rename, mount_point / NAMES[0], mount_point / "b/own"),
        (os.stat, mount_point / NAMES[2]),
        (os.listdir, mount_point / "a"),
    ]
    time.sleep(0.1)
    deadline = time.monotonic() + PHASE_DURATION
    while time.monotonic() < deadline:
        for function, *arguments in calls:
            if isinstance(error := try_call(function, *arguments), str) and error != "EACCES":
                return [f"{function.__name__}:{error}"]
    return []


def check_path_calls(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    strict_mount = cluster.mount_node()
    for name in NAMES:
        create_directory((strict_mount / name).parent)
        (strict_mount / name).touch()
    mount_point = create_directory(context.directory / "shared/mount")
    run_command("mount", "--bind", "--make-shared", mount_point.parent, mount_point.parent)
    prefix = ["unshare", "--fork", "--kill-child"]
    if not context.is_control:
        prefix += ["--pid", "--mount-proc", "--propagation", "unchanged"]
    errors: collections.Counter[str] = collections.Counter()
    for _ in range(ROUND_COUNT):
        daemon = subprocess.Popen(
            [
                *prefix,
                cluster.binary,
                "mount",
                "--foreground",
                "--weak-coherence",
                "--writable",
                "--node",
                "cache-1",
                mount_point,
            ],
            env=cluster.get_client_environment(),
            stderr=subprocess.DEVNULL,
        )
        wait_until(
            lambda: any(mount[1] == str(mount_point) for mount in list_mounts()), "the mount exists"
        )
        reader = subprocess.Popen(
            [
                "nsenter",
                "--pid",
                "--target",
                str(list_descendants(daemon.pid)[0]),
                sys.executable,
                "-c",
                READER_PROGRAM,
                str(2 * PHASE_DURATION),
                *(mount_point / name for name in NAMES),
            ]
        )
        time.sleep(PHASE_DURATION)
        with multiprocessing.Pool(5) as pool:
            calls = [
                pool.apply_async(replace_files, [strict_mount]),
                *(pool.apply_async(make_path_calls, [mount_point]) for _ in range(4)),
            ]
            errors.update(error for call in calls for error in call.get(40))
        reader.wait(30)
        run_command("umount", "--lazy", mount_point)
        daemon.wait(30)
    return check_behavior(not errors, f"errors={dict(errors)} round_count={ROUND_COUNT}")


@pytest.mark.parametrize("case", [Case("path_calls", check_path_calls, timeout=170)], ids=str)
def test_anonymous_caller_estale(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
