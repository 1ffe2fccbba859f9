"""Opens by many threads must not deadlock with an mmap of the same process.

`scripts/test kernels` runs this on Linux 6.12. Linux 7.3 does not show the deadlock.

Steps, in one process on one strict mount: 20 threads repeat open(O_RDONLY) and close of a file
that is mapped. Two more threads repeatedly map another file with MAP_SHARED, fill it and unmap
it.
Expected: the process ends, and another process can then write 1 MiB to an unrelated file.
With --control, one thread makes the opens.
"""

import os
import subprocess
from pathlib import Path

import pytest

from regressions.support.cluster import MIB, Cluster, poll_until, run_command, start_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount, Worker, find_blocked_worker, read_kernel_stack

LOAD_DURATION = 20
CALL_TIMEOUT = 30


def run_program(program: Path, directory: Path, opener_count: int) -> None:
    subprocess.run([program, directory, str(opener_count), "2"], check=True)


def run_scenario(context: Context) -> str:
    program = context.directory / "open_during_mmap"
    run_command(
        "cc", "-O1", "-pthread", Path(__file__).with_name("open_during_mmap.c"), "-o", program
    )
    mount = Mount(Cluster(context).start_nodes("--masters", 3))
    (mount.path / "input").write_bytes(b"x")
    (mount.path / "output").write_bytes(bytes(MIB))
    worker = Worker(
        LOAD_DURATION, run_program, program, mount.path, 1 if context.is_control else 20
    )
    is_blocked = find_blocked_worker([worker], CALL_TIMEOUT) is not None
    write = start_call((mount.path / "unrelated").write_bytes, os.urandom(MIB))
    result = write.result() if poll_until(write.done, 25) else "blocked"
    stacks = [
        read_kernel_stack(int(thread), 8) for thread in os.listdir(f"/proc/{mount.daemon.pid}/task")
    ]
    return check_behavior(
        not is_blocked and not worker.has_failed.value and result == MIB,
        f"is_blocked={is_blocked} finished_run_count={worker.call_count.value} "
        f"unrelated_write={result} "
        f"daemon_threads_reading_proc={sum('seq_read' in stack for stack in stacks)}",
    )


@pytest.mark.skipif(not os.uname().release.startswith("6.12."), reason="needs Linux 6.12")
@pytest.mark.parametrize("case", [Case("open_during_mmap", run_scenario, timeout=120)], ids=str)
def test_open_during_mmap_deadlock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
