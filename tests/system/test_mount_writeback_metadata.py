"""With --writeback-metadata, the cluster holds a prefix of the changes, and a loss is reported."""

import errno
import fcntl
import itertools
import mmap
import os
import signal
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, Mount, pause_daemon, run_command, wait_until
from mount_support import count_requests, expect_errno, open_descriptor, switch_user

pytestmark = pytest.mark.needs_root

OPTION = "--writeback-metadata"
LOSS_ATTRIBUTE = "quorumfs.lost_changes"
FILE_COUNT = 200


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


def make_contents(index: int) -> bytes:
    """Every 50th file is too large to be embedded in a batch."""
    return b"%07d\n" % index * (20_000 if index % 50 == 49 else 10)


class FileWriter:
    """Creates the files 0, 1, 2 and so on in a new directory."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.directory = directory
        self.file_count = 0

    def write_files(self, count: int) -> None:
        for _ in range(count):
            (self.directory / str(self.file_count)).write_bytes(make_contents(self.file_count))
            self.file_count += 1

    def write_until_error(self, should_stop: Callable[[], bool] = lambda: False) -> int | None:
        try:
            while not should_stop():
                self.write_files(1)
        except OSError as error:
            return error.errno
        return None

    def run_fault(self, inject_fault: Callable[[], object], stops: bool) -> int | None:
        """Calls `inject_fault` while files are written. Returns the errno that ended the writer."""
        stop_count: list[int] = []
        with ThreadPoolExecutor(1) as pool:
            writing = pool.submit(
                self.write_until_error, lambda: any(self.file_count > n for n in stop_count)
            )
            try:
                wait_until(lambda: self.file_count > 20, "the writer has started")
                inject_fault()
            except BaseException:
                stop_count.append(0)
                raise
            if stops:
                stop_count.append(self.file_count + 20)
            return writing.result()


def check_prefix(directory: Path) -> int:
    """Checks that `directory` is in a state that a FileWriter had. Returns its complete files."""
    file_count = len(os.listdir(directory))
    contents = [(directory / str(index)).read_bytes() for index in range(file_count)]
    if contents and contents[-1] != make_contents(file_count - 1):
        assert make_contents(file_count - 1).startswith(contents.pop())
    assert contents == [make_contents(index) for index in range(len(contents))]
    return len(contents)


def sync_directory(path: Path) -> None:
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)


def has_lost_changes(mount: Mount) -> bool:
    """Waits for the outcome of all earlier changes."""
    try:
        sync_directory(mount.path)
    except OSError:
        assert os.getxattr(mount.path, LOSS_ATTRIBUTE)
        return True
    return False


def check_loss_is_reported(mount: Mount, directory: Path, expected_errno: int = errno.EIO) -> None:
    for _ in range(2):
        with expect_errno(expected_errno):
            sync_directory(directory)
        with expect_errno(expected_errno):
            (directory / "marker").touch()
        with expect_errno(expected_errno):
            directory.rename(mount.path / "published")
    with switch_user(1000), expect_errno(errno.EPERM):
        os.removexattr(mount.path, LOSS_ATTRIBUTE)
    os.removexattr(mount.path, LOSS_ATTRIBUTE)
    with expect_errno(errno.ENODATA):
        os.getxattr(mount.path, LOSS_ATTRIBUTE)
    sync_directory(directory)


def create_source_tree(root: Path) -> None:
    for index in range(FILE_COUNT):
        path = root / f"a{index % 3}" / f"b{index % 2}" / str(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(make_contents(index))
        path.chmod(0o400 + index % 0o400)
        os.chown(path, index % 5, index % 7)
        os.utime(path, (index, index))
    (root / "large").write_bytes(os.urandom(3 << 20))
    (root / "symlink").symlink_to("a0/b0/0")
    (root / "link").hardlink_to(root / "a1/b1/1")
    os.mkfifo(root / "fifo")


@pytest.mark.parametrize(
    "script",
    [
        'cp -a "$0" "$1"',
        'mkdir "$1" && tar -C "$0" --format=posix -c . | tar -C "$1" -x',
        'rsync -aH "$0/" "$1"',
    ],
    ids=["cp", "tar", "rsync"],
)
def test_tree_is_created_and_deleted_in_batches(
    cluster: Cluster, tmp_path: Path, script: str
) -> None:
    create_source_tree(source := tmp_path / "source")
    root, other_root = cluster.mount_node(None, OPTION).path, cluster.mount_node().path

    def run_and_sync(*command: str | Path) -> int:
        return count_requests(
            cluster,
            "mutations_total",
            lambda: (run_command(*command), run_command("sync", root)),
        )

    # Without the option, each file takes three commits or more, and its removal one.
    assert run_and_sync("sh", "-c", script, source, root / "tree") < 2 * FILE_COUNT
    for each_root in (root, other_root):
        command = ("rsync", "-aHc", "--delete", "--dry-run", "--itemize-changes", f"{source}/")
        assert run_command(*command, each_root / "tree").stdout == ""
    assert run_and_sync("rm", "-rf", root / "tree") < FILE_COUNT
    assert os.listdir(other_root) == []


def test_local_results_equal_the_committed_ones(cluster: Cluster) -> None:
    root, other_root = cluster.mount_node(None, OPTION).path, cluster.mount_node().path
    script = """
        mkdir tree && cd tree && mkdir -m 2770 group && chgrp 7 group && mkdir group/child
        mkdir acl && setfacl -d -m u:5:rx acl && echo data > acl/file && ln acl/file link
        echo first > old && echo second > new && mv new old && truncate -s 3 old
        echo more >> old && chmod 4755 old && chown 3 old && setfattr -n user.a -v b old
        ln -s old symlink && mkdir gone && touch gone/file && rm -r gone
        ! mkdir acl && ! rmdir acl && ! ln old link
    """
    describe = """
        find tree -printf '%p %i %m %n %U %G %s %T@ %C@ %l\\n' | sort
        getfattr -hRd -m '^user|^system' tree && cat tree/old tree/link
    """
    local = run_command("sh", "-ec", f'cd "$0" && ({script}) && {describe}', root).stdout
    sync_directory(root)
    assert run_command("sh", "-ec", f'cd "$0" && {describe}', other_root).stdout == local


def test_permissions_are_checked_locally(cluster: Cluster) -> None:
    writer = FileWriter(cluster.mount_node(None, OPTION).path / "tree")
    writer.write_files(1)
    path = writer.directory / "0"
    path.chmod(0o600)
    calls: list[Callable[[], object]] = [path.read_bytes, path.unlink, path.with_name("new").mkdir]
    with switch_user(1000):
        for call in calls:
            with expect_errno(errno.EACCES):
                call()
        with expect_errno(errno.EPERM):
            path.chmod(0o666)


def test_barriers_make_all_earlier_changes_durable(cluster: Cluster) -> None:
    mount, other_root = cluster.mount_node(None, OPTION), cluster.mount_node().path
    with open_descriptor(mount.path / "outside") as outside:

        def write_synchronously(directory: Path) -> None:
            with open_descriptor(directory / "0", os.O_WRONLY | os.O_SYNC) as descriptor:
                os.write(descriptor, make_contents(0))

        barriers: list[Callable[[Path], object]] = [
            sync_directory,
            write_synchronously,
            lambda _: os.fsync(outside),
            lambda _: sync_directory(mount.path),
            lambda _: fcntl.flock(outside, fcntl.LOCK_UN),
            lambda _: os.fchmod(outside, 0o600),
            lambda directory: directory.rename(directory.with_suffix(".new")),
        ]
        for index, barrier in enumerate(barriers):
            fcntl.flock(outside, fcntl.LOCK_EX)
            pid = mount.get_daemon_pid()
            writer = FileWriter(mount.path / str(index))
            writer.write_files(10)
            barrier(writer.directory)
            os.kill(pid, signal.SIGSTOP)
            try:
                (directory,) = other_root.glob(f"{index}*")
                assert check_prefix(directory) == 10, index
            finally:
                os.kill(pid, signal.SIGCONT)


def test_write_to_an_older_file_keeps_its_order_and_reports_its_failure(cluster: Cluster) -> None:
    root, other_root = cluster.mount_node(None, OPTION).path, cluster.mount_node().path
    (other_root / "limited").mkdir()
    (other_root / "limited/file").touch()
    cluster.run_client_command("quota", "set", "/limited", "--size", "1KiB")
    with open_descriptor(root / "limited/file", os.O_WRONLY) as descriptor:
        os.write(descriptor, b"data")
        (root / "done").touch()
        assert (other_root / "limited/file").read_bytes() == b"data"
        with expect_errno(errno.EDQUOT):
            os.write(descriptor, bytes(2000))


def test_killed_daemon_leaves_a_prefix_and_reports_the_loss(cluster: Cluster) -> None:
    mount, other_root = cluster.mount_node(None, OPTION), cluster.mount_node().path
    for attempt in itertools.count():
        assert attempt < 20, "no kill has hit a backlog"
        writer = FileWriter(mount.path / str(attempt))
        writer.run_fault(mount.kill_daemon, stops=True)
        if has_lost_changes(mount):
            break
        assert check_prefix(other_root / str(attempt)) >= writer.file_count
    # A batch of the dead daemon may still commit until another host's change ends the lease.
    (other_root / str(attempt)).chmod(0o700)
    assert check_prefix(writer.directory) == check_prefix(other_root / str(attempt))
    check_loss_is_reported(mount, writer.directory)
    FileWriter(mount.path / "next").write_files(5)
    assert not has_lost_changes(mount) and check_prefix(other_root / "next") == 5


def test_lost_quorum_stops_the_writer_and_loses_nothing_silently(cluster: Cluster) -> None:
    cluster.config_path.write_text('timeout = "3 s"\n' + cluster.config_path.read_text())
    mount = cluster.mount_node(None, OPTION)
    writer = FileWriter(mount.path / "tree")
    error = writer.run_fault(lambda: cluster.kill_nodes("master-1", "master-2"), stops=False)
    assert error in (errno.EIO, errno.EROFS)
    with expect_errno(errno.EIO):
        sync_directory(mount.path)
    cluster.recover_nodes("master-1", "master-2")
    wait_until(lambda: run_command("sync", mount.path, check=False).returncode == 0, "it drains")
    assert check_prefix(cluster.mount_node().path / "tree") >= writer.file_count


def test_takeover_loses_nothing(cluster: Cluster) -> None:
    mount, sequencer = cluster.mount_node(None, OPTION), cluster.wait_for_sequencer()
    writer = FileWriter(mount.path / "tree")
    assert writer.run_fault(lambda: cluster.kill_nodes(sequencer), stops=True) is None
    assert not has_lost_changes(mount)
    assert check_prefix(cluster.mount_node().path / "tree") == writer.file_count


def test_change_of_another_host_follows_the_backlog(cluster: Cluster) -> None:
    mount, other_root = cluster.mount_node(None, OPTION), cluster.mount_node().path
    writer = FileWriter(mount.path / "tree")
    for _ in range(5):
        writer.write_files(20)
        name = str(writer.file_count - 1)
        # The cluster may lack `name`, so the other host first changes a file that it has.
        (other_root / "tree").chmod(0o750)
        (other_root / "tree" / name).chmod(0o400)
        assert (writer.directory / name).stat().st_mode & 0o777 == 0o400
        (other_root / "tree" / "theirs").mkdir()
        with expect_errno(errno.EEXIST):
            (writer.directory / "theirs").mkdir()
        (writer.directory / "theirs").rmdir()
    assert not has_lost_changes(mount) and check_prefix(other_root / "tree") == writer.file_count


def test_paused_daemon_loses_its_lease_and_never_overwrites(cluster: Cluster) -> None:
    mount, other_root = cluster.mount_node(None, OPTION), cluster.mount_node().path
    for attempt in itertools.count():
        assert attempt < 20, "no pause has hit a backlog"
        writer = FileWriter(mount.path / str(attempt))
        directory = other_root / str(attempt)

        def change_during_pause() -> None:
            with pause_daemon(mount):
                directory.chmod(0o700)

        writer.run_fault(change_during_pause, stops=True)
        if has_lost_changes(mount):
            break
        assert check_prefix(directory) >= writer.file_count
    assert check_prefix(directory) == check_prefix(writer.directory) <= writer.file_count
    assert writer.directory.stat().st_mode & 0o777 == 0o700
    check_loss_is_reported(mount, writer.directory)


@pytest.mark.parametrize("limit", [("--size", "1MiB"), ("--files", "100")], ids=["size", "files"])
def test_quota_fails_the_call_that_exceeds_it(cluster: Cluster, limit: tuple[str, str]) -> None:
    mount = cluster.mount_node(None, OPTION)
    (mount.path / "limited").mkdir()
    cluster.run_client_command("quota", "set", "/limited", *limit)
    writer = FileWriter(mount.path / "limited" / "tree")
    assert writer.write_until_error() == errno.EDQUOT
    assert not has_lost_changes(mount)
    assert check_prefix(cluster.mount_node().path / "limited" / "tree") == writer.file_count


@pytest.mark.parametrize("filled_name", ["other", "."], ids=["leased", "not_leased"])
def test_own_changes_elsewhere_use_up_the_quota(cluster: Cluster, filled_name: str) -> None:
    cluster.run_client_command("mkdir", "/limited")
    cluster.run_client_command("quota", "set", "/limited", "--size", 1_000_000)
    mount = cluster.mount_node(None, OPTION)
    limited = mount.path / "limited"
    for name in ("other", "tree"):
        (limited / name).mkdir()
    (limited / "tree/first").touch()
    run_command("sync", limited)
    for index in range(48):
        (limited / filled_name / str(index)).write_bytes(os.urandom(20_000))
    run_command("sync", limited)
    for index in range(2):
        (limited / "tree" / str(index)).write_bytes(os.urandom(20_000))
    with expect_errno(errno.EDQUOT):
        (limited / "tree/excess").write_bytes(os.urandom(20_000))
    run_command("sync", limited)
    assert not has_lost_changes(mount)


def test_full_volume_fails_the_call_that_exceeds_it(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0, capacity="16MiB")
    mount = cluster.mount_node(None, OPTION)
    (directory := mount.path / "tree").mkdir()
    contents = []
    with expect_errno(errno.ENOSPC):
        for index in range(100):
            (directory / str(index)).write_bytes(data := os.urandom(1 << 19))
            contents.append(data)
    assert not has_lost_changes(mount)
    other_directory = cluster.mount_node().path / "tree"
    assert all((other_directory / str(i)).read_bytes() == data for i, data in enumerate(contents))


def test_open_files_outlive_the_lease(cluster: Cluster) -> None:
    root, other_root = cluster.mount_node(None, OPTION).path, cluster.mount_node().path
    (root / "tree").mkdir()
    with (
        open_descriptor(root / "tree/read") as read,
        open_descriptor(root / "tree/unlinked") as unlinked,
        open_descriptor(root / "tree/mapped") as mapped,
    ):
        for descriptor in (read, unlinked, mapped):
            os.write(descriptor, b"old")
            assert os.pread(descriptor, 10, 0) == b"old"
        (root / "tree/unlinked").unlink()
        assert os.pread(unlinked, 10, 0) == b"old"
        with mmap.mmap(mapped, 3) as mapping:
            mapping[:] = b"map"
            mapping.flush()
        assert (other_root / "tree/mapped").read_bytes() == b"map"
        (other_root / "tree/read").write_bytes(b"new")
        assert os.pread(read, 10, 0) == b"new"
        os.write(unlinked, b"er")
        assert os.pread(unlinked, 10, 0) == b"older"


def test_daemon_drains_before_it_exits(cluster: Cluster) -> None:
    mount = cluster.mount_node(None, "-o", "writeback_metadata")
    writer = FileWriter(mount.path / "tree")
    with subprocess.Popen(["sh", "-c", 'read _; umount "$0"', mount.path], stdin=subprocess.PIPE):
        writer.write_files(FILE_COUNT)
    assert mount.daemon.wait(timeout=60) == 0
    assert check_prefix(cluster.mount_node().path / "tree") == FILE_COUNT


def test_lagging_mount_is_refused(start_cluster: ClusterFactory, tmp_path: Path) -> None:
    cluster = start_cluster(masters=1, slaves=1, caches=0)
    arguments = ("mount", "--node", "slave-1", "--writable", OPTION, tmp_path)
    result = cluster.run_client_command(*arguments, check=False)
    assert result.returncode != 0 and "needs a strict mount" in result.stderr
