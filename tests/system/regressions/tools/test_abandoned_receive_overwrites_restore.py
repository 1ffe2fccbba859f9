"""The progress of an abandoned `backup receive` must not admit a full stream into a path that
was restored since.

Steps:
1. Receive the first half of the full stream `old` through a pipe, which fails.
2. Empty the path, and receive the full stream `new` there. Write new contents to its file.
3. Receive `old` from its file.
Expected: step 2 is refused, or step 3 is refused and changes nothing.
Control: step 1 is omitted.
"""

import os

import pytest

from regressions.support.cluster import MIB, create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files


def check_refusal(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    for name in ("old", "new"):
        write_files(mount, {"asset": name.encode() * MIB})
        cluster.run_client("snapshot", "create", name)
        cluster.run_client("backup", "send", name, "--file", context.directory / name)
        cluster.run_client("snapshot", "delete", name)
    directory = create_directory(mount / "restored")
    if not context.is_control:
        result = run_command(
            "sh",
            "-c",
            'head -c 1500000 "$1" | "$0" backup receive /restored',
            cluster.binary,
            context.directory / "old",
            env=cluster.get_client_environment(),
            check=False,
        )
        assert result.status == 1, result
    for name in os.listdir(directory):
        cluster.run_client("rm", "--recursive", f"/restored/{name}")
    result = cluster.run_client(
        "backup",
        "receive",
        "/restored",
        "--file",
        context.directory / "new",
        check=context.is_control,
    )
    if result.status:
        return f"the other stream is refused: {result}"
    write_files(directory, {"asset": b"only copy"})
    result = cluster.run_client(
        "backup", "receive", "/restored", "--file", context.directory / "old", check=False
    )
    contents = (directory / "asset").read_bytes()
    return check_behavior(
        result.status == 1 and contents == b"only copy", f"receive {result} asset={contents[:9]!r}"
    )


@pytest.mark.parametrize("case", [Case("stale_progress", check_refusal)], ids=str)
def test_abandoned_receive_overwrites_restore(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
