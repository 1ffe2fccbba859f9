"""The runbook's procedure for a new `log_size` must not make a cluster of one or two masters
unusable.

Steps, with one master and with two:
1. Write a file, and wait until `status` says Healthy.
2. Follow "Upgrade or change the configuration" in docs/runbook.md: change `log_size`, stop
   master-1, delete its directory `log`, and start it. The deletion is skipped if master-1
   accepts the new size without it.
3. If the cluster does not become healthy, run `node trust-disk master-1`.

Expected: the cluster serves again and has the file. It is also right if the refusal of the new
size says that the procedure needs at least three masters; the old size is then restored and the
log kept. The control has three masters.
"""

import functools
import re
import shutil

import pytest

from regressions.support.cluster import Cluster, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.nodes import (
    find_pid,
    get_node_directory,
    get_status_summary,
    read_node_log,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)


def check_procedure(master_count: int, context: Context) -> str:
    cluster = Cluster(context).start_nodes(
        "--masters", 3 if context.is_control else master_count, "--client-timeout", "3s"
    )
    source_path, result_path = context.directory / "source", context.directory / "result"
    source_path.write_text("acknowledged")
    cluster.run_client("cp", source_path, "quorumfs:/file")
    wait_until_healthy(cluster)

    node_directory = get_node_directory(cluster, "master-1")
    config_path = node_directory / "node.toml"
    old_config = config_path.read_text()
    assert 'log_size = "16 MiB"' in old_config
    config_path.write_text(old_config.replace('log_size = "16 MiB"', 'log_size = "32 MiB"'))
    stop_nodes(cluster, "master-1")
    cluster.run_control("start", "master-1", check=False)
    if poll_until(lambda: find_pid(cluster, "master-1") is None, 3):
        if re.search(r"(three|3) masters", read_node_log(cluster, "master-1").splitlines()[-1]):
            config_path.write_text(old_config)
        else:
            shutil.rmtree(node_directory / "data" / "log")
        start_nodes(cluster, "master-1")

    trust_result = None
    if wait_until_healthy(cluster, 20, check=False).status:
        trust_result = cluster.run_client("node", "trust-disk", "master-1", check=False)
        wait_until_healthy(cluster, 10, check=False)
    result = cluster.run_client("cp", "quorumfs:/file", result_path, check=False)
    return check_behavior(
        result.status == 0 and result_path.read_text() == "acknowledged",
        f"cp_status={result.status} trust_disk=({trust_result}) "
        f"status={get_status_summary(cluster)[:200]!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("one_master", functools.partial(check_procedure, 1)),
        Case("two_masters", functools.partial(check_procedure, 2)),
    ],
    ids=str,
)
def test_log_size_procedure(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
