"""`sync --atomic` exits with 0, and a file that was renamed during its run has lost its contents.

Steps: /project/logs is excluded. While publishes repeat, a program rotates each file:
`mv logs/N /archive/N`, and shortly afterwards `echo new > logs/N`. There is no fault and no signal.

Expected: each archived file keeps its contents.
With --control, the publishes omit --atomic.

It still fails if a rename is in flight at the exchange.
"""

import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import create_directory, start_call, try_call
from regressions.support.copying import start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

MAX_DURATION = 15
FILE_COUNT = 2000


def check_rotation(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    logs, archive = mount / "project/logs", create_directory(mount / "archive")
    source = write_files(context.directory / "out", {"game.exe": "game"})
    options = [] if context.is_control else ["--atomic"]
    arguments = ["sync", *options, "--delete", "--exclude", "logs/", source, "quorumfs:/project"]
    write_bulk_files(context.directory / "logs", FILE_COUNT)
    cluster.run_client("sync", context.directory / "logs", "quorumfs:/project/logs")
    names = [f"{index:05}" for index in range(FILE_COUNT)]
    deadline, round_count = time.monotonic() + MAX_DURATION, 0
    while names and time.monotonic() < deadline:
        round_count += 1
        publish = start_call(lambda: cluster.run_client(*arguments, check=False))
        archived_names: list[str] = []
        while names and not publish.done():
            name = names.pop()
            if try_call((logs / name).rename, archive / name) != archive / name:
                continue
            if archived_names:
                try_call((logs / archived_names[-1]).write_text, "new")
            archived_names.append(name)
        result = publish.result()
        for name in archived_names:
            text = try_call((archive / name).read_text)
            check_behavior(
                text == "bulk",
                f"round={round_count}, sync: {result}, archive/{name} holds {text!r} instead of "
                f"'bulk', logs/{name}: {try_call((logs / name).read_text)!r}",
            )
    return f"all archived files are intact in {round_count} rounds"


@mark_known_bug("atomic_truncates_renamed_file")
@pytest.mark.parametrize("case", [Case("rotation", check_rotation)], ids=str)
def test_atomic_truncates_renamed_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
