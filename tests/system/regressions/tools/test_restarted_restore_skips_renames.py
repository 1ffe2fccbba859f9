"""A restore that is started over after an interruption reports success, but restores a wrong
tree.

Steps:
1. Back up a tree in full. Exchange two files, rename a directory, and send an incremental
   stream.
2. Receive the full stream into a new cluster. Receive the incremental stream from a pipe that
   ends early.
3. Start over: remove the restored files, delete the snapshot "backup-1", and receive both
   streams again.

Expected: a receive of step 3 fails, or the restored tree equals the snapshot "backup-2".
With --control, the pipe of step 2 is complete.
"""

import subprocess
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case


def read_tree(root: Path) -> dict[str, str]:
    return {
        str(path.relative_to(root)): path.read_text()
        for path in sorted(root.rglob("*"))
        if path.is_file()
    }


def check_restarted_restore(context: Context) -> str:
    source = Cluster(context, "source").start_nodes("--masters", 3)
    destination = Cluster(context, "destination").start_nodes("--masters", 3)
    full_stream, incremental_stream = context.directory / "1.backup", context.directory / "2.backup"
    art = source.mount_node() / "art"
    (art / "level-3").mkdir(parents=True)
    for name, text in {"level-3/map": "map", "current": "old", "next": "new"}.items():
        (art / name).write_text(text)
    source.run_client("snapshot", "create", "backup-1")
    source.run_client("backup", "send", "backup-1", "--file", full_stream)
    for old_name, new_name in [
        ("current", "swap"),
        ("next", "current"),
        ("swap", "next"),
        ("level-3", "harbor"),
    ]:
        (art / old_name).rename(art / new_name)
    source.run_client("snapshot", "create", "backup-2")
    source.run_client(
        "backup", "send", "backup-2", "--base", "backup-1", "--file", incremental_stream
    )

    destination.run_client("backup", "receive", "--file", full_stream)
    data = incremental_stream.read_bytes()
    subprocess.run(
        [BINARY, "backup", "receive"],
        input=data if context.is_control else data[:-10],
        env=destination.get_client_environment(),
        capture_output=True,
        timeout=60,
    )

    destination.run_client("rm", "--recursive", "/art")
    for name in ("backup-1", "backup-2"):
        destination.run_client("snapshot", "delete", name, check=False)
    for stream in (full_stream, incremental_stream):
        result = destination.run_client(
            "backup", "receive", "--file", stream, check=context.is_control
        )
        if result.status:
            return f"receive refused {stream.name}: {result}"
    expected, actual = read_tree(art), read_tree(destination.mount_node() / "art")
    return check_behavior(
        actual == expected, f"both receives exit with 0: actual={actual} expected={expected}"
    )


@pytest.mark.parametrize(
    "case", [Case("restarted_restore_skips_renames", check_restarted_restore)], ids=str
)
def test_restarted_restore_skips_renames(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
