"""Files that share their data keep sharing it in backups, and are counted once."""

import json
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from copy_support import MIB, describe_tree, run_sync
from harness import BINARY, Cluster, ClusterFactory, run_command, run_quorumfs
from mount_support import open_descriptor

pytestmark = pytest.mark.needs_root


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


@pytest.fixture
def standby(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


def read_usage(cluster: Cluster) -> dict[str, int]:
    return dict(json.loads(cluster.run_client_command("status", "--json").stdout)["usage"])


def send_snapshot(cluster: Cluster, name: str, base_name: str = "") -> Path:
    path = cluster.directory / f"{name}.backup"
    cluster.run_client_command("snapshot", "create", name)
    cluster.run_client_command("backup", "send", name, "--base", base_name, "--file", path)
    return path


def test_backups_of_cloned_builds_hold_their_data_once(cluster: Cluster, standby: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "builds/0/data").mkdir(parents=True)
    (root / "builds/0/game.pak").write_bytes(os.urandom(70 * MIB))
    for index in range(40):
        (root / f"builds/0/data/{index}").write_bytes(os.urandom(50_000))
    data_size = 70 * MIB + 40 * 50_000
    for build in range(1, 4):
        cluster.run_client_command("clone", f"/builds/{build - 1}", f"/builds/{build}")
    full_stream = send_snapshot(cluster, "monday")
    assert full_stream.stat().st_size < data_size * 1.01

    # The incremental stream removes every file from which the new build was cloned.
    cluster.run_client_command("clone", "/builds/3", "/builds/4")
    (root / "builds/4/patch").write_bytes(os.urandom(MIB))
    cluster.run_client_command("clone", "/builds/4", "/builds/latest")
    for build in range(4):
        cluster.run_client_command("rm", "--recursive", f"/builds/{build}")
    stream = send_snapshot(cluster, "tuesday", "monday")
    assert stream.stat().st_size < 1.1 * MIB

    for path in [full_stream, stream]:
        standby.run_client_command("backup", "receive", "--file", path)
    usage = read_usage(standby)
    used_size = usage["live_bytes"] + usage["snapshot_bytes"] + usage["reclaimable_bytes"]
    assert used_size < data_size + 2 * MIB
    assert describe_tree(standby.mount_node().path) == describe_tree(root)


@pytest.mark.parametrize("seed", range(2))
def test_interrupted_streams_reproduce_random_clones(
    cluster: Cluster, standby: Cluster, seed: int
) -> None:
    generator = random.Random(seed)
    root, copy = cluster.mount_node().path, standby.mount_node().path
    paths = [root / str(index) for index in range(8)]
    for index in range(5):
        for _ in range(30):
            path, source = generator.sample(paths, 2)
            offset = generator.randrange(3 * MIB)
            size = generator.randint(1, generator.choice([2000, 100_000, 2 * MIB]))
            action = generator.choice(["write", "clone", "clone", "clone", "truncate", "rename"])
            source.touch()
            with open_descriptor(source) as descriptor:
                source_size = os.fstat(descriptor).st_size
                if action == "write" or source_size == 0:
                    os.pwrite(descriptor, generator.randbytes(size), offset)
                elif action == "clone":
                    path.touch()
                    with open_descriptor(path) as destination:
                        source_offset = generator.randrange(source_size)
                        os.copy_file_range(descriptor, destination, size, source_offset, offset)
                elif action == "truncate":
                    os.ftruncate(descriptor, offset)
                else:
                    source.rename(path)
        stream = send_snapshot(cluster, str(index), str(index - 1) if index > 0 else "")
        script = 'head -c "$1" "$2" | "$0" backup receive --config "$3"'
        for size in [generator.randrange(stream.stat().st_size), stream.stat().st_size - 1]:
            arguments = (BINARY, size, stream, standby.config_path)
            assert "truncated" in run_command("sh", "-c", script, *arguments, check=False).stderr
        standby.run_client_command("backup", "receive", "--file", stream)
        assert describe_tree(copy / ".snapshots" / str(index)) == describe_tree(root)
    standby.run_client_command("scrub")


@pytest.mark.parametrize("size", [5, 3 * MIB])
def test_sync_from_a_snapshot_restores_a_file_of_equal_size_and_time(
    cluster: Cluster, size: int
) -> None:
    project = cluster.mount_node().path / "project"
    project.mkdir()
    contents = os.urandom(size)
    for name in ["damaged", "punched", "intact"]:
        (project / name).write_bytes(contents[:-1] + b"a")
        os.utime(project / name, (1000, 1000))
    cluster.run_client_command("snapshot", "create", "good")
    with open_descriptor(project / "damaged") as descriptor:
        os.pwrite(descriptor, b"b", size - 1)
    run_command("fallocate", "--punch-hole", "-o", size - 1, "-l", 1, project / "punched")
    for name in ["damaged", "punched"]:
        os.utime(project / name, (1000, 1000))
    totals = run_sync(cluster, "--delete", "quorumfs:/.snapshots/good/project", "quorumfs:/project")
    assert (totals["cloned_files"], totals["unchanged_files"]) == (2, 1)
    assert describe_tree(project) == describe_tree(project / ".snapshots/good")


def test_status_counts_only_unshared_data_as_waiting_to_be_freed(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "old").write_bytes(os.urandom(8 * MIB))
    cluster.run_client_command("clone", "/old", "/new")
    with open_descriptor(root / "old") as descriptor:  # It keeps the deleted file.
        os.pwrite(descriptor, os.urandom(2 * MIB), 8 * MIB)
        (root / "old").unlink()
        usage = read_usage(cluster)
    assert (usage["live_bytes"] // MIB, usage["reclaimable_bytes"] // MIB) == (8, 2)


@pytest.mark.parametrize("node_name", [None, "cache-1"])
def test_promotion_by_symbolic_link_never_mixes_builds(
    start_cluster: ClusterFactory, scratch_directory: Path, node_name: str | None
) -> None:
    """The commands are those of "Publish and fetch builds from CI" in docs/runbook.md."""
    cluster = start_cluster(masters=3, slaves=0, caches=1)
    for build in ["41", "42"]:
        for index in range(100):
            path = scratch_directory / build / str(index % 10) / str(index)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(build)
        run_sync(cluster, "--atomic", scratch_directory / build, f"quorumfs:/builds/{build}")

    def promote_build(build: str) -> None:
        run_command("ln", "-sfn", build, scratch_directory / "latest")
        cluster.run_client_command("cp", scratch_directory / "latest", "quorumfs:/builds/")

    def promote_repeatedly() -> None:
        for build in ["42", "41"] * 10:
            promote_build(build)

    promote_build("41")
    mount_point = cluster.mount_node(node_name).path
    cluster.run_client_command("wait", mount_point)
    scripts = [
        'build=$(realpath -e "$0/builds/latest") && cp -r "$build/." "$1"',
        '"$2" sync --delete quorumfs:/builds/latest "$1" --config "$3"',
    ]
    with ThreadPoolExecutor() as executor:
        promotions = executor.submit(promote_repeatedly)
        fetch_count = 0
        while fetch_count < len(scripts) or not promotions.done():
            workspace = scratch_directory / f"workspace-{fetch_count}"
            arguments = (mount_point, workspace, BINARY, cluster.config_path)
            run_command("sh", "-c", scripts[fetch_count % len(scripts)], *arguments)
            contents = [path.read_text() for path in workspace.glob("*/*")]
            assert contents in (["41"] * 100, ["42"] * 100)
            fetch_count += 1
        promotions.result()


def test_du_unique_shows_what_a_deletion_frees(cluster: Cluster) -> None:
    def measure_directory(path: str) -> tuple[int, int]:
        output = cluster.run_client_command("du", "--unique", "--json", path).stdout
        directory = json.loads(output)["directories"][0]
        return directory["unique_bytes"] // MIB, directory["snapshot_bytes"] // MIB

    root = cluster.mount_node().path
    (root / "builds/1").mkdir(parents=True)
    (root / "builds/1/shared").write_bytes(os.urandom(8 * MIB))
    cluster.run_client_command("clone", "/builds/1", "/builds/2")
    (root / "builds/2/data").mkdir()
    for name, size in [("data/new", 4), ("linked-inside", 2), ("linked-outside", 1)]:
        (root / "builds/2" / name).write_bytes(os.urandom(size * MIB))
    cluster.run_client_command("clone", "/builds/2/data/new", "/builds/2/clone")
    os.link(root / "builds/2/linked-inside", root / "builds/2/data/link")
    os.link(root / "builds/2/linked-outside", root / "link")
    paths = ["/builds/1", "/builds/2", "/builds", "/"]
    assert list(map(measure_directory, paths)) == [(0, 0), (6, 0), (14, 0), (15, 0)]

    cluster.run_client_command("snapshot", "create", "monday")
    (root / "builds/2/newest").write_bytes(os.urandom(MIB))
    assert measure_directory("/builds/2") == (1, 6)
    assert "1 MiB" in cluster.run_client_command("du", "--unique", "/builds/2").stdout

    config_option = f"--config={cluster.directory}/clients/read-write/client.toml"
    assert "admin credential" in run_quorumfs("du", "--unique", config_option, check=False).stderr
