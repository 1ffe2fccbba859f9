"""Open files outlast the loss of their names, of masters and of the mount's session."""

import errno
import fcntl
import itertools
import mmap
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.network import RoutedCluster
from kernel_cache_support import read_with_sendfile
from mount_support import expect_errno, open_descriptor, sum_metrics

HEARTBEAT_INTERVAL = 3


def replace_file(path: Path, data: bytes) -> None:
    path.with_name("replacement").write_bytes(data)
    path.with_name("replacement").rename(path)


@pytest.mark.slow
@pytest.mark.parametrize("has_session", [False, True])
def test_file_opened_through_a_lagging_node_stays_readable(
    routed_cluster: RoutedCluster, has_session: bool
) -> None:
    cluster = routed_cluster
    strict, lagging = cluster.mount_node("master-1").path, cluster.mount_node("slave-1").path
    old_data, new_data = os.urandom(100_000), os.urandom(100_000)
    (strict / "file").write_bytes(old_data)
    (strict / "other").touch()
    cluster.wait_for_equal_digests()
    if has_session:
        wait_until((lagging / "other").exists, "the mount shows the files")
        (lagging / "other").read_bytes()

    cluster.drop_packets((name, "slave-1") for name in cluster.get_node_names("master"))
    replace_file(strict / "file", new_data)
    time.sleep(3 * HEARTBEAT_INTERVAL)  # Long enough to free a file that no session protects.
    with open_descriptor(lagging / "file", os.O_RDONLY) as descriptor:
        data = os.pread(descriptor, 200_000, 0)
        assert data in (old_data, new_data)
        cluster.heal_network()
        (strict / "marker").touch()
        wait_until((lagging / "marker").exists, "the mount has caught up")
        time.sleep(3 * HEARTBEAT_INTERVAL)
        assert os.pread(descriptor, 200_000, 0) == data


def test_lagging_mount_repeats_calls_without_queries(cluster: Cluster) -> None:
    strict, lagging = cluster.mount_node("master-1").path, cluster.mount_node("cache-1").path
    (strict / "build/bin").mkdir(parents=True)
    names = [f"build/bin/{index}" for index in range(200)]
    for name in names:
        (strict / name).write_text(name)
    (strict / "marker").touch()
    wait_until((lagging / "marker").exists, "the mount shows the files")

    def count_queries_of_one_pass() -> int:
        previous_count = sum_metrics(cluster, "queries_total")
        for name in names:
            assert (lagging / name).read_text() == name
            assert not (lagging / f"{name}.absent").exists()
        return sum_metrics(cluster, "queries_total") - previous_count

    assert 0 < count_queries_of_one_pass() < len(names) / 4
    # A node that a loaded machine stalls costs the mount its subscription, and so one more pass.
    wait_until(lambda: count_queries_of_one_pass() < 10, "a pass is answered from the view")

    with open_descriptor(lagging / names[0], os.O_RDONLY) as descriptor:
        (strict / names[0]).write_text("changed")
        (strict / f"{names[1]}.absent").touch()
        wait_until((lagging / f"{names[1]}.absent").exists, "the cached absence ends")
        assert os.pread(descriptor, 100, 0) == b"changed"


@pytest.mark.slow
def test_expired_session_fences_only_what_relied_on_a_lock(cluster: Cluster) -> None:
    mount, other = cluster.mount_node("master-1"), cluster.mount_node("master-2").path
    root = mount.path
    shutil.copy("/usr/bin/cat", other / "program")
    mapped_data = os.urandom(1_000_000)
    (other / "mapped").write_bytes(mapped_data)
    with (
        subprocess.Popen(root / "program", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as cat,
        open_descriptor(root / "mapped", os.O_RDONLY) as mapped,
        mmap.mmap(mapped, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping,
        open_descriptor(root / "unlocked") as unlocked,
        open_descriptor(root / "locked") as locked,
    ):
        os.write(unlocked, b"old")
        fcntl.flock(locked, fcntl.LOCK_EX)
        mount.daemon.send_signal(signal.SIGSTOP)
        try:
            with open_descriptor(other / "locked") as contender:
                fcntl.flock(contender, fcntl.LOCK_EX)  # Returns once the session has expired.
            (other / "unlocked").write_bytes(b"newer")
        finally:
            mount.daemon.send_signal(signal.SIGCONT)

        assert os.pread(unlocked, 10, 0) == b"newer"
        assert mapping[:] == mapped_data
        assert cat.communicate(b"text")[0] == b"text" and cat.returncode == 0
        os.pwrite(unlocked, b"N", 0)
        os.fchmod(unlocked, 0o600)
        with expect_errno(errno.EIO):
            os.write(locked, b"x")
        with expect_errno(errno.EIO):
            os.ftruncate(locked, 1)
        with expect_errno(errno.EIO):
            os.fchmod(locked, 0o600)
        with expect_errno(errno.EIO):
            os.setxattr(locked, "user.name", b"value")

        # The new session has leased the file, and reports it open.
        with open_descriptor(other / "unlocked", os.O_WRONLY | os.O_APPEND) as writer:
            os.write(writer, b" text")
        assert read_with_sendfile(unlocked) == b"Newer text"
        (other / "unlocked").unlink()
        time.sleep(3 * HEARTBEAT_INTERVAL)
        assert os.pread(unlocked, 20, 0) == b"Newer text"
    (root / "locked").chmod(0o600)


@pytest.mark.slow
def test_reader_confirms_a_write_whichever_two_masters_stop(cluster: Cluster) -> None:
    """A poll that stays on a stopped master takes 4 s. The simulator checks a limit of 150 ms."""
    writer = cluster.mount_node("master-1").path
    reader = cluster.mount_node("master-2").path
    latencies = []
    with (
        open_descriptor(writer / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as appender,
        open_descriptor(reader / "file", os.O_RDONLY) as descriptor,
    ):
        for names in itertools.combinations(cluster.get_node_names("master"), 2):
            for name in names:
                cluster.pause_node(name)
            os.utime(writer)  # Absorbs the takeover and the writer's own failover.
            start_time = time.monotonic()
            os.write(appender, b"x")
            latencies.append(time.monotonic() - start_time)
            assert read_with_sendfile(descriptor) == b"x" * len(latencies)
            for name in names:
                cluster.resume_node(name)
            cluster.wait_for_equal_digests()
            time.sleep(HEARTBEAT_INTERVAL)  # The reader returns to its first masters.
    assert max(latencies) < 2, latencies
