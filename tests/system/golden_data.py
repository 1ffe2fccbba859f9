"""Records what a release writes, for tests/golden. See the README there.

Usage: QUORUMFS_BINARY=RELEASED_BINARY python3 tests/system/golden_data.py OUTPUT_DIRECTORY
"""

import hashlib
import json
import os
import random
import shutil
import stat
import sys
import tempfile
from pathlib import Path

from harness import Cluster, run_command, run_quorumfs
from snapshot_support import describe_file, list_data_ranges, walk_tree

MASTERS = ["master-1", "master-2", "master-3"]
SNAPSHOTS = ["first", "second"]
VALIDITY = "17000 d"

# Repeated, it defeats the compression of chunks but not that of the archive.
PATTERN = random.Random(1).randbytes(64 * 1024)

Description = dict[str, str]


def describe_tree(root: Path) -> Description:
    """Maps each path to its attributes and a hash of its data."""
    description = {}
    for path, status in walk_tree(root):
        fields = describe_file(path, status) | {"link_count": status.st_nlink}
        if stat.S_ISREG(status.st_mode):
            fields["data"] = hashlib.sha256(repr(list_data_ranges(path)).encode()).hexdigest()
        description[repr(os.fsencode(path.relative_to(root)))] = repr(fields)
    return description


def write_files(directory: Path) -> None:
    """Stores each kind of file, and data inline, in the log and in a master's segment."""
    directory.mkdir(mode=0o2775)
    for size in [0, 100, 5000, 70_000, 1_200_000]:
        (directory / f"file-{size}").write_bytes((PATTERN * 20)[:size])
    (directory / "compressible").write_bytes(b"compressible " * 30_000)
    with (directory / "sparse").open("wb") as file:
        file.seek(1 << 33)
        file.write(PATTERN)
    with (directory / "file-1200000").open("r+b") as file:
        file.seek(300_000)
        file.write(b"overwritten")
    run_command("cp", "--reflink=auto", directory / "file-70000", directory / "clone")
    os.setxattr(directory / "file-100", "user.large", PATTERN[:5000])
    os.chown(directory / "file-5000", 1000, 1001)
    os.link(directory / "file-5000", directory / "link")
    os.mkfifo(directory / "fifo")
    (directory / "symlink").symlink_to("file-100")
    (directory / os.fsdecode(b"name-\xff")).mkdir()
    for index in range(40):
        (directory / os.fsdecode(b"name-\xff") / str(index)).write_text(str(index))


def run_workload(cluster: Cluster, output_directory: Path) -> dict[str, Description]:
    """Leaves changes, a session, a lock and an open orphan in the log after the last checkpoint."""
    root = cluster.mount_node().path
    write_files(root / "first")
    cluster.run_client_command("quota", "set", "/first", "--files", 1000)
    cluster.run_client_command("snapshot", "create", "first")
    shutil.rmtree(root / "first" / os.fsdecode(b"name-\xff"))
    write_files(root / "second")
    cluster.run_client_command("snapshot", "create", "second")
    send = ["backup", "send", "--file"]
    cluster.run_client_command(*send, output_directory / "first.backup", "first")
    cluster.run_client_command(
        *send, output_directory / "second.backup", "second", "--base", "first"
    )
    for name in MASTERS[:2]:  # The third replays its log from the first entry.
        cluster.stop_node(name)
        cluster.recover_nodes(name)
    write_files(root / "third")
    (root / "first/file-70000").rename(root / "third/file-100")
    os.lockf(os.open(root / "orphan", os.O_CREAT | os.O_RDWR), os.F_LOCK, 0)
    (root / "orphan").unlink()
    describe_tree(cluster.mount_node("cache-1").path)
    snapshots = {name: describe_tree(root / ".snapshots" / name) for name in SNAPSHOTS}
    return snapshots | {"live": describe_tree(root)}


def record_cluster(directory: Path, stops_cleanly: bool) -> None:
    cluster = Cluster(directory / "cluster")
    try:
        cluster.start_all_nodes(masters=3, log_size="4MiB", checkpoint_interval="1h")
        for name in [*cluster.get_node_names(), "admin"]:
            run_quorumfs(
                "credential", "renew", name, "--dir", cluster.directory, "--validity", VALIDITY
            )
        (directory / "expected.json").write_text(json.dumps(run_workload(cluster, directory)))
        cluster.wait_for_equal_digests()
        runtime_directory = Path(cluster.get_statuses()["master-1"].runtime_directory).parent
        if stops_cleanly:
            cluster.stop_all_nodes()
        else:
            cluster.kill_nodes(*cluster.get_node_names())
        shutil.copytree(runtime_directory, directory / "runtime")
    finally:
        cluster.close()
    for path in [*directory.glob("cluster-mount-*"), *directory.rglob("node.log")]:
        path.rmdir() if path.is_dir() else path.unlink()


def main() -> None:
    for name, stops_cleanly in [("stopped", True), ("killed", False)]:
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
            record_cluster(Path(directory), stops_cleanly)
            archive_path = Path(sys.argv[1]) / f"{name}-cluster.tar.xz"
            run_command("tar", "--sparse", "-cJf", archive_path, "-C", directory, ".")


if __name__ == "__main__":
    main()
