"""A store that msync has acknowledged must be in the file, also if the mapped page was stale.

Steps: host A maps a file that holds "state=idle". Host B overwrites it with "state=busy". After
that write has returned, A stores "state=idle" and calls msync. Nobody writes afterwards.
Expected: if msync succeeds, the file holds "state=idle".
In `lagging`, A is a writable lagging mount and there is no fault. The control runs `quorumfs
wait` before the store. In `strict`, A is a strict mount that is disconnected during B's write.
The control does not disconnect it.
"""

import mmap

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.routed_cluster import RoutedCluster

STORED, WRITTEN = b"state=idle", b"state=busy"
ROUND_COUNT = 50


def check_lagging_mount(context: Context) -> str:
    cluster = Cluster(context).start_nodes(slaves=1, caches=1)
    other, lagging = cluster.mount_node(), cluster.create_mount_point()
    cluster.run_client("mount", "--node", "cache-1", "--writable", lagging)
    lost_count = 0
    for index in range(ROUND_COUNT):
        name = f"file-{index}"
        (other / name).write_bytes(STORED)
        cluster.run_client("wait", lagging)
        with open(lagging / name, "r+b") as file, open(other / name, "r+b", buffering=0) as writer:
            with mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[:] == STORED
                writer.write(WRITTEN)
                if context.is_control:
                    cluster.run_client("wait", lagging)
                mapping[:] = STORED
                mapping.flush()
        lost_count += (other / name).read_bytes() != STORED
    return check_behavior(
        lost_count == 0, f"{lost_count} of {ROUND_COUNT} acknowledged stores are not in the file"
    )


def check_strict_mount(context: Context) -> str:
    cluster = RoutedCluster(context).start_cluster()
    mapper, other = cluster.mount_node("host-a", "master-1"), cluster.mount_node(
        "host-b", "master-2"
    )
    (other / "file").write_bytes(STORED)
    with open(mapper / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        assert mapping[:] == STORED
        if not context.is_control:
            cluster.drop_packets(cluster.list_crossing_pairs(["host-a"]))
        with open(other / "file", "r+b", buffering=0) as writer:
            writer.write(WRITTEN)
        mapping[:] = STORED
        cluster.drop_packets()
        if error_name := try_call(mapping.flush):
            return f"msync reported {error_name}"
    contents = (other / "file").read_bytes()
    return check_behavior(
        contents == STORED, f"msync acknowledged {STORED!r}, and the file holds {contents!r}"
    )


@pytest.mark.parametrize(
    "case", [Case("lagging", check_lagging_mount), Case("strict", check_strict_mount)], ids=str
)
def test_lost_store_on_stale_page(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
