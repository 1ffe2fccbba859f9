"""Runs a case in a supervised process, so that a deadlocked mount cannot outlive its test.

A case is a function of a Context. It passes if it returns, and its result describes what it
observed. With --control, it runs without the bug's trigger, to show that it can pass. Each case has
private mount and network namespaces. Its supervisor is a subreaper, which ends all descendants.
"""

import contextlib
import dataclasses
import faulthandler
import os
import select
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Callable, NoReturn

import pytest

from harness import command
from harness.isolation import LIBC as LIBC
from harness.isolation import (
    PR_SET_CHILD_SUBREAPER,
    PR_SET_PDEATHSIG,
    abort_mounts,
    create_scratch_directory,
    enter_private_namespaces,
    start_process,
)
from harness.isolation import list_mounts as list_mounts  # noqa: F401
from harness.known_bug import WrongBehavior as WrongBehavior
from harness.known_bug import check_behavior as check_behavior

BINARY = command.BINARY.resolve()
TERMINATION_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
CLEANUP_TIMEOUT = 15


@dataclasses.dataclass
class Context:
    directory: Path
    is_control: bool
    supervisor_pid: int


@dataclasses.dataclass
class Case:
    name: str
    function: Callable[[Context], str]
    timeout: float = 90

    def __str__(self) -> str:
        return self.name


def list_descendants(ancestor_pid: int) -> list[int]:
    children: dict[int, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            parent_pid = int(Path(f"/proc/{name}/stat").read_bytes().rsplit(b")", 1)[1].split()[1])
            children.setdefault(parent_pid, []).append(int(name))
    pids = [ancestor_pid]
    for pid in pids:
        pids += children.pop(pid, [])
    return pids[1:]


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def reap_children() -> list[int]:
    pids = []
    with contextlib.suppress(ChildProcessError):
        while pid := os.waitpid(-1, os.WNOHANG)[0]:
            pids.append(pid)
    return pids


def end_descendants(directory: Path) -> None:
    deadline = time.monotonic() + CLEANUP_TIMEOUT
    while time.monotonic() < deadline:
        send_signal(pids := list_descendants(os.getpid()), signal.SIGKILL)
        abort_mounts(directory)
        if not pids:
            return
        time.sleep(0.05)
        reap_children()


def execute_case(case: Case, context: Context, result_descriptor: int) -> NoReturn:
    for number in TERMINATION_SIGNALS:
        signal.signal(number, signal.SIG_DFL)
    faulthandler.disable()  # Some cases expect a child to die of SIGBUS.
    os.umask(0o022)
    try:
        result = f"PASS {case.function(context)}"
    except WrongBehavior as exception:
        result = f"FAIL {exception}"
    except BaseException as exception:
        traceback.print_exc()
        result = f"ERROR {type(exception).__name__}: {exception}"
    sys.stdout.flush()
    os.write(result_descriptor, " ".join(result.split())[:900].encode(errors="replace"))
    os._exit(0)


def supervise_case(case: Case, is_control: bool) -> str:
    received_signals = []
    for number in TERMINATION_SIGNALS:
        signal.signal(number, lambda received, _: received_signals.append(received))
    os.setsid()
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    LIBC.prctl(PR_SET_CHILD_SUBREAPER, 1)
    with create_scratch_directory() as directory:
        try:
            enter_private_namespaces(directory)
            context, (reader, writer) = Context(directory, is_control, os.getpid()), os.pipe()
            if (case_pid := os.fork()) == 0:
                execute_case(case, context, writer)
            deadline = time.monotonic() + case.timeout
            while time.monotonic() < deadline and not received_signals:
                has_exited = case_pid in reap_children()
                if select.select([reader], [], [], 0.02)[0]:
                    return os.read(reader, 4096).decode()
                if has_exited:
                    return "ERROR the case's process ended without a result"
            return f"ERROR no result within timeout={case.timeout:.0f} s"
        finally:
            end_descendants(directory)


def run_case(case: Case, is_control: bool) -> None:
    """Fails the test unless the function of `case` returns within its timeout."""
    if os.geteuid() != 0:
        pytest.skip("mount and network namespaces need root")
    with tempfile.TemporaryFile() as result_file:

        def write_result() -> bool:
            return os.write(result_file.fileno(), supervise_case(case, is_control).encode()) > 0

        os.waitpid(start_process(write_result), 0)
        result = os.pread(result_file.fileno(), 4096, 0).decode() or "ERROR the supervisor failed"
    print(result)
    check_behavior(not result.startswith("FAIL"), result)
    if not result.startswith("PASS"):
        pytest.fail(result)
