"""A process whose stat has returned must not block other processes' calls on that file.

Steps: a shell tests that a file exists, and then becomes a local `dd` that never uses the mount
again and spends its CPU time in the kernel. Two seconds later, other processes:
- one_mount: append to the file and read it, on the same mount;
- other_host: append to it twice on a second mount, with a read on the first mount in between.
Expected: every call succeeds within seconds.
Control: the shell tests another file.
"""

import subprocess
import time
from pathlib import Path
from typing import Any, Callable

import pytest

from regressions.support.cluster import poll_until, start_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import create_mounts

CALL_TIMEOUT = 30  # Three client timeouts.
MAX_CALL_DURATION = 5
JOB_SCRIPT = 'test -e "$0" && echo && exec dd if=/dev/urandom of=/dev/null bs=64M count=1000'


def start_job(context: Context) -> tuple[Path, Path]:
    """Returns the paths of the file in the job's mount and in a second mount."""
    job_mount, other_mount = create_mounts(context, 2)
    for name in ("log", "other"):
        (other_mount / name).write_bytes(b"line\n")
    job = subprocess.Popen(
        ["sh", "-c", JOB_SCRIPT, job_mount / ("other" if context.is_control else "log")],
        stdout=subprocess.PIPE,
    )
    assert job.stdout and job.stdout.readline()
    time.sleep(2)
    return job_mount / "log", other_mount / "log"


def append_line(path: Path) -> int:
    with open(path, "ab", buffering=0) as file:
        return file.write(b"line\n")


def check_call(function: Callable[[Path], Any], path: Path) -> str:
    start_time = time.monotonic()
    call = start_call(function, path)
    check_behavior(
        poll_until(call.done, CALL_TIMEOUT),
        f"{function.__name__} still blocks after {CALL_TIMEOUT} s",
    )
    duration = time.monotonic() - start_time
    return check_behavior(
        not isinstance(call.result(), str) and duration < MAX_CALL_DURATION,
        f"{function.__name__}: result={call.result()} duration={duration:.1f} s",
    )


def read_on_one_mount(context: Context) -> str:
    local_path, _ = start_job(context)
    check_call(append_line, local_path)
    return check_call(Path.read_bytes, local_path)


def append_on_other_host(context: Context) -> str:
    local_path, remote_path = start_job(context)
    check_call(append_line, remote_path)
    poll_until(start_call(local_path.read_bytes).done, 1)
    return check_call(append_line, remote_path)


@pytest.mark.parametrize(
    "case",
    [Case("one_mount", read_on_one_mount), Case("other_host", append_on_other_host)],
    ids=str,
)
def test_finished_stat_blocks_open(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
