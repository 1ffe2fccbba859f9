"""Returning ca.pem to an earlier text must neither disable intact masters nor hide a restored
disk.

intact_disks (no fault):
1. Stop three masters, append a second authority to each ca.pem, and start them. Write a file.
2. Abandon the replacement: stop them, remove that authority again, and start them.
Expected: the cluster serves again, at the latest after `node trust-disk`.

restored_disk (one of three disks is restored):
1. Stop master-3. Stop master-2, copy its disk, append a second authority to its ca.pem, and
   start it.
2. Run `node trust-disk master-2` if the cluster waits for it. That disk has not been restored.
   Write a file.
3. Stop both masters. Restore the disk and the ca.pem of master-2, without a reboot. Start
   master-2 and master-3.
4. Read the file if the cluster serves. Start master-1, and read it again.
Expected: the file of step 2 exists.

Control: ca.pem never changes.
"""

from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

NAMES = MASTERS[:3]


def get_authority_path(cluster: OperatedCluster, name: str) -> Path:
    return cluster.get_node_directory(name) / "credential/ca.pem"


def create_second_authority(context: Context) -> str:
    if context.is_control:
        return ""
    cluster = OperatedCluster(context, "other").start_nodes("--masters", 1)
    cluster.run_control("down")
    return get_authority_path(cluster, "master-1").read_text()


def check_intact_disks(context: Context) -> str:
    second_authority = create_second_authority(context)
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    first_authority = get_authority_path(cluster, "master-1").read_text()
    for text in (first_authority + second_authority, first_authority):
        cluster.wait_until_healthy()
        cluster.write_file("/file", b"data")
        cluster.stop_processes(*NAMES)
        for name in NAMES:
            get_authority_path(cluster, name).write_text(text)
        cluster.start_processes(*NAMES)
    if cluster.poll_until_writable(10):
        return "the cluster serves"
    results = [cluster.run_client("node", "trust-disk", name, check=False) for name in NAMES]
    cluster.stop_processes(*NAMES)
    for name in NAMES:
        cluster.simulate_reboot(name)
    cluster.start_processes(*NAMES)
    return check_behavior(
        cluster.poll_until_writable(15),
        f"after trust-disk and a reboot: {cluster.get_status_summary()[:260]!r} "
        f"trust-disk: {results[0]}",
    )


def check_restored_disk(context: Context) -> str:
    second_authority = create_second_authority(context)
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    cluster.wait_until_healthy()
    authority_path = get_authority_path(cluster, "master-2")
    first_authority = authority_path.read_text()
    cluster.stop_processes("master-3")
    cluster.stop_processes("master-2")
    cluster.save_disk("master-2")
    authority_path.write_text(first_authority + second_authority)
    cluster.start_processes("master-2")
    if not cluster.poll_until_writable(3):
        cluster.run_client("node", "trust-disk", "master-2")
    cluster.write_file("/acknowledged", b"data")

    cluster.stop_processes("master-1", "master-2")
    cluster.restore_disk("master-2")
    authority_path.write_text(first_authority)
    cluster.start_processes("master-2", "master-3")
    if cluster.poll_until_writable(5):
        contents = cluster.read_file("/acknowledged")
        check_behavior(
            contents == b"data", f"the restored master completes a quorum: contents={contents!r}"
        )
    cluster.start_processes("master-1")
    cluster.wait_until_healthy(15, check=False)
    contents = cluster.read_file("/acknowledged", "--node", "master-3")
    return check_behavior(contents == b"data", f"contents={contents!r}")


@pytest.mark.parametrize(
    "case",
    [
        Case("intact_disks", check_intact_disks, timeout=120),
        Case("restored_disk", check_restored_disk, timeout=120),
    ],
    ids=str,
)
def test_reverted_authority_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
