"""`quorumfs watch`."""

import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from harness import BINARY, Cluster, ClusterFactory, wait_until
from harness.disk import erase_disk
from harness.resync import NumberedTree
from snapshot_support import change_tree

Event = dict[str, Any]


@contextlib.contextmanager
def start_watch(cluster: Cluster, path: str, interval: str = "100ms") -> Iterator[Iterator[Event]]:
    options = ["--interval", interval, f"--config={cluster.config_path}"]
    command = [str(BINARY), "watch", path, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        try:
            yield map(json.loads, process.stdout)
        finally:
            process.kill()


def watch_once(cluster: Cluster, *arguments: str | int) -> tuple[set[tuple[str, str]], int]:
    """Returns the event and path of each change, and the cursor."""
    output = cluster.run_client_command("watch", "--once", *arguments).stdout
    *changes, cursor = map(json.loads, output.splitlines())
    return {(change["event"], change["path"]) for change in changes}, cursor["txid"]


def read_last_change_txid(directory: Path) -> int:
    return int(os.getxattr(directory, "quorumfs.last_change_txid"))


def wait_for_checkpoints(cluster: Cluster, root: Path) -> None:
    def get_checkpoint_counts() -> dict[str, float]:
        return {
            name: node.metrics["checkpoints_total"]
            for name, node in cluster.get_statuses().items()
            if "checkpoints_total" in node.metrics
        }

    def have_checkpoints() -> bool:
        os.utime(root)  # An idle node writes no checkpoint.
        return all(count >= old_counts[name] + 2 for name, count in get_checkpoint_counts().items())

    old_counts = get_checkpoint_counts()
    wait_until(have_checkpoints, "each node has begun and finished a checkpoint")


def discard_recent_history(cluster: Cluster, root: Path) -> None:
    wait_for_checkpoints(cluster, root)
    cluster.stop_all_nodes()
    cluster.start_all_nodes()


@pytest.mark.needs_root
def test_recent_txid_gives_the_diff_of_a_snapshot_at_that_txid(cluster: Cluster) -> None:
    generator = random.Random(0)
    root = cluster.mount_node().path
    for index in range(12):
        change_tree(generator, root, 15)
        if index == 5:
            (root / "large").mkdir()
            for number in range(1200):  # The diff takes several pages.
                (root / "large" / str(number)).mkdir()
        cluster.run_client_command("snapshot", "create", index)
        if index == 5:
            shutil.rmtree(root / "large")
    reports = [
        json.loads(cluster.run_client_command("diff", "--json", index).stdout)
        for index in range(12)
    ]
    for index in range(12):
        cluster.run_client_command("snapshot", "delete", index)
    cluster.kill_nodes(cluster.wait_for_sequencer())
    for report in reports:
        result = cluster.run_client_command("watch", "/", "--once", "--since", report["base_txid"])
        assert list(map(json.loads, result.stdout.splitlines()[:-1])) == report["changes"]


def test_last_change_txid_is_covered_across_checkpoints(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    for name in ["edited", "deleted", "old"]:
        (root / name).write_text(name)
    txid = read_last_change_txid(root)
    (root / "edited").write_text("contents")
    (root / "deleted").unlink()
    wait_for_checkpoints(cluster, root)
    (root / "old").rename(root / "new")
    (root / "created").touch()
    assert watch_once(cluster, "/", "--since", txid)[0] == {
        ("modified", "/"),
        ("modified", "/edited"),
        ("removed", "/deleted"),
        ("renamed", "/new"),
        ("added", "/created"),
    }


def test_old_txid_is_covered_only_for_unchanged_paths(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    for name in ["unchanged", "moved", "emptied", "edited", "protected"]:
        (root / name / "inner").mkdir(parents=True)
        (root / name / "inner/file").touch()
    (root / "link").hardlink_to(root / "edited/inner/file")
    txid = read_last_change_txid(root)
    (root / "unchanged/sibling").touch()
    (root / "moved").rename(root / "renamed")
    (root / "emptied/inner/file").unlink()
    (root / "link").write_text("contents")
    (root / "protected/inner").chmod(0o700)
    discard_recent_history(cluster, root)

    for path in ["/unchanged/inner", "/unchanged/inner/file", "/unchanged/inner/absent"]:
        assert not watch_once(cluster, path, "--since", txid)[0]
    directories = [f"/{name}/inner" for name in ["moved", "renamed", "emptied", "edited"]]
    for path in ["/protected/inner", *directories, *(f"{each}/file" for each in directories)]:
        result = cluster.run_client_command("watch", path, "--once", "--since", txid, check=False)
        assert f"txid {txid} is not covered" in result.stderr, path
    result = cluster.run_client_command("watch", "/", "--since", 1 << 40, check=False)
    assert "the base is newer than the target" in result.stderr


def test_each_event_arrives_once_while_masters_fail(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "watched/deep").mkdir(parents=True)
    with start_watch(cluster, "/watched") as events:
        assert next(events)["event"] == "cursor"
        added_paths = (event["path"] for event in events if event["event"] == "added")
        for master in cluster.get_node_names("master"):
            paths = [f"/watched/deep/{master}-{index}" for index in range(10)]
            for index, path in enumerate(paths):
                if index == 5:
                    cluster.kill_nodes(master)
                (root / path[1:]).touch()
                (root / os.path.basename(path)).touch()
            assert sorted(next(added_paths) for _ in paths) == paths
            cluster.start_node(master)
            cluster.wait_until_serving(master)


def test_cursor_survives_a_restart_of_all_nodes(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    for name in ["current", "next"]:
        (root / name / "watched").mkdir(parents=True)
    (root / "current/watched/file").touch()
    _, cursor = watch_once(cluster, "/current/watched")
    (root / "current/watched/file").unlink()
    cluster.stop_all_nodes()
    cluster.start_all_nodes()

    changes, cursor = watch_once(cluster, "/current/watched", "--since", cursor)
    assert changes == {("removed", "/current/watched/file"), ("modified", "/current/watched")}
    assert not watch_once(cluster, "/current/watched", "--since", cursor)[0]
    (root / "current").rename(root / "previous")
    (root / "next").rename(root / "current")
    changes, _ = watch_once(cluster, "/current/watched", "--since", cursor)
    assert changes == {("renamed", "/previous"), ("renamed", "/current")}
    assert not os.listdir(root / ".snapshots")


def test_expired_cursor_is_refused_unless_approximation_is_allowed(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "old").touch()
    _, cursor = watch_once(cluster, "/", "--retention", "1s")
    (root / "new").touch()
    wait_until(
        lambda: ".pin" not in cluster.run_client_command("snapshot", "list", "--all").stdout,
        "the cursor has expired",
    )
    discard_recent_history(cluster, root)
    result = cluster.run_client_command("watch", "/", "--since", cursor, check=False)
    assert result.returncode == 1
    assert f"txid {cursor} is not covered" in result.stderr
    changes, _ = watch_once(cluster, "/", "--since", cursor, "--approximate")
    assert changes == {("changed", "/"), ("changed", "/new")}
    changes, _ = watch_once(cluster, "/", "--since", 0)
    assert changes == {("added", "/"), ("added", "/old"), ("added", "/new")}


@pytest.mark.needs_root
def test_resumed_watch_skips_no_change_and_releases_old_cursors(cluster: Cluster) -> None:
    def list_cursor_names() -> list[str]:
        report = json.loads(
            cluster.run_client_command("snapshot", "list", "--all", "--json").stdout
        )
        return [snapshot["name"] for snapshot in report["snapshots"]]

    generator = random.Random(0)
    directory = cluster.mount_node().path / "watched"
    directory.mkdir()
    change_tree(generator, directory, 60)
    _, cursor = watch_once(cluster, "/watched")
    for _ in range(24):
        change_tree(generator, directory, 1)
        changes, cursor = watch_once(cluster, "/watched", "--since", cursor)
        report = cluster.run_client_command("diff", "--json", *list_cursor_names()[-2:]).stdout
        assert changes == {(each["event"], each["path"]) for each in json.loads(report)["changes"]}
    assert len(list_cursor_names()) == 16


def read_until_added(events: Iterator[Event], path: str) -> None:
    assert any(event["event"] == "added" and event["path"] == path for event in events)


@pytest.mark.parametrize("path", ["/project/art", "/project/art/levels"])
def test_watch_resumes_while_an_ancestor_is_a_file(cluster: Cluster, path: str) -> None:
    root = cluster.mount_node().path
    (root / path[1:]).mkdir(parents=True)
    _, cursor = watch_once(cluster, path)
    shutil.rmtree(root / "project")
    (root / "project").touch()
    changes, cursor = watch_once(cluster, path, "--since", cursor)
    assert ("removed", path) in changes
    changes, cursor = watch_once(cluster, path, "--since", cursor)
    assert not changes
    (root / "project").unlink()
    (root / path[1:]).mkdir(parents=True)
    changes, _ = watch_once(cluster, path, "--since", cursor)
    assert ("added", path) in changes


@pytest.mark.slow
def test_hundreds_of_watchers_share_their_cursors(start_cluster: ClusterFactory) -> None:
    """Unshared, the 17 cursors of each watcher would exceed the limit of snapshots."""
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    root = cluster.mount_node().path
    cluster.run_client_command("snapshot", "create", "base")
    with contextlib.ExitStack() as stack:
        watchers = [stack.enter_context(start_watch(cluster, "/", "500ms")) for _ in range(260)]
        assert all(next(events)["event"] == "cursor" for events in watchers)
        for index in range(17):
            (root / str(index)).touch()
            for events in watchers:
                read_until_added(events, f"/{index}")
        assert "/16" in cluster.run_client_command("diff", "base").stdout


def test_resync_loses_no_progress_while_cursors_rotate(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(log_size="2MiB", checkpoint_interval="1s")
    NumberedTree(cluster).grow_to(50_000)
    root = cluster.mount_node().path
    is_finished = threading.Event()

    def change_root() -> None:
        while not is_finished.wait(0.02):
            os.utime(root)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(max_workers=1) as executor:
        watchers = [stack.enter_context(start_watch(cluster, "/")) for _ in range(24)]
        executor.submit(change_root)
        try:
            for events in watchers:
                assert len(list(itertools.islice(events, 2 * 17))) == 2 * 17
            cluster.kill_nodes("slave-1")
            erase_disk(cluster, "slave-1")
            cluster.recover_nodes("slave-1")
        finally:
            is_finished.set()
    assert "resync pass failed" not in cluster.get_log_path("slave-1").read_text()
    cluster.wait_for_equal_digests()
