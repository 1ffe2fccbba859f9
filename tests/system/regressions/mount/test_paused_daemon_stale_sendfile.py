"""sendfile on a strict mount must not return old data while the mount's processes are paused.

Steps: a process opens a file and reads it with sendfile. The daemon of a mount in a user
namespace is paused (unprivileged_daemon), or the daemon and supervisor of root's mount are
(both_processes). Another mount overwrites and extends the file, and that write returns. The
process calls sendfile again.
Expected: it returns the new contents, fails, or waits until the processes resume.
Control: no process is paused.
"""

import os

import pytest

from harness import mark_known_bug
from regressions.support.containers import enter_user_namespace, read_with_sendfile
from regressions.support.cluster import (
    Cluster,
    list_mount_processes,
    pause_processes,
    poll_until,
    start_call,
    try_call,
)
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("2.17")

OLD_CONTENTS, NEW_CONTENTS = b"old", b"new and longer"
PAUSE_DURATION, CALL_TIMEOUT = 3, 30


def read_during_pause(context: Context, is_privileged: bool) -> str:
    cluster = Cluster(context).start_nodes()
    writer = os.open(cluster.mount_node("master-1") / "file", os.O_WRONLY | os.O_CREAT)
    os.write(writer, OLD_CONTENTS)
    if not is_privileged:
        enter_user_namespace()
    options = [] if is_privileged else ["--weak-coherence"]
    mount_point = cluster.create_mount_point()
    cluster.run_client("mount", "--node", "master-2", *options, mount_point)
    reader = os.open(mount_point / "file", os.O_RDONLY)
    assert read_with_sendfile(reader) == OLD_CONTENTS
    pids = list_mount_processes(context, mount_point)
    with pause_processes([] if context.is_control else pids if is_privileged else pids[:1]):
        if isinstance(write_result := try_call(os.pwrite, writer, NEW_CONTENTS, 0), str):
            return f"the write was not acknowledged: {write_result}"
        call = start_call(read_with_sendfile, reader)
        poll_until(call.done, PAUSE_DURATION)
    result = call.result(CALL_TIMEOUT)
    return check_behavior(
        result == NEW_CONTENTS or isinstance(result, str),
        f"result={result!r} expected={NEW_CONTENTS!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(
            "unprivileged_daemon", lambda context: read_during_pause(context, is_privileged=False)
        ),
        Case("both_processes", lambda context: read_during_pause(context, is_privileged=True)),
    ],
    ids=str,
)
def test_paused_daemon_stale_sendfile(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
