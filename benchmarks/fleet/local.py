"""Runs all machines on this one, each in a network namespace, joined by link_emulator."""

import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from fleet.layout import COORDINATOR_PORT, Layout, assign_roles, create_layout
from harness.command import run_command
from harness.disk import LoopDisk
from harness.isolation import enter_private_mount_namespace
from harness.network import enter_namespace, open_current_namespace

LOOPBACK_ADDRESS = "127.0.0.1"


@contextlib.contextmanager
def open_local_layout(
    scratch_directory: Path, read_node_count: int, client_count: int, settings: dict[str, str]
) -> Iterator[Layout]:
    """Yields a layout in a temporary directory. /dev/shm is private from here on."""
    enter_private_mount_namespace()
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    hosts = assign_roles(*([LOOPBACK_ADDRESS] * n for n in (5, read_node_count, client_count)))
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        yield create_layout(Path(directory) / "deployment", hosts, settings)


@contextlib.contextmanager
def start_process(
    command: list[str], stdout: int | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=stdout) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def emulate_links(
    layout: Layout, emulator_path: Path, round_trip_ms: float, master_message_rate: int
) -> Iterator[dict[str, int]]:
    """Yields a descriptor of each machine's namespace."""
    with contextlib.ExitStack() as cleanup:
        namespaces = {}
        command = [str(emulator_path), str(round(round_trip_ms * 1000 / 2))]
        for host in layout.hosts:
            with enter_namespace(None):
                namespaces[host.name] = descriptor = open_current_namespace()
                cleanup.callback(os.close, descriptor)
                run_command("ip", "link", "set", "lo", "up")
            command.append(f"/proc/{os.getpid()}/fd/{descriptor}")
            if host.node_port:
                message_rate = master_message_rate if host.role == "master" else 0
                command += [f"{host.node_port}:{message_rate}", f"{host.probe_port}:0"]
            if host == layout.get_coordinator():
                command.append(f"{COORDINATOR_PORT}:0")
        cleanup.enter_context(start_process(command))
        yield namespaces


def run_machines(
    layout: Layout, namespaces: dict[str, int], run_arguments: list[str], uses_loop_disks: bool
) -> list[int]:
    """Runs `fleet run` with `run_arguments` for every machine. Returns their exit statuses."""
    state_directory = layout.directory.with_name("state")
    command = [sys.executable, "-m", "fleet", "run", f"--deployment={layout.directory}"]
    command += [f"--state-directory={state_directory}", *run_arguments]
    with contextlib.ExitStack() as cleanup:
        for host in layout.list_hosts("master") if uses_loop_disks else []:
            (state_directory / host.name).mkdir(parents=True)
            cleanup.callback(LoopDisk(state_directory / host.name).close)
        processes = []
        for host in layout.hosts:
            stdout = sys.stderr.fileno() if host == layout.get_coordinator() else subprocess.DEVNULL
            with enter_namespace(namespaces[host.name]):
                process = start_process([*command, f"--machine={host.name}"], stdout)
                processes.append(cleanup.enter_context(process))
        statuses = [each.wait() for each in processes]
    return statuses
