"""A private smbd on a loopback port."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from harness.command import REPOSITORY_ROOT
from harness.polling import wait_until

GLOBAL_SECTION = """
[global]
interfaces = 127.0.0.1
bind interfaces only = yes
smb ports = {port}
disable netbios = yes
multicast dns register = no
load printers = no
disable spoolss = yes
map to guest = bad user
guest ok = yes
log file = {directory}/log
cache directory = {directory}
lock directory = {directory}
ncalrpc dir = {directory}/ncalrpc
pid directory = {directory}
private dir = {directory}
state directory = {directory}
"""


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def format_example_share(path: Path) -> str:
    return (REPOSITORY_ROOT / "examples/smb.conf").read_text().replace("/mnt/studio", str(path))


@contextlib.contextmanager
def run_smbd(share_section: str, directory: Path, port: int) -> Iterator[None]:
    """Creates `directory` for its state and its smb.conf."""
    directory.mkdir()
    (directory / "smb.conf").write_text(
        GLOBAL_SECTION.format(port=port, directory=directory) + share_section
    )
    command = ["/usr/sbin/smbd", "--foreground", "--no-process-group", "--debug-stdout"]
    command += [f"--configfile={directory}/smb.conf", f"--log-basename={directory}"]
    with subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=sys.__stderr__, start_new_session=True
    ) as server:
        try:
            wait_until(lambda: is_listening(port), "smbd listens")
            yield
        finally:
            os.killpg(server.pid, signal.SIGKILL)
