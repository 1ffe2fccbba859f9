"""A FileHandle of the library allows the access that it was not opened for.

1. Uid 1001 owns /read-only with mode 0444, and /write-only with mode 0622.
2. A program of uid 1002 opens the first with R_OK and calls Client::write_file on the handle. It
   opens the second with W_OK and calls Client::read_file.

Expected: both calls fail, as they do on a descriptor, and the file is unchanged. The control
makes the same calls by path.
"""

import os

import pytest

from regressions.support.programs import build_client_program
from regressions.support.cluster import Cluster, get_user_prefix, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

OWNER_UID, OTHER_UID = 1001, 1002


def use_handles(context: Context) -> str:
    program = build_client_program(context, "library_handle_access.cc", compiler="clang++-19")
    cluster = Cluster(context).start_nodes("--masters", 3)
    root = cluster.mount_node()
    for name, mode in (("read-only", 0o444), ("write-only", 0o622)):
        (root / name).write_text("original")
        os.chown(root / name, OWNER_UID, OWNER_UID)
        os.chmod(root / name, mode)
    client_directory = context.directory / "client"
    run_command("cp", "-rL", cluster.issue_credential("user").parent, client_directory)
    run_command("chown", "-R", OTHER_UID, client_directory)
    output = run_command(
        *get_user_prefix(OTHER_UID, OTHER_UID),
        program,
        client_directory / "client.toml",
        int(not context.is_control),
    ).stdout.strip()
    contents = (root / "read-only").read_text()
    return check_behavior("true" not in output and contents == "original", f"{output} {contents=}")


@pytest.mark.parametrize("case", [Case("use_handles", use_handles, timeout=170)], ids=str)
def test_library_handle_access(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
