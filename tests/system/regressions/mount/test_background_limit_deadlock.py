"""More than 256 background requests of the kernel must not deadlock with a page drop.

A process repeatedly prefetches a file with posix_fadvise(POSIX_FADV_WILLNEED), one block at a
time, as databases do. strict, lagging: its descriptor is read-only, and another mount overwrites
one byte of the file every 50 ms. mapping: there is one mount and one thread, which also stores
to a shared mapping of each prefetched block.
Expected: every call returns, and each write succeeds.
With --control, the process waits for its prefetches after every 32 blocks.
"""

import mmap
import os
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MIB, Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount, Worker, find_blocked_worker, read_kernel_stack

BLOCK_SIZE = 32768
CONTROL_BATCH_SIZE = 32 * BLOCK_SIZE
BATCH_SIZE = 1024 * BLOCK_SIZE
LOAD_DURATION = 15
CALL_TIMEOUT = 25


def prefetch_range(descriptor: int, offset: int, size: int) -> None:
    for block_offset in range(offset, offset + size, BLOCK_SIZE):
        os.posix_fadvise(descriptor, block_offset, BLOCK_SIZE, os.POSIX_FADV_WILLNEED)


def prefetch_and_send(path: Path, batch_size: int) -> None:
    with open(path, "rb") as source, open(os.devnull, "wb") as output:
        for offset in range(0, BATCH_SIZE, batch_size):
            prefetch_range(source.fileno(), offset, batch_size)
            try_call(os.sendfile, output.fileno(), source.fileno(), offset, CONTROL_BATCH_SIZE)


def prefetch_and_store(path: Path, batch_size: int) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for offset in range(0, len(mapping), batch_size):
            prefetch_range(file.fileno(), offset, batch_size)
            for block_offset in range(offset, offset + batch_size, BLOCK_SIZE):
                mapping[block_offset] ^= 1


def overwrite_byte(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"x")
    os.close(descriptor)
    time.sleep(0.05)


def check_workers(workers: list[Worker], remote_path: Path) -> str:
    blocked = find_blocked_worker(workers, CALL_TIMEOUT)
    write_error = try_call(overwrite_byte, remote_path)
    return check_behavior(
        not blocked and not write_error and not any(worker.has_failed.value for worker in workers),
        f"round_count={workers[0].call_count.value} remote_write_error={write_error} "
        f"blocked={blocked and read_kernel_stack(blocked.pid, 4)}",
    )


def run_remote_write_case(context: Context, node: str) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1)
    writer, reader = Mount(cluster), Mount(cluster, "--node", node)
    (writer.path / "file").write_bytes(os.urandom(BATCH_SIZE))
    cluster.run_client("wait", reader.path)
    batch_size = CONTROL_BATCH_SIZE if context.is_control else BATCH_SIZE
    return check_workers(
        [
            Worker(LOAD_DURATION, prefetch_and_send, reader.path / "file", batch_size),
            Worker(LOAD_DURATION, overwrite_byte, writer.path / "file"),
        ],
        writer.path / "file",
    )


def run_mapping_case(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 1)
    mount, other = Mount(cluster), Mount(cluster)
    (mount.path / "file").write_bytes(os.urandom(192 * MIB))
    batch_size = CONTROL_BATCH_SIZE if context.is_control else BATCH_SIZE
    return check_workers(
        [Worker(3, prefetch_and_store, mount.path / "file", batch_size)], other.path / "file"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("strict", lambda context: run_remote_write_case(context, "master-1")),
        Case("lagging", lambda context: run_remote_write_case(context, "slave-1")),
        Case("mapping", run_mapping_case),
    ],
    ids=str,
)
def test_background_limit_deadlock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
