"""`quorumfs sync` transfers only the bytes of a file that the other side lacks."""

import json
import mmap
import os
import random
import shutil
from pathlib import Path

import pytest

from copy_support import MIB, describe_tree, pause_command, run_as_user, run_sync
from harness import Cluster, ClusterFactory, run_command
from mount_support import sum_metrics

pytestmark = pytest.mark.needs_root

KIB = 1024


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=1)


@pytest.fixture
def source(scratch_directory: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch_directory / "cache"))
    (scratch_directory / "source").mkdir()
    return scratch_directory / "source"


def edit_file(generator: random.Random, path: Path, edit_count: int) -> None:
    """Replaces `edit_count` ranges of up to 20 KiB, each by one of another size."""
    data = bytearray(path.read_bytes())
    for _ in range(edit_count):
        offset = generator.randrange(len(data) + 1)
        end = offset + generator.randrange(20 * KIB)
        data[offset:end] = generator.randbytes(generator.randrange(20 * KIB))
    path.write_bytes(data)


@pytest.mark.parametrize("options", [(), ("--atomic",)], ids=["in_place", "atomic"])
def test_shifted_archive(cluster: Cluster, source: Path, options: tuple[str, ...]) -> None:
    generator = random.Random(1)
    copy = source.with_name("copy")
    (source / "archive").write_bytes(generator.randbytes(40 * MIB))
    for generation in range(3):
        published = run_sync(cluster, *options, source, "quorumfs:/build")
        cluster.wait_for_equal_digests()
        fetched = run_sync(cluster, *options, "--node", "cache-1", "quorumfs:/build", copy)
        assert describe_tree(copy) == describe_tree(source)
        for totals in (published, fetched):
            size = (source / "archive").stat().st_size
            assert totals["copied_bytes"] + totals["reused_bytes"] == size
            assert generation == 0 or totals["copied_bytes"] < 300 * KIB
        edit_file(generator, source / "archive", 6)


def test_random_files_arrive_as_another_user(cluster: Cluster, scratch_directory: Path) -> None:
    generator = random.Random(2)
    home = scratch_directory / "home"
    run_as_user(cluster, home, "ls")
    source = home / "source"
    source.mkdir(0o777)
    source.chmod(0o777)
    run_sync(cluster, source, "quorumfs:/builds")
    for index, size in enumerate([0, 9, 17 * KIB, 130 * KIB, MIB - 1, MIB + 1, 4 * MIB, 9 * MIB]):
        (source / f"random-{index}").write_bytes(generator.randbytes(size))
    (source / "zeros").write_bytes(bytes(5 * MIB))
    (source / "periodic").write_bytes(generator.randbytes(50_001) * 100)
    for generation in range(4):
        with (source / "sparse").open("wb") as file:
            for offset in (0, 2 * MIB + generation):
                file.seek(offset)
                file.write(random.Random(offset // MIB).randbytes(MIB))
            file.truncate(4 * MIB)
        run_command("chown", "-R", "1000:1000", source)
        base, build = (f"quorumfs:/builds/{number}" for number in (generation - 1, generation))
        for arguments in (["--base", base, "source", build], [build, "copy"]):
            totals = json.loads(run_as_user(cluster, home, "sync", "--json", *arguments).stdout)
            assert generation == 0 or totals["reused_bytes"] > 18 * MIB
        assert describe_tree(home / "copy") == describe_tree(source)
        assert (home / "copy/sparse").stat().st_blocks * 512 < 3 * MIB
        for path in sorted(source.iterdir()):
            edit_file(generator, path, 1)


def test_rebuilt_files_are_not_transferred(cluster: Cluster, source: Path) -> None:
    copy = source.with_name("copy")
    for index in range(20):
        (source / str(index)).write_bytes(os.urandom(3 * 2**index))
    for _ in range(2):  # The second version consists of parts of the chunks of the first.
        edit_file(random.Random(3), source / "19", 2)
        run_sync(cluster, source, "quorumfs:/build")
    run_sync(cluster, "quorumfs:/build", copy)
    for path in source.iterdir():
        os.utime(path, (1, 1))
    with (source / "19").open("r+b") as file:
        file.write(b"the same size")
    os.utime(source / "19", (1, 1))
    for operands in ([str(source), "quorumfs:/build"], ["quorumfs:/build", str(copy)]):
        totals = run_sync(cluster, *operands)
        assert (totals["unchanged_files"], totals["copied_files"]) == (19, 1)
        assert totals["copied_bytes"] < 64 * KIB
    assert describe_tree(copy) == describe_tree(source)

    assert run_sync(cluster, "--checksum", "quorumfs:/build", copy)["unchanged_files"] == 20
    os.utime(copy / "19", (2, 2))
    totals = run_sync(cluster, "--whole-file", "quorumfs:/build", copy)
    assert totals["copied_bytes"] == (source / "19").stat().st_size


def test_unrelated_file_is_only_sampled(cluster: Cluster, source: Path) -> None:
    for size in (96 * MIB, 97 * MIB):
        (source / "file").write_bytes(os.urandom(size))
        assert run_sync(cluster, source, "quorumfs:/build")["copied_bytes"] == size
    assert 0 < sum_metrics(cluster, "piece_hashed_bytes_total") < 70 * MIB


def test_base_that_changes_without_its_times(cluster: Cluster, source: Path) -> None:
    copy = source.with_name("copy")
    (source / "file").write_bytes(os.urandom(96 * MIB))
    shutil.copytree(source, copy)
    edit_file(random.Random(4), source / "file", 1)
    run_sync(cluster, source, "quorumfs:/build")
    with (copy / "file").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[-1] = mapping[-1]  # Only the first store to a page changes the times.
        # The first written byte shows that the hashing has ended.
        with pause_command(
            cluster, "wchar", "sync", "quorumfs:/build", copy, min_count=MIB
        ) as sync:
            mapping[-1] ^= 1
    assert sync.returncode == 0
    assert (copy / "file").read_bytes() == (source / "file").read_bytes()
