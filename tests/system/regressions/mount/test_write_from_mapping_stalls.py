"""A write whose buffer is a mapping of another file must not stall a writable lagging mount.

Steps, with no fault: one thread on the lagging mount repeats lseek(SEEK_END) on `output` and a
write whose buffer is its read-only mapping of `source`. Another mount keeps appending to
`output` and overwriting `source`.
Expected: no call fails or takes MAX_LATENCY. In the control, the thread first copies the mapping
to its own memory.
"""

import mmap
import os
import time

import pytest

from regressions.support.cluster import Cluster, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

LOAD_DURATION, MAX_LATENCY = 20, 8


def check_writes(context: Context) -> str:
    cluster = Cluster(context).start_nodes(slaves=1)
    other, lagging = cluster.mount_node(), cluster.create_mount_point()
    (other / "source").write_bytes(bytes(100))
    (other / "output").touch()
    cluster.run_client("mount", "--node", "slave-1", "--writable", lagging)
    cluster.run_client("wait", lagging)
    deadline = time.monotonic() + LOAD_DURATION

    def change_files() -> None:
        source, output = os.open(other / "source", os.O_WRONLY), os.open(
            other / "output", os.O_WRONLY | os.O_APPEND
        )
        while time.monotonic() < deadline:
            os.write(output, b"line\n")
            os.pwrite(source, os.urandom(100), 0)
            time.sleep(0.002)

    start_call(change_files)
    mapping = mmap.mmap(os.open(lagging / "source", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    descriptor, write_count = os.open(lagging / "output", os.O_RDWR | os.O_APPEND), 0
    while (start_time := time.monotonic()) < deadline:
        os.lseek(descriptor, 0, os.SEEK_END)
        result = try_call(os.write, descriptor, mapping[:] if context.is_control else mapping)
        latency, write_count = time.monotonic() - start_time, write_count + 1
        check_behavior(
            result == len(mapping) and latency < MAX_LATENCY,
            f"write {write_count}: result={result} latency={latency:.1f} s",
        )
    return f"write_count={write_count}"


@pytest.mark.parametrize("case", [Case("write_from_mapping", check_writes)], ids=str)
def test_write_from_mapping_stalls(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
