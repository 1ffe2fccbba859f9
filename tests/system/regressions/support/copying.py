"""Support code for the scripts about `cp`, `sync` and `rm`."""

import contextlib
import os
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any, Callable, Iterator

from regressions.support.cluster import (
    Cluster,
    CommandResult,
    get_user_prefix,
    run_command,
    wait_until,
)
from regressions.support.runner import Context

CACHE_GID = 47001


def start_cluster(context: Context, **options: Any) -> Cluster:
    os.environ["XDG_CACHE_HOME"] = str(context.directory / "user-cache")
    return Cluster(context).start_nodes(**options)


def write_files(root: Path, contents_by_path: dict[str, str]) -> Path:
    root.mkdir(parents=True, exist_ok=True)
    for path, contents in contents_by_path.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(contents)
    return root


def read_files(root: Path) -> dict[str, str]:
    """Returns the contents of the regular files below `root` by relative path."""
    paths = (Path(directory, name) for directory, _, names in os.walk(root) for name in names)
    return {
        str(path.relative_to(root)): path.read_text()
        for path in sorted(paths)
        if not path.is_symlink()
    }


def write_bulk_files(directory: Path, file_count: int = 30_000) -> None:
    """Creates enough files for a copy of `directory` to take about a second."""
    directory.mkdir(parents=True)
    for index in range(file_count):
        (directory / f"{index:05}").write_bytes(b"bulk")


def create_user_runner(
    context: Context, cluster: Cluster, uid: int
) -> Callable[..., CommandResult]:
    """Returns a function that runs a client command as `uid`, with a read-write credential."""
    home = context.directory / f"home-{uid}"
    shutil.copytree(cluster.issue_credential(f"user-{uid}").parent, home)
    shutil.copy(cluster.binary, home / "quorumfs")
    run_command("chown", "-R", f"{uid}:{uid}", home)
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": str(home),
        "QUORUMFS_CONFIG": str(home / "client.toml"),
    }
    return lambda *arguments: run_command(
        *get_user_prefix(uid, uid),
        home / "quorumfs",
        *arguments,
        env=environment,
        cwd=home,
        check=False,
    )


@contextlib.contextmanager
def pause_when(process: subprocess.Popen[bytes], condition: Callable[[], object]) -> Iterator[None]:
    """Stops `process` as soon as `condition` is true, so that the block runs at a known phase
    of it."""
    while not condition():
        if process.poll() is not None:
            raise RuntimeError(
                f"the command ended before the condition was true: status={process.returncode}"
            )
    process.send_signal(signal.SIGSTOP)
    stat_path = Path(f"/proc/{process.pid}/stat")
    wait_until(
        lambda: stat_path.read_text().rsplit(")", 1)[1].split()[0] == "T", "the command stops", 5
    )
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def restart_cache_with_gid(cluster: Cluster) -> None:
    """Runs cache-1 with CACHE_GID, by which partition_cache selects its packets."""
    cluster.run_control("stop", "cache-1")
    run_command(
        *get_user_prefix(0, CACHE_GID),
        cluster.binary,
        "cluster",
        "start",
        "--dir",
        cluster.directory,
        "cache-1",
    )
    cluster.wait_until_replicated()


@contextlib.contextmanager
def partition_cache(cluster: Cluster) -> Iterator[None]:
    """Drops the packets from cache-1 to the other nodes, in the case's network namespace.
    Clients reach all nodes."""
    nodes = tomllib.loads(cluster.config_path.read_text())["nodes"]
    ports = ", ".join(
        node["address"].rsplit(":", 1)[1] for node in nodes if node["name"] != "cache-1"
    )
    run_command(
        "nft",
        "add table inet partition; "
        "add chain inet partition output { type filter hook output priority 0; }; "
        f"add rule inet partition output meta skgid {CACHE_GID} tcp dport {{ {ports} }} drop",
    )
    try:
        yield
    finally:
        run_command("nft", "delete table inet partition")
