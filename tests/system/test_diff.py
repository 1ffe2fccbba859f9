"""`quorumfs diff`."""

import collections
import json
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from harness import Cluster, run_quorumfs, wait_until
from snapshot_support import change_tree, describe_file, walk_tree

# The inode, its parent's inode and its name.
Link = tuple[int, int, str]


def run_diff(cluster: Cluster, *arguments: str) -> list[dict[str, Any]]:
    report = json.loads(cluster.run_client_command("diff", "--json", *arguments).stdout)
    return list(report["changes"])


class WalkedSnapshot:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.statuses = {
            str("/" / path.relative_to(root)): status for path, status in walk_tree(root)
        }
        # A mount XORs the inode numbers of each snapshot with a different constant.
        root_inode = self.statuses["/"].st_ino
        inodes = {path: status.st_ino ^ root_inode for path, status in self.statuses.items()}
        self.links: dict[str, Link] = {
            path: (inode, inodes[os.path.dirname(path)], os.path.basename(path))
            for path, inode in inodes.items()
        }
        self.change_times = {
            link: self.statuses[path].st_ctime_ns for path, link in self.links.items()
        }

    def describe_path(self, path: str) -> dict[str, object]:
        return describe_file(self.root / path[1:], self.statuses[path])


def check_changes(
    changes: list[dict[str, Any]], base: WalkedSnapshot, target: WalkedSnapshot
) -> None:
    links = collections.defaultdict(list)
    for change in changes:
        event, path = change["event"], change["path"]
        links[event].append((base if event == "removed" else target).links[path])
        if event == "renamed":
            links["old"].append(base.links[change["old_path"]])
            assert links["old"][-1][0] == links["renamed"][-1][0]
            if base.describe_path(change["old_path"]) != target.describe_path(path):
                assert change["is_modified"]

    base_links, target_links = set(base.change_times), set(target.change_times)
    assert sorted(links["removed"] + links["old"]) == sorted(base_links - target_links)
    assert sorted(links["added"] + links["renamed"]) == sorted(target_links - base_links)
    assert not {link[0] for link in links["added"]} & {link[0] for link in links["removed"]}
    assert sorted(links["modified"]) == sorted(
        link
        for link in base_links & target_links
        if base.change_times[link] != target.change_times[link]
    )


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.needs_root
def test_diff_equals_a_walk_of_both_snapshots(cluster: Cluster, seed: int) -> None:
    generator = random.Random(seed)
    root = cluster.mount_node().path
    snapshots: dict[str, WalkedSnapshot] = {}
    for index, change_count in enumerate([60, 1, 10, 40, 0, 40]):
        change_tree(generator, root, change_count)
        name = f"snapshot-{index}"
        cluster.run_client_command("snapshot", "create", name)
        snapshots[name] = WalkedSnapshot(root / ".snapshots" / name)
        for base_name, base in snapshots.items():
            check_changes(run_diff(cluster, base_name, name), base, snapshots[name])
        assert run_diff(cluster, "snapshot-0") == run_diff(cluster, "snapshot-0", name)
    assert ".pin" not in cluster.run_client_command("snapshot", "list", "--all").stdout


def test_path_selects_a_subtree_and_renames_of_its_ancestors(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "old/art").mkdir(parents=True)
    for name in ["art/edited", "art/unchanged", "artist"]:
        (root / "old" / name).touch()
    cluster.run_client_command("snapshot", "create", "base")
    (root / "old").rename(root / "new")
    for name in ["art/edited", os.fsdecode(b"art/\xff\n"), "artist"]:
        (root / "new" / name).write_text("contents")
    output = cluster.run_client_command("diff", "base", "--path", "quorumfs:/new/./art/").stdout
    assert sorted(output.splitlines()) == [
        r"added    /new/art/\xff\x0a",
        "modified /new/art",
        "modified /new/art/edited",
        "renamed  /old -> /new",
    ]


@pytest.mark.slow
def test_large_changes_span_pages(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "tree"
    directories = [source / str(index) for index in range(30)]
    for directory in directories:
        directory.mkdir(parents=True)
        for index in range(300):
            (directory / f"file-{index}").write_text("contents")
        for index in range(80):
            (directory / f"link-{index}").hardlink_to(source / "0/file-0")
    expected_paths = sorted(f"/{path.relative_to(source.parent)}" for path, _ in walk_tree(source))

    def list_paths(event: str, *arguments: str) -> list[str]:
        changes = run_diff(cluster, *arguments)
        return sorted(change["path"] for change in changes if change["event"] == event)

    cluster.run_client_command("snapshot", "create", "empty")
    cluster.run_client_command("cp", source, "quorumfs:/")
    cluster.run_client_command("snapshot", "create", "full")
    assert list_paths("added", "empty", "full") == expected_paths

    root = cluster.mount_node().path
    with ThreadPoolExecutor(len(directories)) as executor:
        list(executor.map(shutil.rmtree, (root / "tree").iterdir()))
    (root / "tree").rmdir()
    wait_until(
        lambda: (usage := os.statvfs(root)).f_files - usage.f_ffree == 1, "the inodes are freed"
    )
    assert list_paths("removed", "full") == expected_paths


def test_refusals_name_the_cause(cluster: Cluster) -> None:
    for name in ["first", "second"]:
        cluster.run_client_command("snapshot", "create", name)
    client_config = cluster.directory / "clients/read-write/client.toml"
    for config_path, arguments, expected_message in [
        (cluster.config_path, ["diff", "absent"], "no snapshot is named"),
        (cluster.config_path, ["diff", "second", "first"], "base is newer"),
        (client_config, ["diff", "first", "second"], "admin credential"),
        (client_config, ["diff", "first"], "admin credential"),
        (client_config, ["watch", "/"], "admin credential"),
    ]:
        result = run_quorumfs(*arguments, "--config", config_path, check=False)
        assert (result.returncode, result.stdout) == (1, "")
        assert expected_message in result.stderr
