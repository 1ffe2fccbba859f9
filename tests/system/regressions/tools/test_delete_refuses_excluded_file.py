"""`sync --delete` must not fail because another program creates an excluded file.

Steps: the source has 1,500 files and app.lock, which is excluded. A program in the local,
case-sensitive destination creates and removes its own app.lock. `sync --delete` runs up to 40
times, each time with one extra file in the destination.
Expected: each run succeeds and deletes the extra file.
Control: the program uses the name other.lock, which the source lacks.
"""

import threading
from pathlib import Path

import pytest

from regressions.support.cluster import create_directory
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import start_cluster

FILE_COUNT = 1500
ROUND_COUNT = 40
TOGGLE_INTERVAL = 0.003


def toggle_file(path: Path, stop_event: threading.Event) -> None:
    while not stop_event.wait(TOGGLE_INTERVAL):
        if path.exists():
            path.unlink()
        else:
            path.touch()


def run_scenario(context: Context) -> str:
    cluster = start_cluster(context)
    source, destination = create_directory(context.directory / "source"), context.directory / "copy"
    for name in ["app.lock", *map(str, range(FILE_COUNT))]:
        (source / name).touch()
    cluster.run_client("sync", source, "quorumfs:/tree")
    arguments = ["sync", "--delete", "--exclude", "*.lock", "quorumfs:/tree", destination]
    cluster.run_client(*arguments)
    lock_path = destination / ("other.lock" if context.is_control else "app.lock")
    threading.Thread(target=toggle_file, args=(lock_path, threading.Event()), daemon=True).start()
    for index in range(ROUND_COUNT):
        (destination / "extra").touch()
        result = cluster.run_client(*arguments, check=False)
        check_behavior(
            result.status == 0 and not (destination / "extra").exists(),
            f"{index=} status={result.status} stderr={result.stderr}",
        )
    return f"{ROUND_COUNT=}"


@pytest.mark.parametrize("case", [Case("excluded_file", run_scenario)], ids=str)
def test_delete_refuses_excluded_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
