"""On overlayfs, `sync --atomic --delete` moves hard-linked files of the old tree into the new one.

Steps: the lower layer of an overlay with redirect_dir=on, as in a container, has a workspace with
two hard links of one file. Fetch a build into it with `sync --atomic --delete`. Nobody else writes.

Expected: status 0, and the workspace equals the build, as with 0.2.0.
With --control, the two names are separate files.
"""

import os

import pytest

from regressions.support.cluster import create_directory, run_command
from regressions.support.copying import read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

BUILD = {"game.exe": "build 2"}


def check_fetch(context: Context) -> str:
    cluster = start_cluster(context)
    cluster.run_client("sync", write_files(context.directory / "out", BUILD), "quorumfs:/build")
    lower, upper, work, merged = (
        create_directory(context.directory / name) for name in ("lower", "upper", "work", "merged")
    )
    workspace = write_files(lower / "workspace", {"game.exe": "old"})
    if context.is_control:
        write_files(workspace, {"obsolete.exe": "old"})
    else:
        os.link(workspace / "game.exe", workspace / "obsolete.exe")
    options = f"lowerdir={lower},upperdir={upper},workdir={work},redirect_dir=on,index=off"
    run_command("mount", "-t", "overlay", "overlay", "-o", options, merged)
    result = cluster.run_client(
        "sync", "--atomic", "--delete", "quorumfs:/build", merged / "workspace", check=False
    )
    files = read_files(merged / "workspace")
    return check_behavior(result.status == 0 and files == BUILD, f"{result}, files={files}")


@pytest.mark.parametrize("case", [Case("atomic_on_overlay_keeps_old_files", check_fetch)], ids=str)
def test_atomic_on_overlay_keeps_old_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
