"""`scrub` reports "ok" for data that it never reads or compares.

- log_header: one byte of the newer of the two log superblocks is damaged on two of three idle
  masters. After scrub, all masters get SIGKILL and start again. Expected: scrub fails, or the
  cluster serves again.
- cache_chunk: one byte of a chunk on a cache's disk is damaged. Expected: scrub fails or reports
  a repair.
- empty_slave: a slave restarts with an empty disk while the masters are down. Expected: its
  scrub fails.

With --control, nothing is damaged, and the masters keep running in empty_slave.
"""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS, MIB, try_call, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.deployment import Deployment

SUPERBLOCK_OFFSETS = (0, 4096)
PAYLOAD_OFFSET = 24
IDLE_DELAY = 12  # Two checkpoint intervals.


def damage_byte(path: Path, offset: int) -> None:
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def find_pattern(directory: Path, pattern: bytes) -> tuple[int, Path]:
    """Returns the offset and the file of `pattern` below `directory`. The offset is -1 if it
    is absent."""
    for path in directory.rglob("*"):
        if isinstance(data := try_call(path.read_bytes), bytes) and pattern in data:
            return data.find(pattern), path
    return -1, directory


def read_write_sequence(log_path: Path, superblock_offset: int) -> int:
    """Decodes the varint that follows the payload's field count. See docs/formats/log.md."""
    sequence = 0
    with open(log_path, "rb") as file:
        for index, byte in enumerate(
            os.pread(file.fileno(), 10, superblock_offset + PAYLOAD_OFFSET + 1)
        ):
            sequence |= (byte & 0x7F) << 7 * index
            if byte < 0x80:
                break
    return sequence


def check_log_header(context: Context) -> str:
    deployment = Deployment(context, MASTERS[:3]).create_cluster()
    deployment.run_client("snapshot", "create", "first")
    time.sleep(IDLE_DELAY)
    for name in [] if context.is_control else MASTERS[:2]:
        log_path = deployment.get_data_directory(name) / "log/entries"
        offset = max(SUPERBLOCK_OFFSETS, key=lambda offset: read_write_sequence(log_path, offset))
        damage_byte(log_path, offset + PAYLOAD_OFFSET + 1)
    scrub = deployment.run_client("scrub", check=context.is_control)
    if scrub.status:
        return f"scrub: {scrub}"
    for process in deployment.processes.values():
        process.send_signal(signal.SIGSTOP)
    for name in MASTERS[:3]:
        deployment.stop_node(name, signal.SIGKILL)
    for name in MASTERS[:3]:
        deployment.start_node(name)
    status = deployment.wait_until_healthy(20, check=False)
    return check_behavior(
        status.status == 0, f"scrub exits with 0; after the restart: {status.stdout[:220]}"
    )


def check_cache_chunk(context: Context) -> str:
    deployment = Deployment(context, [*MASTERS[:3], "cache-1"]).create_cluster()
    data = os.urandom(MIB)
    (context.directory / "file").write_bytes(data)
    deployment.run_client("cp", context.directory / "file", "quorumfs:/file")
    time.sleep(1)
    deployment.run_client("cache", "warm", "/")
    directory, pattern = deployment.get_data_directory("cache-1"), data[MIB // 2 :][:32]
    wait_until(lambda: find_pattern(directory, pattern)[0] >= 0, "the cache has written the chunk")
    offset, path = find_pattern(directory, pattern)
    if not context.is_control:
        damage_byte(path, offset)
    scrub = deployment.run_client("scrub", "--node", "cache-1", check=False)
    reports_damage = scrub.status != 0 or " 0 repaired" not in scrub.stdout
    return check_behavior(reports_damage != context.is_control, scrub.stdout)


def check_empty_slave(context: Context) -> str:
    deployment = Deployment(context, [*MASTERS[:3], "slave-1"]).create_cluster()
    deployment.run_client("snapshot", "create", "first")
    if not context.is_control:
        for name in deployment.node_settings:
            deployment.stop_node(name)
        shutil.rmtree(deployment.get_data_directory("slave-1"))
        deployment.start_node("slave-1")
        time.sleep(2)
    scrub = deployment.run_client("scrub", "--node", "slave-1", check=False)
    return check_behavior((scrub.status == 0) == context.is_control, scrub.stdout)


@pytest.mark.parametrize(
    "case",
    [
        Case("log_header", check_log_header),
        Case("cache_chunk", check_cache_chunk),
        Case("empty_slave", check_empty_slave),
    ],
    ids=str,
)
def test_scrub_skips_log_and_read_nodes(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
