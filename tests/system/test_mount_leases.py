"""The queries and commits that leases save a strict mount, and the answers that they keep."""

import errno
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from harness import Cluster
from mount_support import (
    count_requests,
    expect_errno,
    mount_two_masters,
    switch_user,
)

FILE_COUNT = 200
EXCLUSIVE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


def write_tree(root: Path) -> None:
    for index in range(FILE_COUNT):
        directory = root / "a" / "b" / str(index // 10)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / str(index)).write_text(str(index))


def read_tree(root: Path) -> dict[str, str]:
    return {path.name: path.read_text() for path in root.rglob("*") if path.is_file()}


def create_alternately(directories: tuple[Path, Path], prefix: str) -> None:
    for index in range(FILE_COUNT):
        os.close(os.open(directories[index % 2] / f"{prefix}-{index}", EXCLUSIVE_FLAGS))


def test_trees_are_written_read_and_deleted_without_a_query_for_each_file(cluster: Cluster) -> None:
    writer, reader = mount_two_masters(cluster)
    jobs: dict[str, Callable[[], object]] = {
        "write": lambda: write_tree(writer / "tree"),
        "read": lambda: read_tree(reader / "tree"),
        "delete": lambda: shutil.rmtree(reader / "tree"),
    }
    for name, job in jobs.items():
        assert count_requests(cluster, "queries_total", job) < FILE_COUNT / 2, name
    assert not (writer / "tree").exists()


def test_a_leased_subtree_shows_each_change_at_once(cluster: Cluster) -> None:
    writer, reader = mount_two_masters(cluster)
    for index, mount in enumerate((writer, reader)):
        tree = f"tree-{index}"
        write_tree(writer / tree)
        contents = read_tree(reader / tree)
        deep = Path(tree, "a", "b", "19")
        with (reader / deep / "199").open("rb", buffering=0) as file:
            (mount / deep / "new").mkdir()
            for fields in ("st_nlink", "st_mtime_ns"):
                values = {getattr((each / deep).stat(), fields) for each in (writer, reader)}
                assert len(values) == 1
            assert (reader / deep).stat().st_nlink == 3
            (mount / deep).rename(mount / f"moved-{index}")
            (writer / f"moved-{index}" / "199").write_text("a longer text")
            with open("/dev/null", "wb") as sink:
                assert os.sendfile(sink.fileno(), file.fileno(), 0, 100) == len("a longer text")
        assert len(read_tree(reader / tree)) == len(contents) - 10


def test_exclusive_creates_in_a_shared_directory_need_no_query_and_stay_exclusive(
    cluster: Cluster,
) -> None:
    first, second = (mount / "shared" for mount in mount_two_masters(cluster))
    first.mkdir()
    create_alternately((first, second), "warm-up")
    query_count = count_requests(
        cluster, "queries_total", lambda: create_alternately((first, second), "file")
    )
    if Path("/proc/self/stack").exists():
        # A kernel that checks permissions asks for the attributes of each new file.
        assert query_count - FILE_COUNT < FILE_COUNT / 2
    assert (first / ".").stat().st_mtime_ns == (second / "file-199").stat().st_ctime_ns

    # The second mount has looked up none of these names.
    (first / "directory").mkdir()
    (first / "link").symlink_to("absent")
    (first / "same").mkdir()
    (first / "file").touch()
    for name in ("file-0", "directory", "link"):
        with expect_errno(errno.EEXIST):
            os.open(second / name, EXCLUSIVE_FLAGS)
    os.close(os.open(second / "same" / "same", EXCLUSIVE_FLAGS))
    with expect_errno(errno.ENOTDIR):
        os.open(second / "file" / "file", EXCLUSIVE_FLAGS)
    with switch_user(1000):
        with expect_errno(errno.EEXIST):
            os.open(second / "file-2", EXCLUSIVE_FLAGS)
    first.chmod(0o700)
    with switch_user(1000), expect_errno(errno.EACCES):
        os.open(second / "file-4", os.O_RDONLY)


def test_renamed_files_are_read_without_a_commit_and_stay_current(cluster: Cluster) -> None:
    writer, reader = (mount / "cache" for mount in mount_two_masters(cluster))
    writer.mkdir()

    def publish_and_read() -> None:
        for index in range(FILE_COUNT):
            (writer / "temporary").write_text(str(index))
            (writer / "temporary").rename(writer / "entry")
            assert (reader / "entry").read_text() == str(index)

    publish_and_read()
    # The writer takes three commits for each file.
    assert count_requests(cluster, "mutations_total", publish_and_read) < 3.5 * FILE_COUNT
    for directory in (reader, writer):
        with (
            (directory / "entry").open("ab", buffering=0) as output,
            (reader / "entry").open("rb", buffering=0) as file,
            open("/dev/null", "wb") as sink,
        ):
            expected = file.read() + b" and more"
            (writer / "entry").unlink()
            assert os.fstat(file.fileno()).st_nlink == 0
            output.write(b" and more")
            assert os.pread(file.fileno(), 100, 0) == expected
            assert os.sendfile(sink.fileno(), file.fileno(), 0, 100) == len(expected)
        publish_and_read()
    (writer / "entry").chmod(0o600)
    with switch_user(1000), expect_errno(errno.EACCES):
        (reader / "entry").read_text()
