"""A daemon cannot see that a caller outside its PID namespace is blocked on an inode's lock."""

import concurrent.futures
import os
import time
from collections.abc import Callable

import pytest

from harness import Cluster, mark_known_bug, report_wrong_behavior
from mount_support import mount_in_pid_namespace, open_descriptor

pytestmark = pytest.mark.needs_root

LOAD_DURATION = 3


def repeat_call(call: Callable[[], object]) -> None:
    deadline = time.monotonic() + LOAD_DURATION
    while time.monotonic() < deadline:
        call()


@mark_known_bug("3.9", "lagging")
@pytest.mark.parametrize("kind", ["strict", "lagging"])
def test_setxattr_succeeds_beside_an_anonymous_seek(cluster: Cluster, kind: str) -> None:
    remote_path = cluster.mount_node("master-1").path / "log"
    remote_path.touch()
    options = ("master-2",) if kind == "strict" else ("slave-1", "--writable")
    with (
        open_descriptor(mount_in_pid_namespace(cluster, *options) / "log", os.O_RDONLY) as reader,
        open_descriptor(remote_path, os.O_WRONLY | os.O_APPEND) as writer,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        calls: list[Callable[[], object]] = [
            lambda: os.setxattr(reader, "user.state", b"active"),
            lambda: os.lseek(reader, 0, os.SEEK_END),
            lambda: os.write(writer, b"line"),
        ]
        with report_wrong_behavior(OSError):
            list(pool.map(repeat_call, calls))
