"""Unmodified programs on mounts."""

import contextlib
import os
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import REPOSITORY_ROOT, Cluster, run_command, wait_until
from harness.command import Argument
from mount_support import kill_sequencer_and_first_master, mount_two_masters

pytestmark = pytest.mark.slow

MAKEFILE = """
objects := $(patsubst %.cc,%.o,$(wildcard *.cc))
all: program-lld program-mold
library.a: $(objects); ar rcs $@ $^
program-%: library.a; $(CXX) -fuse-ld=$* $< -o $@
"""

# The filesystem class of stress-ng, without the stressors that never touch --temp-path, affect the
# whole host, or need an ioctl of a local filesystem.
STRESSORS = """access chdir chmod chown copy-file dentry dir dirdeep dirmany dnotify fallocate fcntl
filename flock fpunch fsize hdd inotify lease link locka lockf lockofd mknod rename symlink
sync-file touch utime xattr""".split()


@pytest.fixture
def source_tree(scratch_directory: Path) -> Path:
    """A local tree with links, an extended attribute and a file of 50 MB."""
    root = scratch_directory / "source"
    run_command("cp", "-r", REPOSITORY_ROOT / "src", root)
    (root / "texture").write_bytes(os.urandom(50_000_000))
    os.setxattr(root / "texture", "user.author", b"artist")
    os.link(root / "main.cc", root / "base/hard-link")
    (root / "symbolic-link").symlink_to("main.cc")
    return root


def run_git(directory: Path, *arguments: Argument) -> str:
    identity = ["-c", "user.name=Test", "-c", "user.email=test@example.org"]
    return run_command("git", *identity, *arguments, cwd=directory).stdout


def run_with_failover(cluster: Cluster, trigger_path: Path, *command: Argument) -> None:
    """Kills the sequencer and master-1 as soon as `command` has created `trigger_path`."""
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(run_command, *command)
        wait_until(lambda: result.done() or trigger_path.exists(), f"{trigger_path} exists")
        kill_sequencer_and_first_master(cluster)
        result.result()


@pytest.mark.fsync_bound
def test_git(cluster: Cluster, source_tree: Path) -> None:
    first, second = (root / "clone" for root in mount_two_masters(cluster))
    run_git(source_tree, "init")
    run_git(source_tree, "add", ".")
    run_git(source_tree, "commit", "-m", "first")
    run_git(source_tree, "clone", "--no-local", ".", first)
    (first / "main.cc").write_text("changed")
    run_git(first, "commit", "-am", "second")
    run_git(first, "gc", "--prune=now")
    run_git(second, "fsck", "--full", "--strict")
    assert run_git(second, "log", "--format=%s").split() == ["second", "first"]
    assert run_git(second, "status", "--porcelain") == ""


@pytest.mark.parametrize("kills_masters", [False, True])
def test_second_rsync_copies_nothing(
    cluster: Cluster, source_tree: Path, kills_masters: bool
) -> None:
    first, second = (root / "copy" for root in mount_two_masters(cluster))
    rsync = ["rsync", "-aHX", "--modify-window=-1", "--itemize-changes", f"{source_tree}/"]
    if kills_masters:
        run_with_failover(cluster, first / "base", *rsync, "--bwlimit=10M", first)
    else:
        run_command(*rsync, first)
    assert run_command(*rsync, second).stdout == ""
    run_command("diff", "-r", source_tree, second)


def test_tar_sees_stable_times_across_a_failover(cluster: Cluster, source_tree: Path) -> None:
    def list_times(root: Path) -> list[str]:
        return sorted(run_command("find", root, "-printf", r"%P %T@ %C@\n").stdout.splitlines())

    root = cluster.mount_node("master-1").path
    archive = source_tree.with_suffix(".tar")
    run_command("cp", "-r", source_tree, root / "tree")
    # tar exits with status 1 if a file's ctime changes while it is read.
    throttle = ["--checkpoint=1000", "--checkpoint-action=sleep=1"]
    expected_times = list_times(root)
    run_with_failover(cluster, archive, "tar", *throttle, "-cf", archive, "-C", root, "tree")
    run_command("tar", "--compare", "-f", archive, "-C", root)
    cluster.start_all_nodes()
    for name in cluster.get_node_names():
        assert list_times(cluster.mount_node(name).path) == expected_times


@pytest.mark.parametrize("kills_masters", [False, True])
def test_parallel_build_runs_on_another_mount(cluster: Cluster, kills_masters: bool) -> None:
    first, second = mount_two_masters(cluster)
    unit_count = 24
    for index in range(unit_count):
        (first / f"unit{index}.cc").write_text(
            f"#include <string>\nstd::string format{index + 1}();\n"
            f'std::string format{index}() {{ return "{index} " + format{index + 1}(); }}\n'
        )
    (first / "main.cc").write_text(
        f"#include <iostream>\nstd::string format{unit_count}() {{ return {{}}; }}\n"
        "std::string format0();\nint main() { std::cout << format0(); }\n"
    )
    (first / "Makefile").write_text(MAKEFILE)
    make = ["make", "-j4", "CXX=clang++-19", f"--directory={first}"]
    if kills_masters:
        run_with_failover(cluster, first / "unit0.o", *make)
    else:
        run_command(*make)
    for program in ("program-lld", "program-mold"):
        output = run_command(second / program).stdout
        assert [int(word) for word in output.split()] == list(range(unit_count))


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
@pytest.mark.fsync_bound
def test_sqlite(cluster: Cluster, journal_mode: str) -> None:
    paths = [root / "database" for root in mount_two_masters(cluster)]
    with contextlib.closing(sqlite3.connect(paths[0])) as database:
        database.execute("PRAGMA page_size = 1024")
        assert list(database.execute(f"PRAGMA journal_mode = {journal_mode}")) == [(journal_mode,)]
        database.execute("CREATE TABLE assets (id INTEGER PRIMARY KEY, hash BLOB)")
        database.executemany("INSERT INTO assets VALUES (NULL, randomblob(16))", [()] * 100_000)
        database.executescript("DELETE FROM assets WHERE id % 2 = 0; VACUUM;")
    for path in paths:
        with contextlib.closing(sqlite3.connect(path)) as database:
            assert list(database.execute("PRAGMA integrity_check")) == [("ok",)]
            assert list(database.execute("SELECT count(*) FROM assets")) == [(50_000,)]


@pytest.mark.parametrize("engine", ["psync", "libaio", "mmap"])
def test_fio_verifies_through_both_mounts(cluster: Cluster, engine: str) -> None:
    first, second = mount_two_masters(cluster)
    fio = f"""fio --name=job --ioengine={engine} --direct={int(engine == "libaio")} --iodepth=8
        --numjobs=2 --size=32m --rw=randwrite --bsrange=4k-256k --end_fsync=1 --verify=crc32c
        --verify_state_save=0""".split()
    run_command(*fio, cwd=first)
    run_command(*fio, "--verify_only", cwd=second)


def test_dbench(cluster: Cluster) -> None:
    output = run_command("dbench", "-x", "-t", 5, "-D", cluster.mount_node().path, 4).stdout
    # dbench mistakes the first semaphore ID after a boot, which is 0, for an error.
    output = output.replace("failed to create barrier semaphore", "")
    assert "Throughput" in output and "ERROR" not in output and "failed" not in output, output
    cluster.run_client_command("scrub")


def test_stress_ng(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    for name in STRESSORS:
        run_command("stress-ng", f"--{name}=1", "--timeout=1", "--verify", f"--temp-path={root}")
    cluster.run_client_command("scrub")
