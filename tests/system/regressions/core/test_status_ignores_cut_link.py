"""`status --wait` reports a spare master although two masters cannot reach each other.

Steps:
1. Start three masters. Drop all packets between the two that are not the sequencer.
2. After 15 s, run `status --wait`, which the runbook uses to permit taking a master down.
3. If it succeeds with a tolerated failure, stop the master that both still reach, and create a
   snapshot.

Expected: status does not report a healthy cluster that tolerates a failure, or the snapshot is
created.
With --control, no packet is dropped.
"""

import json
import time

import pytest

from regressions.support.cluster import MASTERS, get_user_prefix, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.deployment import Deployment

UIDS = {name: 61000 + index for index, name in enumerate(MASTERS[:3])}
DETECTION_DELAY = 15


def drop_packets(deployment: Deployment, source: str, destination: str) -> None:
    """Adds a routing rule, in the case's network namespace, that matches the uid of `source`."""
    port = deployment.node_settings[destination]["address"].split(":")[1]
    run_command(
        "ip",
        "rule",
        "add",
        "preference",
        10,
        "uidrange",
        f"{UIDS[source]}-{UIDS[source]}",
        "ipproto",
        6,
        "dport",
        port,
        "blackhole",
    )


def check_reported_tolerance(context: Context) -> str:
    run_command("ip", "rule", "add", "preference", 100, "lookup", "local")
    run_command("ip", "rule", "delete", "preference", 0)
    deployment = Deployment(context, list(UIDS))
    deployment.run_init()
    for name, uid in UIDS.items():
        deployment.install_node(name)
        settings = deployment.node_settings[name]
        run_command(
            "install", "-d", "-o", uid, settings["data_directory"], settings["runtime_directory"]
        )
        run_command("chown", "-R", uid, deployment.get_config_directory(name))
        deployment.start_node(name, get_user_prefix(uid, uid))
    deployment.wait_until_healthy()
    nodes = json.loads(deployment.run_client("status", "--json").stdout)["nodes"]
    first, second, sequencer = (
        node["name"] for node in sorted(nodes, key=lambda node: bool(node["is_sequencer"]))
    )
    if not context.is_control:
        drop_packets(deployment, first, second)
        drop_packets(deployment, second, first)
    time.sleep(DETECTION_DELAY)

    status = deployment.wait_until_healthy(2, check=context.is_control)
    summary = status.stdout.splitlines()[0]
    if status.status or "can lose 1 more master" not in summary:
        return summary
    deployment.stop_node(sequencer)
    result = deployment.run_client("snapshot", "create", "probe", check=False)
    return check_behavior(result.status == 0, f"{summary} After stopping {sequencer}: {result}")


@pytest.mark.parametrize(
    "case", [Case("status_ignores_cut_link", check_reported_tolerance)], ids=str
)
def test_status_ignores_cut_link(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
