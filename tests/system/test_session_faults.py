"""Locks, open files and listings when a master or a mount daemon fails."""

import concurrent.futures
import errno
import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import Cluster, run_command
from mount_support import expect_errno, open_descriptor

pytestmark = pytest.mark.slow

SESSION_TIMEOUT = 15
SOURCE_TREE = Path("/usr/include/linux")


def test_stalled_sequencer_expires_no_live_session(cluster: Cluster) -> None:
    sequencer, follower, *_ = cluster.rank_masters()
    holder, other = cluster.mount_node(sequencer).path, cluster.mount_node(follower).path
    with open_descriptor(holder / "lock") as lock, open_descriptor(holder / "orphan") as orphan:
        fcntl.flock(lock, fcntl.LOCK_EX)
        os.write(orphan, b"data")
        (other / "orphan").unlink()
        cluster.pause_node(sequencer)
        time.sleep(SESSION_TIMEOUT + 3)
        cluster.resume_node(sequencer)
        cluster.wait_for_equal_digests()
        time.sleep(2)  # Lets the resumed master act on its overdue timers.

        assert os.write(lock, b"x") == 1
        assert os.pread(orphan, 9, 0) == b"data"
        with open_descriptor(other / "lock") as contender, expect_errno(errno.EAGAIN):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_paused_and_killed_daemons_lose_their_locks(cluster: Cluster) -> None:
    paused, killed, other = (cluster.mount_node(f"master-{number}") for number in (1, 2, 3))
    shared_lock = os.open(killed.path / "shared", os.O_RDWR | os.O_CREAT)
    fcntl.flock(shared_lock, fcntl.LOCK_SH)
    killed.daemon.kill()
    killed.daemon.wait()
    with expect_errno(errno.EIO):
        os.close(shared_lock)

    with open_descriptor(paused.path / "exclusive") as fenced:
        fcntl.flock(fenced, fcntl.LOCK_EX)
        paused.daemon.send_signal(signal.SIGSTOP)
        try:
            for name in ("exclusive", "shared"):
                with open_descriptor(other.path / name) as descriptor:
                    fcntl.flock(descriptor, fcntl.LOCK_EX)
                    os.write(descriptor, b"new holder")
        finally:
            paused.daemon.send_signal(signal.SIGCONT)
        with expect_errno(errno.EIO):
            os.write(fenced, b"old holder")
        with expect_errno(errno.EIO):
            os.pread(fenced, 10, 0)
    assert (paused.path / "exclusive").read_text() == "new holder"
    (paused.path / "exclusive").write_text("new session")


def test_tar_survives_the_stop_of_its_master(cluster: Cluster) -> None:
    root = cluster.mount_node("master-1").path
    run_command("cp", "-r", SOURCE_TREE, root / "tree")
    command = ["tar", "-C", str(root), "--format=gnu", "-c", "tree"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as tar:
        assert tar.stdout
        archive = tar.stdout.read(2**20)
        cluster.kill_nodes("master-1")
        archive += tar.stdout.read()
    assert tar.returncode == 0
    assert archive == subprocess.check_output(command)

    def read_times(mount_path: Path) -> list[tuple[int, int]]:
        statuses = map(os.stat, sorted(mount_path.rglob("*")))
        return [(status.st_mtime_ns, status.st_ctime_ns) for status in statuses]

    cluster.start_node("master-1")
    cluster.wait_for_equal_digests()
    expected_times = read_times(root)
    for name in cluster.get_node_names():
        assert read_times(cluster.mount_node(name).path) == expected_times


def create_files(cluster: Cluster, file_count: int) -> list[str]:
    """Fills /directory with empty files and returns their sorted names."""
    source = cluster.directory / "directory"
    source.mkdir()
    names = [f"{index:06}" for index in range(file_count)]
    for name in names:
        (source / name).touch()
    cluster.run_client_command("cp", source, "quorumfs:/directory")
    cluster.wait_for_equal_digests()
    return names


def test_listing_and_unlinking_survive_a_failover(cluster: Cluster) -> None:
    expected_names = create_files(cluster, 10_000)
    directory = cluster.mount_node("master-1").path / "directory"
    names = []
    for entry in os.scandir(directory):
        names.append(entry.name)
        os.unlink(entry)
        if len(names) == 3000:
            cluster.kill_nodes("master-1")
    assert sorted(names) == expected_names
    directory.rmdir()


@pytest.mark.parametrize("node", ["slave-1", "cache-1"])
def test_lagging_listing_stays_on_one_transaction(cluster: Cluster, node: str) -> None:
    expected_names = create_files(cluster, 10_000)
    writer = cluster.mount_node().path / "directory"
    with os.scandir(cluster.mount_node(node).path / "directory") as entries:
        names = [next(entries).name]
        cluster.kill_nodes(node)
        for name in expected_names[::100]:
            (writer / name).rename(writer / f"renamed-{name}")
        names += [entry.name for entry in entries]
    assert sorted(names) == expected_names


def test_huge_lagging_listing_fails_over_only_if_unchanged(cluster: Cluster) -> None:
    file_count = len(create_files(cluster, 40_000))
    directory = cluster.mount_node("slave-1", "--writable").path / "directory"
    with os.scandir(directory) as unchanged, os.scandir(directory) as changed:
        assert next(unchanged).name == next(changed).name
        cluster.kill_nodes("slave-1")
        assert len(list(unchanged)) == file_count - 1
        (directory.parent / "other").touch()  # The next checkpoint is then newer than the view.
        cluster.stop_all_nodes()  # No node retains the view now.
        cluster.start_all_nodes()
        (directory / "new").touch()
        with expect_errno(errno.ESTALE):
            list(changed)


def test_open_unlinked_file_survives_a_failover(cluster: Cluster) -> None:
    sequencer, follower, *_ = cluster.rank_masters()
    holder, other = cluster.mount_node(sequencer).path, cluster.mount_node(follower).path
    data = os.urandom(3_000_000)
    with open_descriptor(holder / "file") as descriptor:
        os.write(descriptor, data)
        (other / "file").unlink()
        cluster.kill_nodes(sequencer)
        time.sleep(SESSION_TIMEOUT / 2)  # Long enough for a closed file to be freed.
        os.ftruncate(descriptor, 2_000_000)
        os.fchmod(descriptor, 0o600)
        os.utime(descriptor, (1, 2))
        assert os.fstat(descriptor).st_nlink == 0
        assert os.pread(descriptor, len(data), 0) == data[:2_000_000]


def test_paused_daemon_does_not_answer_from_expired_leases(cluster: Cluster) -> None:
    holder, other = cluster.mount_node("master-1"), cluster.mount_node("master-2").path
    paths = [holder.path / name / "file" for name in ("replaced", "overwritten")]
    for path in paths:
        path.parent.mkdir()
        path.write_text("old")
    for path in 100 * paths:
        assert path.read_text() == "old"

    with concurrent.futures.ThreadPoolExecutor() as executor:
        holder.daemon.send_signal(signal.SIGSTOP)
        try:
            (other / "replaced").rename(other / "renamed")
            (other / "replaced").mkdir()
            for path in paths:
                (other / path.relative_to(holder.path)).write_text("new")
            contents = executor.map(Path.read_text, paths)
            time.sleep(0.1)  # The reads reach the daemon before its timers run.
        finally:
            holder.daemon.send_signal(signal.SIGCONT)
        assert list(contents) == ["new", "new"]
