"""`sync --atomic --delete --exclude` always fails once the source has a file where the destination
has a directory, although that directory holds nothing excluded.

Expected: the result of the same command without --atomic, which --control runs.
"""

import pytest

from regressions.support.copying import read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_replacement(context: Context) -> str:
    cluster = start_cluster(context)
    project = write_files(cluster.mount_node() / "project", {"tool/main.py": "old"})
    source = write_files(context.directory / "out", {"tool": "new"})
    options = ["--delete", "--exclude", "*.o", *([] if context.is_control else ["--atomic"])]
    result = cluster.run_client("sync", *options, source, "quorumfs:/project", check=False)
    files = read_files(project)
    return check_behavior(files == {"tool": "new"}, f"{result}, files={files}")


@pytest.mark.parametrize("case", [Case("file_over_directory", check_replacement)], ids=str)
def test_atomic_refuses_file_over_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
