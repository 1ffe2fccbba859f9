"""`quorumfs backup`."""

import os
import random
import stat
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import BINARY, Cluster, ClusterFactory, run_command, run_quorumfs
from mount_support import open_descriptor
from snapshot_support import change_tree, describe_file, walk_tree

MIB = 1 << 20


@pytest.fixture
def source(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


@pytest.fixture
def destination(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


def describe_tree(root: Path) -> dict[Path, dict[str, object]]:
    first_links: dict[int, Path] = {}
    return {
        path.relative_to(root): describe_file(path, status)
        | {"first_link": first_links.setdefault(status.st_ino, path.relative_to(root))}
        for path, status in walk_tree(root)
    }


def send_new_snapshot(cluster: Cluster, name: str, base_name: str = "") -> Path:
    path = cluster.directory / f"{name}.backup"
    cluster.run_client_command("snapshot", "create", name)
    cluster.run_client_command("backup", "send", name, "--base", base_name, "--file", path)
    return path


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.needs_root
def test_streams_reproduce_random_trees(source: Cluster, destination: Cluster, seed: int) -> None:
    generator = random.Random(seed)
    root, copy = source.mount_node().path, destination.mount_node().path
    base_name = ""
    for index, change_count in enumerate([80, 0, 5, 40, 40, 40]):
        change_tree(generator, root, change_count)
        name = f"snapshot-{index}"
        stream = send_new_snapshot(source, name, base_name)
        destination.run_client_command("backup", "receive", "--file", stream)
        assert describe_tree(copy / ".snapshots" / name) == describe_tree(root)
        base_name = name
    destination.run_client_command("scrub")


def start_receive(cluster: Cluster, *arguments: str | Path) -> subprocess.Popen[bytes]:
    command = [BINARY, "backup", "receive", "--config", cluster.config_path, *arguments]
    return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stderr=subprocess.PIPE)


def list_record_offsets(contents: bytes) -> list[int]:
    offsets = [16]
    while (offset := offsets[-1]) < len(contents):
        offsets.append(offset + 16 + int.from_bytes(contents[offset : offset + 8], "little"))
    return offsets[:-1]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.needs_root
def test_receive_resumes_after_truncated_pipes_and_failed_writes(
    source: Cluster, destination: Cluster, seed: int
) -> None:
    generator = random.Random(seed)
    root, copy = source.mount_node().path, destination.mount_node().path
    names: list[str] = []
    for index in range(5):
        change_tree(generator, root, 60)
        stream = send_new_snapshot(source, str(index), names[-1] if names else "")
        names.append(str(index))
        contents = stream.read_bytes()
        offsets = list_record_offsets(contents)
        sizes = [*generator.sample(offsets, 4), offsets[-1]]
        if index % 2 == 0:
            # The quota fails some of the concurrent records of a phase, and not the others.
            file_limit = generator.randint(1, len(list(walk_tree(root))))
            destination.run_client_command("quota", "set", "/", "--files", file_limit)
        for attempt_index, size in enumerate(sizes):
            with start_receive(destination) as process:
                error = process.communicate(contents[:size])[1]
            assert b"truncated" in error or b"quota" in error
            if attempt_index == 1:
                destination.run_client_command("quota", "set", "/", "--files", 1_000_000)
        for _ in range(2):  # The second finds the stream finished.
            destination.run_client_command("backup", "receive", "--file", stream)
        assert describe_tree(copy / ".snapshots" / names[-1]) == describe_tree(root)
        assert ".receive" not in destination.run_client_command("snapshot", "list", "--all").stdout


@pytest.mark.needs_root
def test_receive_resumes_after_it_is_killed(source: Cluster, destination: Cluster) -> None:
    generator = random.Random(0)
    root, copy = source.mount_node().path, destination.mount_node().path
    change_tree(generator, root, 60)
    (root / "many").mkdir()
    for index in range(1000):
        (root / "many" / str(index)).write_text(f"old {index}")
    destination.run_client_command("backup", "receive", "--file", send_new_snapshot(source, "old"))
    for index in range(1000):
        path = root / "many" / str(index)
        path.rename(path.with_suffix(".old")) if index % 2 else path.unlink()
        path.write_bytes(generator.randbytes(20_000))
    stream = send_new_snapshot(source, "new", "old")

    def read_byte_count() -> int:
        return int(os.getxattr(copy / "many", "quorumfs.byte_count"))

    old_byte_count, byte_limit = read_byte_count(), generator.randrange(MIB, 8 * MIB)
    conditions: list[Callable[[], bool]] = [
        lambda: read_byte_count() != old_byte_count,
        lambda: read_byte_count() > byte_limit,
    ]
    for has_progressed in conditions:
        with start_receive(destination, "--file", stream) as process:
            while process.poll() is None and not has_progressed():
                pass
            process.kill()
    destination.run_client_command("backup", "receive", "--file", stream)
    assert describe_tree(copy / ".snapshots/new") == describe_tree(root)


def test_incremental_stream_holds_only_the_change(source: Cluster, destination: Cluster) -> None:
    root = source.mount_node().path
    (root / "outer/inner").mkdir(parents=True)
    (root / "outer/inner/large").write_bytes(os.urandom(70 * MIB))
    (root / "small").write_text("contents")
    full_stream = send_new_snapshot(source, "first")

    (root / "outer/inner").rename(root / "inner")
    (root / "outer").rename(root / "inner/outer")
    (root / "inner/large").rename(root / "large")
    (root / "small").rename(root / "inner/large")
    (root / "inner/outer/link").hardlink_to(root / "large")
    with open_descriptor(root / "large") as descriptor:
        os.pwrite(descriptor, b"edited", 5 * MIB + 1)
    run_command("fallocate", "--punch-hole", "-o", 9 * MIB + 5, "-l", 3 * MIB - 5, root / "large")
    stream = send_new_snapshot(source, "second", "first")
    assert stream.stat().st_size < MIB + 4096

    for path in [full_stream, stream]:
        script = 'cat "$1" | "$0" backup receive /copy --config "$2"'
        run_command("sh", "-c", script, BINARY, path, destination.config_path)
    assert describe_tree(destination.mount_node().path / "copy") == describe_tree(root)


@pytest.mark.needs_root
def test_devices_privileged_xattrs_and_long_paths(source: Cluster, destination: Cluster) -> None:
    root, copy = source.mount_node().path, destination.mount_node().path

    def run_in_deep_directory(directory: Path, command: str) -> str:
        script = f'for _ in $(seq 20); do mkdir -p "$0" && cd -P "$0"; done; {command}'
        return run_command("bash", "-ec", script, "d" * 250, cwd=directory).stdout

    os.mknod(root / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    (root / "program").write_text("contents")
    os.setxattr(root / "program", "security.capability", b"\1\0\0\2\0\x20" + bytes(14))
    os.setxattr(root / "program", "trusted.large", os.urandom(65536))
    destination.run_client_command("backup", "receive", "--file", send_new_snapshot(source, "0"))
    assert describe_tree(copy) == describe_tree(root)

    for index, command in enumerate(["echo one > old", "mv old new; echo two >> new"]):
        run_in_deep_directory(root, command)
        stream = send_new_snapshot(source, str(index + 1), str(index))
        destination.run_client_command("backup", "receive", "--file", stream)
    assert run_in_deep_directory(copy, "ls; cat new").split() == ["new", "one", "two"]


def test_bad_streams_and_wrong_bases_change_nothing(source: Cluster, destination: Cluster) -> None:
    root, copy = source.mount_node().path, destination.mount_node().path

    def check_refusal(path: Path, expected_message: str, *options: str) -> None:
        expected_tree = describe_tree(copy)
        result = destination.run_client_command(
            "backup", "receive", "--file", path, *options, check=False
        )
        assert result.returncode == 1
        assert expected_message in result.stderr
        assert describe_tree(copy) == expected_tree

    (root / "file").write_bytes(os.urandom(5000))
    first = send_new_snapshot(source, "first")
    (root / "file").rename(root / "renamed")
    second = send_new_snapshot(source, "second", "first")
    third = send_new_snapshot(source, "third", "second")
    assert 'base "first"' in run_quorumfs("backup", "verify", "--file", second).stdout

    contents, damaged = first.read_bytes(), first.with_name("damaged")
    for damaged_contents, expected_message in [
        (b"", "truncated"),
        (contents[:3000], "truncated"),
        (contents[:-1], "truncated"),
        (contents + b"x", "bytes follow the trailer"),
        (contents[:3000] + bytes([contents[3000] ^ 1]) + contents[3001:], "checksum mismatch"),
        (contents[:8] + b"\x05" + contents[9:], "version=5"),
        (bytes(100), "not a backup stream"),
    ]:
        damaged.write_bytes(damaged_contents)
        check_refusal(damaged, expected_message)
        assert run_quorumfs("backup", "verify", "--file", damaged, check=False).returncode == 1

    destination.run_client_command("snapshot", "create", "first")
    check_refusal(second, "wrong base")
    check_refusal(first, "already exists: choose another name with --name")
    destination.run_client_command("backup", "receive", "--file", first, "--name", "received")
    check_refusal(first, "needs an empty directory", "--name", "again")
    check_refusal(third, 'needs the received snapshot "second"')
    (copy / "file").write_text("edited")
    check_refusal(second, 'has changed since snapshot "received"')


def test_send_lists_the_parent_of_many_clone_sources_once(
    start_cluster: ClusterFactory, tmp_path: Path
) -> None:
    cluster, directory_count = start_cluster(masters=1, slaves=0, caches=0), 300
    for index in range(directory_count):
        (tmp_path / "build" / str(index)).mkdir(parents=True)
        (tmp_path / "build" / str(index) / "file").write_bytes(os.urandom(2000))
    cluster.run_client_command("sync", tmp_path / "build", "quorumfs:/build")
    cluster.run_client_command("snapshot", "create", "old")
    cluster.run_client_command("clone", "/build", "/copy")

    def count_queries(kind: str) -> float:
        return cluster.get_statuses()["master-1"].metrics.get(f"queries_{kind}_total", 0)

    listing_count, xattr_count = count_queries("list_directory"), count_queries("list_xattrs")
    stream = send_new_snapshot(cluster, "new", "old")
    assert stream.stat().st_size < directory_count * 2000
    assert 0 < count_queries("list_directory") - listing_count < directory_count / 10
    assert count_queries("list_xattrs") == xattr_count


def test_send_replaces_a_file_only_on_success(source: Cluster) -> None:
    path = send_new_snapshot(source, "first")
    contents = path.read_bytes()
    source.run_client_command("snapshot", "create", "second")
    arguments = ("backup", "send", "second", "--file", path)

    # This credential may find the snapshot but not list its changes, so it fails after the header.
    config_option = f"--config={source.directory}/clients/read-write/client.toml"
    assert "admin credential" in run_quorumfs(*arguments, config_option, check=False).stderr
    assert path.read_bytes() == contents

    source.run_client_command(*arguments)
    assert 'snapshot "second"' in run_quorumfs("backup", "verify", "--file", path).stdout
    assert list(path.parent.glob("first.backup*")) == [path]

    link_path = path.with_name("link")
    link_path.symlink_to(path)
    source.run_client_command("backup", "send", "first", "--file", link_path)
    assert link_path.is_symlink() and path.read_bytes() == contents
