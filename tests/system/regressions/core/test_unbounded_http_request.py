"""One HTTP connection must neither take a node's memory nor delay its exit.

long_line: sends 512 MiB without a newline to the http_address of a master.
Expected: its peak memory grows by less than 128 MiB. With --control, the bytes are newlines.

slow_request: sends SIGTERM to a master while a client sends one byte of its request every 0.5 s.
Expected: the master exits within 15 s. With --control, the client stays connected and sends
nothing more.
"""

import re
import socket
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MIB, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.custom_deployment import Deployment


def connect_to_master(context: Context) -> tuple[Deployment, socket.socket]:
    cluster = Deployment(context, {"master-1": "127.0.0.1:7400"}).start_cluster()
    host, port = cluster.nodes["master-1"]["http_address"].split(":")
    return cluster, socket.create_connection((host, int(port)), timeout=20)


def read_peak_memory(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) * 1024


def check_long_line(context: Context) -> str:
    cluster, connection = connect_to_master(context)
    pid = cluster.processes["master-1"].pid
    initial_size = read_peak_memory(pid)
    block, block_count = (b"\n" if context.is_control else b"a") * MIB, 0
    while block_count < 512 and try_call(connection.sendall, block) is None:
        block_count += 1
    growth = read_peak_memory(pid) - initial_size
    return check_behavior(
        growth < 128 * MIB, f"sent {block_count} MiB; peak memory grew by {growth // MIB} MiB"
    )


def check_slow_request(context: Context) -> str:
    cluster, connection = connect_to_master(context)
    process = cluster.processes["master-1"]
    connection.sendall(b"GET /")
    time.sleep(0.2)
    process.terminate()
    start_time = time.monotonic()
    while process.poll() is None and time.monotonic() < start_time + 15:
        if not context.is_control:
            try_call(connection.send, b"a")
        time.sleep(0.5)
    return check_behavior(
        process.poll() is not None,
        f"exit status={process.poll()} {time.monotonic() - start_time:.0f} s after SIGTERM",
    )


@pytest.mark.parametrize(
    "case", [Case("long_line", check_long_line), Case("slow_request", check_slow_request)], ids=str
)
def test_unbounded_http_request(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
