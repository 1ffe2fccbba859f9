"""Samba, and the mounts of an ordinary user."""

import os
import socket
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness import REPOSITORY_ROOT
from regressions.support.cluster import (
    Cluster,
    CommandResult,
    create_directory,
    get_user_prefix,
    run_command,
    wait_until,
)
from regressions.support.runner import Context, list_mounts

NEEDS_GUEST = pytest.mark.skipif(
    "QUORUMFS_HOST_DIRECTORY" not in os.environ, reason="runs in `scripts/test kernels`"
)
MASTER_NAMES = ["master-1", "master-2", "master-3"]
USER_ID = 65534  # fusermount3 needs an entry in /etc/passwd.
USER_PREFIX = get_user_prefix(USER_ID, USER_ID)


def start_cluster(
    context: Context, master_count: int = 3, timeout: int | None = None, slaves: int = 0
) -> Cluster:
    cluster = Cluster(context).start_nodes("--masters", master_count, slaves=slaves)
    if timeout is not None:
        lines = [
            line
            for line in cluster.config_path.read_text().splitlines()
            if not line.startswith("timeout")
        ]
        cluster.config_path.write_text("\n".join([f'timeout = "{timeout}s"', *lines, ""]))
    return cluster


def mount_cluster(cluster: Cluster, *options: Any, config_path: Path | None = None) -> Path:
    mount_point = cluster.create_mount_point()
    cluster.run_client("mount", *options, mount_point, config_path=config_path)
    return mount_point


def get_user_mount_command(cluster: Cluster, mount_point: Path) -> list[Any]:
    """Issues a credential for USER_ID. Needs a /dev/fuse that all users may open, as in the
    guest."""
    config_path = cluster.issue_credential(mount_point.name)
    directory = Path(f"{mount_point}-credential")
    run_command("cp", "-rL", config_path.parent, directory)
    run_command("chown", "-R", f"{USER_ID}:{USER_ID}", directory, mount_point)
    options = ["--weak-coherence", "--config", directory / "client.toml"]
    return [cluster.binary, "mount", *options, mount_point]


def is_mounted(path: Path) -> bool:
    return any(fields[1] == str(path) for fields in list_mounts())


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Samba:
    """Serves `path` as the share of examples/smb.conf, in the case's network namespace."""

    def __init__(
        self, context: Context, path: Path, port: int = 445, extra_lines: str = ""
    ) -> None:
        self.directory, self.port = create_directory(context.directory / f"samba-{port}"), port
        settings = [
            "[global]",
            "interfaces = 127.0.0.1",
            "bind interfaces only = yes",
            f"smb ports = {port}",
            "disable netbios = yes",
            "multicast dns register = no",
            "load printers = no",
            "disable spoolss = yes",
            "map to guest = bad user",
            "guest ok = yes",
            f"log file = {self.directory}/log",
            f"ncalrpc dir = {self.directory}/ncalrpc",
        ]
        settings += [
            f"{name} = {self.directory}"
            for name in (
                "cache directory",
                "lock directory",
                "pid directory",
                "private dir",
                "state directory",
            )
        ]
        share = (
            (REPOSITORY_ROOT / "examples/smb.conf").read_text().replace("/mnt/studio", str(path))
        )
        self.config_path = self.directory / "smb.conf"
        self.config_path.write_text("\n".join([*settings, share, extra_lines, ""]))
        subprocess.Popen(
            [
                "/usr/sbin/smbd",
                "--foreground",
                "--no-process-group",
                f"--configfile={self.config_path}",
                f"--log-basename={self.directory}",
            ],
            stdin=subprocess.DEVNULL,
            start_new_session=True,
        )
        wait_until(lambda: is_listening(port), f"smbd listens on port={port}", 90)

    def add_user(self, name: str) -> None:
        subprocess.run(
            ["smbpasswd", "-c", self.config_path, "-s", "-a", name],
            input=b"test\ntest\n",
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def get_client_command(self, user: str = "guest%", share: str = "studio") -> list[str]:
        return [
            "smbclient",
            f"//127.0.0.1/{share}",
            "-s",
            str(self.config_path),
            "-U",
            user,
            "-p",
            str(self.port),
            "-t",
            "60",
        ]

    def run_client(
        self, commands: str, user: str = "guest%", share: str = "studio"
    ) -> CommandResult:
        return run_command(
            *self.get_client_command(user, share), "-c", commands, cwd=self.directory, check=False
        )
