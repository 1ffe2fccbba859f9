"""Disks that are saturated by readers must cause latency, not errors.

Steps, with three masters whose data disks each read 20 MiB/s:
1. Write 512 MiB, and restart the masters to empty their caches.
2. 32 clients read that data for 20 s, with 96 reads of 1 MiB in flight, which the disks need 1.6 s
   for. Meanwhile, a mount looks up missing names in the root.
   In the case `scrub`, the disks read 10 MiB/s, and the only reader is `quorumfs scrub`.
   In the case `long_queue`, they read 5 MiB/s, and 256 reads are in flight, which take 17 s.
Expected: no call fails, and during the scrub no lookup takes 1 s.
Control: the disks have no limit.
"""

import functools
import math
import os
import struct
import time
from typing import Any

import pytest

from harness import mark_known_bug
from regressions.support import disks
from regressions.support.cluster import MASTERS, MIB, try_call
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("busy_disks_refuse_queries", "long_queue")

NAMES = MASTERS[:3]


class ThrottledQueue(list[tuple[float, bytes]]):
    """Schedules each read after the earlier ones, at `bytes_per_second`."""

    bytes_per_second = math.inf
    finish_time = 0.0
    read_size = 0

    def append(self, entry: tuple[float, bytes]) -> None:
        due_time, request = entry
        if struct.unpack_from("<I", request, 4)[0] == disks.READ:
            size = struct.unpack_from("<QI", request, 48)[1]
            due_time = max(due_time, self.finish_time) + size / self.bytes_per_second
            self.finish_time = due_time
            self.read_size += size
        super().append((due_time, request))
        self.sort(key=lambda pending: pending[0])


class ThrottledImage(disks.DiskImage):
    def __init__(self, size: int) -> None:
        super().__init__(size)
        self.pending_requests = self.queue = ThrottledQueue()

    def set_read_rate(self, bytes_per_second: float) -> None:
        self.queue.bytes_per_second, self.queue.read_size = bytes_per_second, 0

    def get_read_size(self) -> int:
        return self.queue.read_size


def check_busy_disks(read_rate: int, read_count: int, context: Context) -> str:
    """A `read_count` of 0 selects the scrub."""
    is_scrub = read_count == 0
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    cluster.stop_processes(*NAMES)
    directories = [cluster.get_data_directory(name) for name in NAMES]
    setattr(disks, "DiskImage", ThrottledImage)
    faulty_disks = disks.FaultyDisks(context, directories)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy()
    file_count = 12 if is_scrub else 32
    workload = f"bench stream-read --files {file_count} --file-size 16MiB --keep-files".split()
    cluster.run_client(*workload, "--populate-only")
    cluster.wait_until_replicated()
    cluster.stop_processes(*NAMES)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy()
    mount_point = cluster.mount_node()
    if not context.is_control:
        faulty_disks.call_images(directories, "set_read_rate", bytes_per_second=read_rate)
    output_path = context.directory / "bench-output"
    workload += f"--clients 32 --concurrency {read_count} --duration 20s".split()
    readers = cluster.start_client(*(["scrub"] if is_scrub else workload), output_path=output_path)
    calls: list[tuple[float, Any]] = []
    while readers.poll() is None:
        start_time = time.monotonic()
        result = try_call(os.stat, mount_point / f"missing-{len(calls)}")
        calls.append((time.monotonic() - start_time, result))
        time.sleep(0.05)
    errors = [result for _, result in calls if result != "ENOENT"]
    max_latency = max(calls)[0]
    disk_sizes = faulty_disks.call_images(directories, "get_read_size")
    return check_behavior(
        readers.returncode == 0 and not errors and not (is_scrub and max_latency >= 1),
        f"lookup_count={len(calls)} errors={errors} max_latency={max_latency:.1f} s "
        f"disk_read_mib={[size // MIB for size in disk_sizes]} "
        f"reader_status={readers.returncode} {output_path.read_text()[-250:]}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("readers", functools.partial(check_busy_disks, 20 * MIB, 96), 200),
        Case("scrub", functools.partial(check_busy_disks, 10 * MIB, 0), 200),
        Case("long_queue", functools.partial(check_busy_disks, 5 * MIB, 256), 200),
    ],
    ids=str,
)
def test_busy_disks_refuse_queries(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
