"""An incremental stream is refused although its path has just received the base and is
unchanged.

Steps:
1. Send a full and an incremental stream.
2. Receive the full stream into /restored as "restored-1", and remove the restored files.
3. Receive the full stream again as "restored-1b", and then the incremental stream.

Expected: the incremental stream is restored.
With --control, step 2 is omitted.
"""

import pytest

from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_second_restore(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    full_stream, incremental_stream = context.directory / "1.backup", context.directory / "2.backup"
    mount_point = cluster.mount_node()
    (mount_point / "file").write_text("old")
    cluster.run_client("snapshot", "create", "backup-1")
    (mount_point / "file").write_text("new")
    cluster.run_client("snapshot", "create", "backup-2")
    cluster.run_client("backup", "send", "backup-1", "--file", full_stream)
    cluster.run_client(
        "backup", "send", "backup-2", "--base", "backup-1", "--file", incremental_stream
    )
    if not context.is_control:
        cluster.run_client(
            "backup", "receive", "/restored", "--file", full_stream, "--name", "restored-1"
        )
        cluster.run_client("rm", "/restored/file")
    cluster.run_client(
        "backup", "receive", "/restored", "--file", full_stream, "--name", "restored-1b"
    )
    result = cluster.run_client(
        "backup",
        "receive",
        "/restored",
        "--file",
        incremental_stream,
        "--name",
        "restored-2",
        check=False,
    )
    text = (mount_point / "restored/file").read_text()
    return check_behavior(
        result.status == 0 and text == "new", f"incremental receive: {result}, text={text!r}"
    )


@pytest.mark.parametrize(
    "case", [Case("receive_selects_oldest_base", check_second_restore)], ids=str
)
def test_receive_selects_oldest_base(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
