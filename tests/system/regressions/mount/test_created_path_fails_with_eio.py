"""`stat` and `open` of a path must not fail because its former file is open since its create.

Steps: mount A serves callers outside its PID namespace. Threads create one file each, keep it open,
and repeat `stat` or `open` on its path. A's daemon is paused until its session has expired. Mount B
replaces each file by a rename meanwhile.
Expected: no call fails, since each path exists at all times.
With --control, mount B creates the files.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, find_serving_daemon, pause_processes
from regressions.support.containers import mount_in_pid_namespace
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

pytestmark = mark_known_bug("created_path_fails_with_eio")

THREAD_COUNT = 64
PAUSE_DURATION = 20  # Longer than the session timeout.


def repeat_call(path: Path, call_name: str, stopped: threading.Event) -> list[str]:
    errors = []
    with open(path, "ab"):
        while not stopped.is_set():
            try:
                if call_name == "stat":
                    os.stat(path)
                else:
                    os.close(os.open(path, os.O_RDONLY))
            except OSError as error:
                errors.append(f"{call_name}: {error.strerror}")
    return errors


def check_calls(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    remote_root = mount_strict(cluster)
    names = [str(index) for index in range(THREAD_COUNT)]
    if context.is_control:
        for name in names:
            (remote_root / name).write_text("old")
    local_root = mount_in_pid_namespace(cluster)
    daemon_pid = find_serving_daemon(context, local_root)
    stopped = threading.Event()
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        futures = [
            pool.submit(repeat_call, local_root / name, ("stat", "open")[index % 2], stopped)
            for index, name in enumerate(names)
        ]
        time.sleep(2)
        with pause_processes([daemon_pid]):
            stopped.set()
            resume_time = time.monotonic() + PAUSE_DURATION
            for name in names:
                (remote_root / "new").write_text("new")
                (remote_root / "new").rename(remote_root / name)
            time.sleep(max(resume_time - time.monotonic(), 0))
    errors = [error for future in futures for error in future.result()]
    return check_behavior(not errors, f"error_count={len(errors)} errors={set(errors)}")


@pytest.mark.parametrize("case", [Case("anonymous_callers", check_calls)], ids=str)
def test_created_path_fails_with_eio(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
