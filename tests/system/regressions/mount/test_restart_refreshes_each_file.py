"""A restarted daemon must refresh only the files whose permissions may have changed.

Steps: the kernel caches 200 files. The daemon is killed, and another mount then changes the mode of
one file. While strace watches the new daemon, stat runs on each file.
Expected: far fewer new threads than files, and the changed file is denied to uid 1001.
Control: the daemon is not killed.
"""

import subprocess

import pytest

from regressions.support.cluster import Cluster, find_serving_daemon, get_access, get_user_prefix
from regressions.support.containers import restart_daemon
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_COUNT = 200


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    root, remote_root = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    paths = [root / f"file-{index}" for index in range(FILE_COUNT)]
    for path in paths:
        path.touch(0o644)
    if not context.is_control:
        restart_daemon(context, root)
    (remote_root / paths[0].name).chmod(0o600)
    trace_path = context.directory / "trace"
    command = ["strace", "--follow-forks", "--trace=clone,clone3", f"--output={trace_path}"]
    command.append(f"--attach={find_serving_daemon(context, root)}")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr is not None and "attached" in tracer.stderr.readline()
            for path in paths:
                path.stat()
        finally:
            tracer.terminate()
    access = get_access(get_user_prefix(1001, 1001), "read", paths[0])
    thread_count = trace_path.read_text().count("CLONE_THREAD")
    return check_behavior(
        0 < thread_count < FILE_COUNT // 2 and access == "denied", f"{thread_count=} {access=}"
    )


@pytest.mark.parametrize("case", [Case("closed_files", run_scenario)], ids=str)
def test_restart_refreshes_each_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
