"""Shared functions for tests of `quorumfs cp`, `sync` and `rm`."""

import contextlib
import json
import os
import shutil
import signal
import stat
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness import BINARY, Cluster, run_command
from harness.command import Argument, CommandResult
from harness.process import read_process_counter
from mount_support import sum_metrics
from snapshot_support import read_xattrs

MIB = 1 << 20
USER_COMMAND = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]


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


def run_sync(cluster: Cluster, *arguments: Argument) -> dict[str, int]:
    return dict(json.loads(cluster.run_client_command("sync", "--json", *arguments).stdout))


def run_as_user(
    cluster: Cluster, home: Path, *arguments: Argument, check: bool = True
) -> CommandResult:
    """Runs a client command as uid 1000 in `home`, which the first call creates."""
    if not home.exists():
        shutil.copytree(cluster.directory / "clients/read-write", home)
        shutil.copy(BINARY, home)
        run_command("chown", "-R", "1000:1000", home)
    command = [*USER_COMMAND, home / BINARY.name, *arguments, "--config=client.toml"]
    return run_command(*map(str, command), cwd=home, check=check)


@contextlib.contextmanager
def count_requests(cluster: Cluster) -> Iterator[dict[str, int]]:
    """At the end, the result holds how many mutations and queries the nodes have received."""

    counts = {kind: sum_metrics(cluster, f"{kind}_total") for kind in ["mutations", "queries"]}
    yield counts
    for kind in counts:
        counts[kind] = sum_metrics(cluster, f"{kind}_total") - counts[kind]


@contextlib.contextmanager
def pause_command(
    cluster: Cluster, io_counter: str, *arguments: Argument, min_count: int = 4 * MIB
) -> Iterator["subprocess.Popen[bytes]"]:
    """Runs a command in short steps, and pauses it once `io_counter` has passed `min_count`."""
    command = [str(part) for part in [BINARY, *arguments, "--config", cluster.config_path]]
    with subprocess.Popen(command) as process:
        try:
            os.kill(process.pid, signal.SIGSTOP)
            while read_process_counter(process.pid, "io", io_counter) < min_count:
                assert process.poll() is None
                os.kill(process.pid, signal.SIGCONT)
                time.sleep(0.002)
                os.kill(process.pid, signal.SIGSTOP)
            yield process
            process.send_signal(signal.SIGCONT)
            process.wait(timeout=60)
        finally:
            process.kill()
