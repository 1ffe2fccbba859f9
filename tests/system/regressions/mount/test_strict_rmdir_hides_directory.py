"""rmdir on a strict mount must not make another, live directory appear empty.

Steps, with no fault: a process on mount A holds the directory `live`, which has a file, open.
Mount B keeps exchanging it with an empty directory. Mount A repeats rmdir("live") until that
removes the empty one. Then all changes stop.
Expected: 2 s later, A lists the file in the remaining directory. In the control, the exchanges
end before the rmdir.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, start_call, try_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case

AT_FDCWD, RENAME_EXCHANGE = -100, 2
ROUND_COUNT, EXCHANGE_COUNT = 40, 21


def exchange_directories(parent: Path) -> None:
    for _ in range(EXCHANGE_COUNT):
        LIBC.renameat2(
            AT_FDCWD, bytes(parent / "live"), AT_FDCWD, bytes(parent / "spare"), RENAME_EXCHANGE
        )


def check_remaining_directory(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    remover, mover = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    rounds = [f"round-{index}" for index in range(ROUND_COUNT)]
    for name in rounds:
        (mover / name / "live").mkdir(parents=True)
        (mover / name / "spare").mkdir()
        (mover / name / "live/file").write_bytes(b"data")
        os.open(remover / name / "live", os.O_RDONLY)
        exchanges = start_call(exchange_directories, mover / name)
        if context.is_control:
            exchanges.result()
        while try_call(os.rmdir, remover / name / "live"):
            pass
        exchanges.result()
    time.sleep(2)
    wrong_results = []
    for name in rounds:
        (remaining,) = os.listdir(mover / name)
        assert os.listdir(mover / name / remaining) == ["file"]
        directory = remover / name / remaining
        if (
            result := (try_call(os.listdir, directory), try_call((directory / "file").read_bytes))
        ) != (["file"], b"data"):
            wrong_results.append(result)
    return check_behavior(
        not wrong_results,
        f"{len(wrong_results)} of {ROUND_COUNT} directories are wrong; "
        f"(listing, read)={wrong_results[:1]}",
    )


@pytest.mark.parametrize("case", [Case("strict_rmdir", check_remaining_directory)], ids=str)
def test_strict_rmdir_hides_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
