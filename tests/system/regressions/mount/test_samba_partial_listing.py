"""An SMB listing of the example share must be complete or fail.

Four clients list a directory of 1,500 files that nobody changes, 3 times each.
restart: the daemon of a --hard mount gets SIGKILL meanwhile.
outage: the master is paused for longer than the mount's timeout.
outage_without_hard: the same on a mount without --hard, with the share's check of that removed.
With --control, there is no fault.
"""

import os
import signal
import time
from functools import partial

import pytest

from harness import mark_known_bug
from regressions.support.connectors import Samba, mount_cluster, start_cluster
from regressions.support.cluster import (
    create_directory,
    find_serving_daemon,
    pause_processes,
    start_call,
)
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_COUNT = 1500


def run_scenario(restarts_daemon: bool, context: Context, is_hard: bool = True) -> str:
    cluster = start_cluster(context, 1, timeout=1)
    root = mount_cluster(cluster, "--hard") if is_hard else mount_cluster(cluster)
    directory = create_directory(root / "frames")
    for index in range(FILE_COUNT):
        (directory / f"frame-{index:040}").touch(exist_ok=False)
    samba = Samba(context, root, extra_lines="" if is_hard else "root preexec =")
    pids = cluster.get_pids(["master-1"])
    for _ in range(6):
        clients = [
            start_call(samba.run_client, "; ".join(["ls frames/*; pwd"] * 3)) for _ in range(4)
        ]
        time.sleep(0.5)
        if restarts_daemon and not context.is_control:
            os.kill(find_serving_daemon(context, root), signal.SIGKILL)
        elif not context.is_control:
            with pause_processes(pids):
                time.sleep(2.2)
        listings = [
            part
            for client in clients
            for part in client.result().stdout.split("Current directory")[:-1]
        ]
        counts = [listing.count("frame-") for listing in listings if "NT_STATUS" not in listing]
        assert counts, "no listing succeeded"
        check_behavior(
            set(counts) == {FILE_COUNT},
            f"listings without an error have entry_counts={sorted(set(counts))}, "
            f"expected={FILE_COUNT}",
        )
    return "all successful listings are complete"


@mark_known_bug("samba_without_hard", "outage_without_hard")
@pytest.mark.parametrize(
    "case",
    [
        Case("restart", partial(run_scenario, True), 120),
        Case("outage", partial(run_scenario, False), 120),
        Case("outage_without_hard", partial(run_scenario, False, is_hard=False)),
    ],
    ids=str,
)
def test_samba_partial_listing(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
