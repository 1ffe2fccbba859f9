"""Lets tests in an emulated guest use clusters on its host, where they are ten times faster.

scripts/run-in-kernel runs this module on the host, in a network that only the guest shares.
"""

import os
import shutil
import socketserver
import subprocess
import tempfile
import xmlrpc.client
import xmlrpc.server
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.command import Argument, CommandResult

HOST_ADDRESS = ("10.0.0.1", 8000)
# Both machines see this directory at the same path. It is set only in a guest.
SHARED_DIRECTORY = os.environ.get("QUORUMFS_HOST_DIRECTORY")


class HostCluster(Cluster):
    """Its mounts and clients run in the guest, and `directory` is a link to the shared one."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.host_directory = tempfile.mkdtemp(dir=SHARED_DIRECTORY)
        directory.symlink_to(self.host_directory)

    def run_cluster_command(self, *arguments: Argument, check: bool = True) -> CommandResult:
        command = [str(argument) for argument in arguments]
        output = self._call_host("run_cluster_command", check, *command)
        return subprocess.CompletedProcess(command, *output)

    def kill_nodes(self, *names: str) -> None:
        self._call_host("kill_nodes", *names)

    def pause_node(self, name: str) -> None:
        self._call_host("pause_node", name)

    def resume_node(self, name: str) -> None:
        self._call_host("resume_node", name)

    def close(self) -> None:
        try:
            super().close()
        finally:
            self._call_host("remove_cluster")

    def _call_host(self, method: str, *arguments: str | bool) -> Any:
        with xmlrpc.client.ServerProxy("http://%s:%d" % HOST_ADDRESS) as host:
            return getattr(host, method)(self.host_directory, *arguments)


class HostService:
    def run_cluster_command(self, directory: str, check: bool, *arguments: str) -> list[int | str]:
        result = Cluster(Path(directory)).run_cluster_command(*arguments, check=check)
        return [result.returncode, result.stdout, result.stderr]

    def kill_nodes(self, directory: str, *names: str) -> None:
        Cluster(Path(directory)).kill_nodes(*names)

    def pause_node(self, directory: str, name: str) -> None:
        Cluster(Path(directory)).pause_node(name)

    def resume_node(self, directory: str, name: str) -> None:
        Cluster(Path(directory)).resume_node(name)

    def remove_cluster(self, directory: str) -> None:
        shutil.rmtree(directory)


class HostServer(socketserver.ThreadingMixIn, xmlrpc.server.SimpleXMLRPCServer):
    pass


if __name__ == "__main__":
    with HostServer(HOST_ADDRESS, logRequests=False, allow_none=True) as server:
        server.register_instance(HostService())
        server.serve_forever()
