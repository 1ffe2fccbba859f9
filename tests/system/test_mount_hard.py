"""With --hard, calls wait for a quorum, but callers can be killed and the mount unmounted."""

import errno
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, ClusterFactory, run_command
from mount_support import expect_errno, open_descriptor

pytestmark = pytest.mark.needs_root

TIMEOUT_SECONDS = 2


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    new_cluster = start_cluster(masters=3, slaves=0, caches=0)
    config_path = new_cluster.config_path
    config_path.write_text(f'timeout = "{TIMEOUT_SECONDS} s"\n' + config_path.read_text())
    return new_cluster


@pytest.mark.parametrize("is_restarted", [False, True])
def test_calls_outlast_the_timeout_and_run_once(cluster: Cluster, is_restarted: bool) -> None:
    mount, soft_mount = cluster.mount_node(None, "-o", "hard"), cluster.mount_node()
    large_data = os.urandom(3 << 20)
    (mount.path / "large").write_bytes(large_data)
    if is_restarted:
        mount.kill_daemon()
    with (
        open_descriptor(mount.path / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as log,
        open_descriptor(mount.path / "copy") as copy,
        open_descriptor(mount.path / "large", os.O_RDONLY) as large,
        ThreadPoolExecutor(8) as pool,
    ):
        cluster.kill_nodes("master-1", "master-2")
        time.sleep(2)  # No lease answers a call after that.
        append = pool.submit(os.write, log, b"once")
        write = pool.submit(os.write, copy, large_data)
        read = pool.submit(os.pread, large, len(large_data), 0)
        lock = pool.submit(os.lockf, log, os.F_TLOCK, 0)
        create = pool.submit(os.mkdir, mount.path / "directory")
        try:
            for _ in range(2):
                with expect_errno(errno.EIO):
                    os.statvfs(soft_mount.path)
            assert [append.done(), write.done(), read.done(), lock.done(), create.done()] == [
                False
            ] * 5
        finally:
            cluster.recover_nodes("master-1", "master-2")
        assert append.result() == 4 and write.result() == len(large_data)
        assert read.result() == large_data
        lock.result()
        create.result()
    assert (mount.path / "log").read_text() == "once"
    assert (mount.path / "copy").read_bytes() == large_data


def test_waiting_lock_holder_can_be_killed_and_the_mount_unmounted(cluster: Cluster) -> None:
    mount = cluster.mount_node(None, "--hard")
    script = """if True:
        import os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        os.lockf(descriptor, os.F_LOCK, 0)
        print(flush=True)
        input()
        os.write(descriptor, b"data")
    """
    command = ["/usr/bin/python3", "-c", script, str(mount.path / "file")]
    writer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout and writer.stdout.readline() == b"\n"
    cluster.stop_all_nodes()
    with pytest.raises(subprocess.TimeoutExpired):
        writer.communicate(b"\n", timeout=TIMEOUT_SECONDS + 1)
    writer.kill()
    assert writer.wait(timeout=60) == -signal.SIGKILL
    run_command("umount", mount.path, timeout=60)
    assert mount.daemon.wait(timeout=60) == 0
