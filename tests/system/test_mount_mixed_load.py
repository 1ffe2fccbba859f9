"""Without a fault, no mixture of calls stalls or fails. See journal/mount-waits.md."""

import functools
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, mark_known_bug, report_wrong_behavior
from kernel_cache_support import mount_kind, read_with_sendfile
from mount_support import open_descriptor, run_in_processes, switch_user

pytestmark = pytest.mark.needs_root

LOAD_DURATION = 6
# Each known deadlock lasted for the client's timeout of 10 s, or for ever.
MAX_CALL_DURATION = 5
FILE_COUNT = 2
LOCAL_PROCESS_COUNT = 3
USER_ID = 1001


def make_calls(path: Path, descriptor: int, own_path: Path) -> dict[str, Callable[[], object]]:
    """Returns calls that always succeed on a local filesystem. No other process uses `own_path`."""

    def link_file() -> None:
        os.link(path, own_path)
        own_path.rename(own_path.with_suffix(".moved"))
        own_path.with_suffix(".moved").unlink()

    def create_file() -> None:
        own_path.touch(exist_ok=False)
        own_path.unlink()

    def create_directory() -> None:
        own_path.mkdir()
        own_path.rmdir()

    def open_as_user() -> None:
        with switch_user(USER_ID):
            os.close(os.open(path, os.O_RDONLY))

    return {
        "append": lambda: os.write(descriptor, b"line\n"),
        "chmod": lambda: path.chmod(random.choice([0o644, 0o664])),
        "chown": lambda: os.fchown(descriptor, 0, random.choice([0, 1])),
        "create": create_file,
        "fstat": lambda: os.fstat(descriptor),
        "fsync": lambda: os.fsync(descriptor),
        "link": link_file,
        "list": lambda: os.listdir(path.parent),
        "lseek": lambda: os.lseek(descriptor, 0, os.SEEK_END),
        "mkdir": create_directory,
        "open": open_as_user,
        "read": lambda: os.pread(descriptor, 4096, 0),
        "sendfile": lambda: read_with_sendfile(descriptor),
        "setxattr": lambda: os.setxattr(descriptor, "user.state", b"active"),
        "stat": path.stat,
        "truncate": lambda: os.ftruncate(descriptor, random.randrange(10_000)),
    }


def run_load(root: Path, process_index: int) -> None:
    random.seed(process_index)
    deadline = time.monotonic() + LOAD_DURATION
    while time.monotonic() < deadline:
        path = root / f"file-{random.randrange(FILE_COUNT)}"
        with open_descriptor(path, os.O_RDWR | os.O_APPEND) as descriptor:
            calls = make_calls(path, descriptor, root / f"process-{process_index}")
            for name, call in random.choices(list(calls.items()), k=20):
                start_time = time.monotonic()
                call()
                duration = time.monotonic() - start_time
                assert duration < MAX_CALL_DURATION, f"{name} stalled: {duration=:.1f} {path=}"


@mark_known_bug("3.9", "pid_namespace")
@pytest.mark.parametrize("kind", ["fence", "pid_namespace", "lagging"])
def test_mixed_calls_neither_stall_nor_fail(cluster: Cluster, kind: str) -> None:
    remote = cluster.mount_node("master-1").path
    for index in range(FILE_COUNT):
        (remote / f"file-{index}").touch()
    is_lagging = kind == "lagging"
    local = (
        cluster.mount_node("slave-1", "--writable").path
        if is_lagging
        else mount_kind(cluster, kind)
    )
    roots = [remote] + [local] * LOCAL_PROCESS_COUNT
    with report_wrong_behavior():
        run_in_processes(*(functools.partial(run_load, root, i) for i, root in enumerate(roots)))
