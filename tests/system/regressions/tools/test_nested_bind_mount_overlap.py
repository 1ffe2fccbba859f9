"""`sync --delete` and `cp` destroy files of their own source through a bind mount below the
local operand.

Steps (with --control, the bound directory lies outside the cluster operand):
- sync: bind /project/shared at source/assets, and run `sync --delete source quorumfs:/project`
  twice.
- cp: bind /project/second at output/first, and run `cp quorumfs:/project/. output`.

Expected: the source is unchanged, whether the command succeeds or refuses.
"""

import pytest

from regressions.support.copying import read_files, start_cluster, write_files
from regressions.support.cluster import create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_sync(context: Context) -> str:
    cluster = start_cluster(context)
    mount, source = cluster.mount_node(), context.directory / "source"
    shared = write_files(
        mount / ("shared" if context.is_control else "project/shared"), {"hero.psd": "hero"}
    )
    run_command("mount", "--bind", shared, create_directory(source / "assets"))
    statuses = [
        cluster.run_client("sync", "--delete", source, "quorumfs:/project", check=False).status
        for _ in range(2)
    ]
    files = read_files(source)
    return check_behavior(
        files == {"assets/hero.psd": "hero"},
        f"statuses={statuses}, source={files}, whole volume={read_files(mount)}",
    )


def check_copy(context: Context) -> str:
    cluster = start_cluster(context)
    mount, output_directory = cluster.mount_node(), context.directory / "output"
    expected = {"first/file": "first", "second/file": "second"}
    source = write_files(mount / "project", expected)
    bound_directory = create_directory(mount / "other") if context.is_control else source / "second"
    run_command("mount", "--bind", bound_directory, create_directory(output_directory / "first"))
    result = cluster.run_client("cp", "quorumfs:/project/.", output_directory, check=False)
    return check_behavior(read_files(source) == expected, f"{result}, source={read_files(source)}")


@pytest.mark.parametrize("case", [Case("sync", check_sync), Case("cp", check_copy)], ids=str)
def test_nested_bind_mount_overlap(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
