"""Thousands of sessions must not turn a failover or a restart into a stall of seconds.

Steps: SESSION_COUNT sessions use five masters. At 5,000 calls per second, kill the sequencer and
another master. Or, at 200 calls per second, kill all masters and start them again.
Expected: no call fails, and none takes longer than 1 s, or 10 s across the restart.
With --control, there are 20 sessions.

It runs only with --full-size, because its handshakes would starve the tests beside it.
"""

import functools
import json
import resource
import signal

import pytest

from regressions.support.cluster import wait_until
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal

SESSION_COUNT = 2000


def kill_masters_under_load(restarts_all: bool, max_latency: float, context: Context) -> str:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = OperatedCluster(context).start_nodes()
    output_path = context.directory / "bench.out"
    bench = cluster.start_client(
        *"bench studio --json --keep-files --files 100 --threads 4 --client-skew 0".split(),
        *("--rate", 200 if restarts_all else 5000, "--duration", "6s"),
        *("--clients", 20 if context.is_control else SESSION_COUNT),
        output_path=output_path,
    )
    wait_until(lambda: "Measuring for" in output_path.read_text(), "bench measures", timeout=120)
    nodes = sorted(cluster.get_nodes().values(), key=lambda node: not node["is_sequencer"])
    victims = nodes if restarts_all else nodes[:2]
    send_signal([node["pid"] for node in victims], signal.SIGKILL)
    if restarts_all:
        cluster.kill_processes(*(node["name"] for node in victims))
        cluster.start_processes(*(node["name"] for node in victims))
    bench.wait()
    output = output_path.read_text()
    report, _ = json.JSONDecoder().raw_decode(output, output.index("{"))
    latency = max(report["latency"][kind]["max_ms"] for kind in ("reads", "mutations")) / 1000
    return check_behavior(
        report["errors"] == 0 and latency < max_latency,
        f"errors={report['errors']} max_latency={latency:.2f} s",
    )


CASES = [
    Case("site_loss", functools.partial(kill_masters_under_load, False, 1), 180),
    Case("restart_of_all", functools.partial(kill_masters_under_load, True, 10), 180),
]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_many_sessions_delay_failover(case: Case, is_control: bool, is_full_size: bool) -> None:
    if not is_full_size:
        pytest.skip("needs --full-size")
    run_case(case, is_control)
