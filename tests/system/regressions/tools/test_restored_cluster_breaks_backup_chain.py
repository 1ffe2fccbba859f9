"""The incremental backups of a restored cluster verify, but cannot be restored.

Steps, as in "Back up and restore the whole cluster" of docs/runbook.md:
1. Send backup-1 in full and backup-2 with the base backup-1.
2. Receive both streams into a new cluster, which takes over.
3. There, change a file, send backup-3 with the base backup-2, and verify the stream.
4. Receive the three streams in order into a third cluster.

Expected: step 4 restores the change, or the send of step 3 fails, so that the operator sends a
full stream.
With --control, step 3 runs on the original cluster.
"""

import pytest

from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_backup_chain(context: Context) -> str:
    original, restored, final = (
        Cluster(context, name).start_nodes("--masters", 3)
        for name in ("original", "restored", "final")
    )
    streams = {number: context.directory / f"{number}.backup" for number in (1, 2, 3)}
    for number, stream in streams.items():
        cluster = restored if number == 3 and not context.is_control else original
        (cluster.mount_node() / "file").write_text(f"version {number}")
        cluster.run_client("snapshot", "create", f"backup-{number}")
        base_options = ["--base", f"backup-{number - 1}"] if number > 1 else []
        result = cluster.run_client(
            "backup",
            "send",
            f"backup-{number}",
            *base_options,
            "--file",
            stream,
            check=cluster is original,
        )
        if result.status:
            return f"send refused the received base: {result}"
        cluster.run_client("backup", "verify", "--file", stream)
        if number < 3:
            restored.run_client("backup", "receive", "--file", stream)
    for stream in streams.values():
        result = final.run_client("backup", "receive", "--file", stream, check=False)
        check_behavior(result.status == 0, f"receive of the verified {stream.name}: {result}")
    text = (final.mount_node() / "file").read_text()
    return check_behavior(text == "version 3", f"restored text={text!r}")


@pytest.mark.parametrize(
    "case", [Case("restored_cluster_breaks_backup_chain", check_backup_chain)], ids=str
)
def test_restored_cluster_breaks_backup_chain(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
