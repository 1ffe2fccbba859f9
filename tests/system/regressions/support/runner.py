"""Runs a case in a supervised process, so that a deadlocked mount cannot outlive its test.

A case is a function of a Context. It passes if it returns, and its result describes what it
observed. With --control, it runs without the bug's trigger, to show that it can pass. Each case has
private mount and network namespaces. Its supervisor is a subreaper, which ends all descendants.
"""

import contextlib
import ctypes
import dataclasses
import faulthandler
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Callable, NoReturn

import pytest

from harness import command
from harness.command import SCRATCH_ROOT

BINARY = command.BINARY.resolve()
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS, CLONE_NEWNET, MNT_FORCE, MNT_DETACH = 0x20000, 0x40000000, 1, 2
PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
TERMINATION_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
CLEANUP_TIMEOUT = 15


class WrongBehavior(Exception):
    """The behavior under test is wrong. Any other exception is reported as an error of the
    setup."""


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


def check_behavior(is_correct: object, observation: str) -> str:
    if not is_correct:
        raise WrongBehavior(observation)
    return observation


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


def list_mounts() -> list[list[str]]:
    """Returns [source, mount point, type, options, ...] for each mount, newest first."""
    return [line.split() for line in reversed(Path("/proc/self/mounts").read_text().splitlines())]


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


def enter_private_namespaces(directory: Path) -> None:
    if LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create mount and network namespaces")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # This namespace's copies of other FUSE mounts would keep their daemons running after their
    # umount.
    for _, mount_point, filesystem_type, *_ in list_mounts():
        if filesystem_type.startswith("fuse.") and Path(mount_point) not in [
            *directory.parents,
            *BINARY.parents,
        ]:
            LIBC.umount2(mount_point.encode(), MNT_DETACH)
    # `cluster up` creates runtime directories in /dev/shm, and `cluster down` keeps them.
    if Path("/dev/shm") not in [*directory.parents, *BINARY.parents]:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def end_descendants(directory: Path) -> None:
    """Kills all descendants. MNT_FORCE aborts the FUSE requests in which SIGKILL cannot end
    them."""
    deadline = time.monotonic() + CLEANUP_TIMEOUT
    while time.monotonic() < deadline:
        send_signal(pids := list_descendants(os.getpid()), signal.SIGKILL)
        for _, mount_point, *_ in list_mounts():
            if directory in Path(mount_point).parents:
                LIBC.umount2(mount_point.encode(), MNT_FORCE | MNT_DETACH)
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
    directory = Path(tempfile.mkdtemp(prefix="qfs-", dir=SCRATCH_ROOT)).resolve()
    try:
        directory.chmod(0o755)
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
        subprocess.run(["rm", "-rf", "--one-file-system", directory], timeout=300)


def run_case(case: Case, is_control: bool) -> None:
    """Fails the test unless the function of `case` returns within its timeout."""
    if os.geteuid() != 0:
        pytest.skip("mount and network namespaces need root")
    with tempfile.TemporaryFile() as result_file:
        sys.stdout.flush()
        if (supervisor_pid := os.fork()) == 0:
            try:
                os.write(result_file.fileno(), supervise_case(case, is_control).encode())
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(0)
        os.waitpid(supervisor_pid, 0)
        result = os.pread(result_file.fileno(), 4096, 0).decode() or "ERROR the supervisor failed"
    print(result)
    if not result.startswith("PASS"):
        pytest.fail(result)
