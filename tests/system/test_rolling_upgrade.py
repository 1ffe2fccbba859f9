"""A cluster of an earlier release upgrades one node at a time, without an error."""

import contextlib
import mmap
import os

import pytest

from harness import ClusterFactory
from harness.load import run_checked_load
from harness.release import use_release
from mount_support import mount_two_masters, open_descriptor

pytestmark = [pytest.mark.needs_release, pytest.mark.needs_root, pytest.mark.slow]


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0"])
@pytest.mark.parametrize("has_old_mounts", [True, False], ids=["old-mounts", "new-mounts"])
@pytest.mark.parametrize("starts_with_masters", [True, False], ids=["masters", "read-nodes"])
def test_upgrade_rolls_under_load(
    start_cluster: ClusterFactory, version: str, has_old_mounts: bool, starts_with_masters: bool
) -> None:
    with use_release(version):
        cluster = start_cluster()
    names = [*cluster.rank_masters(), "slave-1", "cache-1"]
    with contextlib.ExitStack() as stack:
        with use_release(version) if has_old_mounts else contextlib.nullcontext():
            load = stack.enter_context(run_checked_load(cluster))
        for name in names if starts_with_masters else reversed(names):
            cluster.stop_node(name)
            load.wait_for_progress()
            cluster.recover_nodes(name)
            cluster.run_client_command("status", "--wait", "1min")
            load.wait_for_progress()
        cluster.run_client_command("upgrade", "finalize")
        load.wait_for_progress()
        sequencer = cluster.wait_for_sequencer()
        cluster.kill_nodes(sequencer)
        load.wait_for_progress()
        cluster.recover_nodes(sequencer)


def test_new_mount_writes_pages_back_to_old_masters(start_cluster: ClusterFactory) -> None:
    """Those masters cannot decode the query for replaced ranges."""
    with use_release("0.2.0"):
        cluster = start_cluster()
    first, second = mount_two_masters(cluster)
    (first / "file").write_bytes(b"abc")
    with open_descriptor(first / "file") as descriptor, mmap.mmap(descriptor, 0) as mapping:
        mapping[0:1] = b"A"
        with open_descriptor(second / "file") as writer:
            os.pwrite(writer, b"B", 1)
        mapping[2:3] = b"C"
        mapping.flush()
    assert (second / "file").read_bytes() == b"ABC"
