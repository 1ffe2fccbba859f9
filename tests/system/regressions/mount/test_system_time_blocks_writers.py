"""A process that has finished its stat of a file must not block other hosts' writes of that
file.

Steps, with two strict mounts: on the first, a shell tests that a log exists, and then executes
`dd if=/dev/urandom of=/dev/null bs=4M`, which runs in the kernel and never uses the mount.
Another process opens the log for reading, as `tail -f` does. The second mount appends a line.
Expected: the append succeeds at once.
With --control, dd copies 64 bytes at a time, so that it also runs in user mode.
"""

import os
import subprocess
import time

import pytest

from regressions.support.cluster import Cluster, poll_until, start_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount

MAX_LATENCY = 5


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    reader_path, writer_path = Mount(cluster).path / "log", Mount(cluster).path / "log"
    writer = os.open(writer_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(writer, b"first\n")
    block_size = "64" if context.is_control else "4M"
    subprocess.Popen(
        [
            "sh",
            "-c",
            f'test -f "$0" && exec dd if=/dev/urandom of=/dev/null bs={block_size}',
            reader_path,
        ]
    )
    time.sleep(1)
    os.open(reader_path, os.O_RDONLY)
    start_time = time.monotonic()
    append = start_call(os.write, writer, b"second\n")
    result = append.result() if poll_until(append.done, 25) else "blocked"
    latency = time.monotonic() - start_time
    return check_behavior(
        result == 7 and latency < MAX_LATENCY, f"append: result={result} latency={latency:.2f} s"
    )


@pytest.mark.parametrize("case", [Case("system_time", run_scenario)], ids=str)
def test_system_time_blocks_writers(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
