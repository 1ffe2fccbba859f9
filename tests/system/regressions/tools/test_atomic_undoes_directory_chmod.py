"""`sync --atomic` undoes a change of the mode, xattrs or quota of an extra directory, and exits
with 0.

Steps: the destination has the directory `a`, which the source lacks, and many other extra files.
1. Start `sync --atomic`, without --delete.
2. After it has built the staged copy of `a`, and before it publishes, run `chmod 700`, `setfattr`
   and `quota set` on `a`.

Expected: the three changes stay, whether the command succeeds or refuses.
With --control, step 2 runs after the command.
"""

import json
import os
from pathlib import Path

import pytest

from regressions.support.cluster import try_call
from regressions.support.copying import pause_when, start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case


def has_staged_directory(parent: Path) -> bool:
    paths = (parent / name / "a" for name in os.listdir(parent) if name.startswith(".quorumfs-"))
    return any(path.exists() and path.stat().st_mode & 0o777 == 0o755 for path in paths)


def check_directory_metadata(context: Context) -> str:
    cluster = start_cluster(context)
    source = write_files(context.directory / "source", {"game.exe": "game"})
    project = write_files(context.directory / "project", {"a/salaries": "private"})
    write_bulk_files(project / "logs", 15_000)
    cluster.run_client("sync", project, "quorumfs:/project")
    mount = cluster.mount_node()
    directory = mount / "project/a"

    def change_metadata() -> None:
        directory.chmod(0o700)
        os.setxattr(directory, "user.state", b"approved")
        cluster.run_client("quota", "set", "/project/a", "--files", 10)

    process = cluster.start_client("sync", "--atomic", source, "quorumfs:/project")
    if context.is_control:
        process.wait(60)
        change_metadata()
    else:
        with pause_when(process, lambda: has_staged_directory(mount)):
            assert not (mount / "project/game.exe").exists(), "the command has published"
            change_metadata()
    status = process.wait(60)
    usage = json.loads(cluster.run_client("du", "--json", "/project/a").stdout)["directories"][0]
    metadata = (
        oct(directory.stat().st_mode & 0o777),
        try_call(os.getxattr, directory, "user.state"),
        usage["max_file_count"],
    )
    return check_behavior(
        metadata == ("0o700", b"approved", 10), f"status={status}, mode, xattr, quota={metadata}"
    )


@pytest.mark.parametrize(
    "case", [Case("atomic_undoes_directory_chmod", check_directory_metadata)], ids=str
)
def test_atomic_undoes_directory_chmod(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
