"""A copy that cannot keep a modification time must say so and fail.

- upload: copy a file dated 1601 (the zero of Windows) from tmpfs into the cluster.
- download: copy a file dated 2100 from the cluster to ext4 with 128-byte inodes, whose times end
  in 2038.
Expected: the time is kept, or `cp` exits with 1.
Control: the file is dated 2001.
"""

import os

import pytest

from regressions.support.cluster import create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files

CONTROL_TIME = 1_000_000_000


def check_upload(context: Context) -> str:
    cluster, directory = start_cluster(context), create_directory(context.directory / "local")
    run_command("mount", "-t", "tmpfs", "tmpfs", directory)
    expected = CONTROL_TIME if context.is_control else -11_644_473_600
    os.utime(write_files(directory, {"file": b"data"}) / "file", (expected, expected))
    assert (directory / "file").stat().st_mtime == expected
    result = cluster.run_client("cp", directory / "file", "quorumfs:/file", check=False)
    actual = (cluster.mount_node() / "file").stat().st_mtime
    return check_behavior(
        result.status == (actual != expected), f"cp {result} expected={expected} actual={actual}"
    )


def check_download(context: Context) -> str:
    cluster, directory = start_cluster(context), create_directory(context.directory / "local")
    run_command("mkfs.ext4", "-q", "-I", 128, context.directory / "image", "8M")
    run_command("mount", "-o", "loop", context.directory / "image", directory)
    expected = CONTROL_TIME if context.is_control else 4_102_444_800
    os.utime(write_files(cluster.mount_node(), {"file": b"data"}) / "file", (expected, expected))
    result = cluster.run_client("cp", "quorumfs:/file", directory / "file", check=False)
    actual = (directory / "file").stat().st_mtime
    return check_behavior(
        result.status == (actual != expected), f"cp {result} expected={expected} actual={actual}"
    )


@pytest.mark.parametrize(
    "case", [Case("upload", check_upload), Case("download", check_download)], ids=str
)
def test_copy_clamps_times(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
