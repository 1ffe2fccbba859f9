"""Mounts with log files, and detection of blocked calls."""

import contextlib
import multiprocessing
import os
import subprocess
import time
import traceback
from pathlib import Path
from typing import Any, Callable, Sequence

from regressions.support.cluster import Cluster, wait_until
from regressions.support.runner import list_mounts


class Mount:
    """A mount whose daemon runs with --foreground, after the command `prefix`."""

    def __init__(self, cluster: Cluster, *options: str, prefix: Sequence[str] = ()) -> None:
        self.path = cluster.create_mount_point()
        self.log_path = Path(f"{self.path}.log")
        with open(self.log_path, "ab") as log:
            self.daemon = subprocess.Popen(
                [*prefix, cluster.binary, "mount", "--foreground", *options, self.path],
                env=cluster.get_client_environment(),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        wait_until(
            lambda: any(entry[1] == str(self.path) for entry in list_mounts()),
            f"{self.path} is mounted",
        )


def read_kernel_stack(pid: int, frame_count: int = 5) -> str:
    with contextlib.suppress(OSError):
        lines = Path(f"/proc/{pid}/stack").read_text().splitlines()[:frame_count]
        return " < ".join(line.split()[1].split("+")[0] for line in lines)
    return "unknown"


class Worker:
    """Repeats `function` in a child process for `duration` seconds."""

    instances: list[
        "Worker"
    ] = []  # Garbage collection would free the shared values that a child still uses.

    def __init__(self, duration: float, function: Callable[..., Any], *arguments: Any) -> None:
        self.instances.append(self)
        self.call_start_time = multiprocessing.RawValue("d", 0)
        self.call_count = multiprocessing.RawValue("q", 0)
        self.has_failed = multiprocessing.RawValue("b", False)
        self.pid = os.fork()
        if self.pid:
            return
        try:
            deadline = time.monotonic() + duration
            while time.monotonic() < deadline:
                self.call_start_time.value = time.monotonic()
                function(*arguments)
                self.call_count.value += 1
        except BaseException:
            traceback.print_exc()
            self.has_failed.value = True
        finally:
            self.call_start_time.value = -1
            os._exit(0)

    def is_running(self) -> bool:
        return bool(self.call_start_time.value >= 0)

    def get_call_age(self) -> float:
        start_time = self.call_start_time.value
        return time.monotonic() - float(start_time) if start_time > 0 else 0


def find_blocked_worker(workers: Sequence[Worker], timeout: float) -> Worker | None:
    """Returns the first worker with a call older than `timeout` seconds, or None once all have
    ended."""
    while any(worker.is_running() for worker in workers):
        for worker in workers:
            if worker.get_call_age() > timeout:
                return worker
        time.sleep(0.05)
    return None
