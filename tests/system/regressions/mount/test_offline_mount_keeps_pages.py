"""An --offline mount follows its node's new transactions, but never invalidates the kernel's
pages.

Steps:
1. Write a file of 16 pages of "a", and stop 2 of 3 masters.
2. Mount slave-1 with --offline, open the file, and read it with sendfile.
3. Start the masters again. A strict mount overwrites the file with "b" in one write.
4. Wait 5 s. On the same descriptor, call pread and then sendfile.

Expected: sendfile does not return an older version than the preceding pread. The mount may stay
at the txid that it printed, follow the node, or fail either call.
With --control, the mount of step 2 is an ordinary lagging mount of slave-1.
"""

import os
import time

import pytest

from regressions.support.cluster import MASTERS, Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_SIZE = 16 * 4096


def read_with_sendfile(descriptor: int) -> bytes:
    output_descriptor = os.memfd_create("output")
    try:
        return os.pread(
            output_descriptor, os.sendfile(output_descriptor, descriptor, 0, FILE_SIZE), 0
        )
    finally:
        os.close(output_descriptor)


def check_monotonic_reads(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1)
    strict_mount, mount_point = cluster.mount_node(), cluster.create_mount_point()
    old_contents, new_contents = b"a" * FILE_SIZE, b"b" * FILE_SIZE
    (strict_mount / "file").write_bytes(old_contents)
    cluster.wait_until_replicated()
    for name in MASTERS[1:3]:
        cluster.run_control("stop", name)
    cluster.run_client(
        "mount", "--node", "slave-1", *([] if context.is_control else ["--offline"]), mount_point
    )
    descriptor = os.open(mount_point / "file", os.O_RDONLY)
    assert read_with_sendfile(descriptor) == old_contents
    for name in MASTERS[1:3]:
        cluster.run_control("start", name)
    cluster.wait_until_replicated()
    with open(strict_mount / "file", "r+b", buffering=0) as file:
        file.write(new_contents)
    time.sleep(5)
    first_result = try_call(os.pread, descriptor, FILE_SIZE, 0)
    second_result = try_call(read_with_sendfile, descriptor)
    has_gone_backward = (
        first_result == new_contents and isinstance(second_result, bytes) and b"a" in second_result
    )
    return check_behavior(
        not has_gone_backward,
        f"pread returned {first_result[:8]!r}, then sendfile returned {second_result[:8]!r}",
    )


@pytest.mark.parametrize(
    "case", [Case("offline_mount_keeps_pages", check_monotonic_reads)], ids=str
)
def test_offline_mount_keeps_pages(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
