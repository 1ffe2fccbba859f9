"""Shared functions for tests of `quorumfs cp`."""

import contextlib
import os
import signal
import stat
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness import BINARY, Cluster
from harness.command import Argument
from harness.process import read_process_counter
from snapshot_support import read_xattrs

MIB = 1 << 20


def describe_tree(root: Path) -> dict[Path, tuple[object, ...]]:
    def describe_file(path: Path) -> tuple[object, ...]:
        status = path.lstat()
        contents = path.read_bytes() if stat.S_ISREG(status.st_mode) else None
        target = path.readlink() if path.is_symlink() else None
        xattrs = read_xattrs(path)
        return status.st_mode, status.st_mtime_ns, status.st_nlink, contents, target, xattrs

    return {path.relative_to(root): describe_file(path) for path in [root, *root.rglob("*")]}


def expect_failure(cluster: Cluster, expected_message: str, *arguments: Argument) -> None:
    result = cluster.run_client_command(*arguments, check=False, timeout=60)
    assert (result.returncode, expected_message in result.stderr) == (1, True), result


@contextlib.contextmanager
def pause_command(
    cluster: Cluster, io_counter: str, *arguments: Argument
) -> Iterator["subprocess.Popen[bytes]"]:
    """Runs a command in short steps, and pauses it once `io_counter` has passed 4 MiB."""
    command = [str(part) for part in [BINARY, *arguments, "--config", cluster.config_path]]
    with subprocess.Popen(command) as process:
        try:
            os.kill(process.pid, signal.SIGSTOP)
            while read_process_counter(process.pid, "io", io_counter) < 4 * MIB:
                assert process.poll() is None
                os.kill(process.pid, signal.SIGCONT)
                time.sleep(0.002)
                os.kill(process.pid, signal.SIGSTOP)
            yield process
            process.send_signal(signal.SIGCONT)
            process.wait(timeout=60)
        finally:
            process.kill()
