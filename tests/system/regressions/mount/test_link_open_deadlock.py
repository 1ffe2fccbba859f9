"""On one mount without any fault, link or chmod deadlocks with an open of the same file for 10 s
and fails with EIO.

Steps: for up to 60 s, three processes use one file in one directory. The first repeats chmod of
the file and a listing of the directory. The second repeats link and unlink of a second name. The
third opens the file with O_RDWR and closes it.
Expected: no call fails.
With --control, the third process calls stat instead.
"""

import contextlib
import os
import time
from typing import Callable

import pytest

from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

DURATION = 60


def start_loop(deadline: float, make_calls: Callable[[], None]) -> int:
    """Returns the PID of a process that repeats `make_calls` until `deadline`, or exits with
    its errno."""
    if pid := os.fork():
        return pid
    try:
        while time.monotonic() < deadline:
            make_calls()
    except OSError as error:
        os._exit(error.errno)
    os._exit(0)


def check_calls(context: Context) -> str:
    directory = mount_strict(start_cluster(context))
    path, link_path = directory / "data", directory / "link"
    path.write_bytes(b"contents")

    def change_mode() -> None:
        os.chmod(path, 0o644)
        os.listdir(directory)

    def link_file() -> None:
        with contextlib.suppress(FileNotFoundError):  # link_enoent.py covers that error.
            os.link(path, link_path)
            os.unlink(link_path)

    def open_file() -> None:
        if context.is_control:
            os.stat(path)
        else:
            os.close(os.open(path, os.O_RDWR))
        time.sleep(0.002)

    start_time = time.monotonic()
    deadline = start_time + (DURATION / 3 if context.is_control else DURATION)
    names = {
        start_loop(deadline, function): function.__name__
        for function in (change_mode, link_file, open_file)
    }
    while names:
        pid, status = os.wait()
        name, code = names.pop(pid), os.waitstatus_to_exitcode(status)
        check_behavior(
            code == 0,
            f"{name} failed {time.monotonic() - start_time:.1f} s after the start: "
            f"{os.strerror(code)}",
        )
    return "no call failed"


@pytest.mark.parametrize("case", [Case("link_open_deadlock", check_calls, timeout=100)], ids=str)
def test_link_open_deadlock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
