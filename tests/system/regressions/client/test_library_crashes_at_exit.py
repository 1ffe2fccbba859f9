"""A program that calls exit(0) while its BlockingClient exists must exit with 0.

Steps: build library_crashes_at_exit.cc against the libquorumfs-dev package,
and run it 1,500 times. It connects and calls exit(0).

Expected: no run crashes.
With --control, the program returns from main, which destroys the client first.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.cluster import Cluster, run_command
from regressions.support.programs import build_client_program
from regressions.support.runner import Case, Context, check_behavior, run_case

RUN_COUNT = 1500


def run_scenario(context: Context) -> str:
    program = build_client_program(context, "library_crashes_at_exit.cc")
    cluster = Cluster(context).start_nodes("--masters", 3)
    command = [program, cluster.config_path, "return" if context.is_control else "exit"]
    with ThreadPoolExecutor(2) as pool:
        results = list(
            pool.map(lambda _: run_command(*command, check=False, timeout=15), range(RUN_COUNT))
        )
    failures = [result for result in results if result.status or result.stderr]
    for result in failures[:3]:
        print(result.stderr)
    return check_behavior(
        not failures,
        f"{len(failures)} of {RUN_COUNT} runs crashed; "
        f"exit statuses: {sorted({result.status for result in results})}",
    )


@pytest.mark.parametrize("case", [Case("library_crashes_at_exit", run_scenario, 170)], ids=str)
def test_library_crashes_at_exit(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
