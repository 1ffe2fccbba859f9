"""Run `prepare` once, `record` on each client during the faults, then `audit`, then `check`."""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import math
import os
import secrets
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO

from harness.history.checkers import check_history, summarize_history
from harness.history.drivers import Driver, LibraryDriver, MountDriver
from harness.history.mapped_bytes import MAX_WRITER_COUNT, READ_CALLS, WRITE_CALLS, MappedFileUser
from harness.history.open_files import OpenFileReader, SequenceWriter
from harness.history.operation import Operation, load_history
from harness.history.quiet_trees import TreeClient, TreeWriter
from harness.history.workload import Worker, prepare_tree

SNAPSHOT_INTERVAL = 1.0
RECORDER_NAME = secrets.token_hex(5)

Task = Callable[[], None]


def get_mount_name(path: Path) -> str:
    """All recorders of one mount share its view."""
    return f"{socket.gethostname()}:{path.absolute()}"


def make_template(options: argparse.Namespace) -> Operation:
    client = get_mount_name(options.mount)
    return Operation(client, RECORDER_NAME, "", "", is_lagging=options.lagging)


@contextlib.contextmanager
def open_worker(options: argparse.Namespace, index: int) -> Iterator[Worker]:
    name = f"{RECORDER_NAME}-{index}"
    driver: Driver
    if options.mount:
        driver, client = MountDriver(options.mount), get_mount_name(options.mount)
    else:
        driver, client = LibraryDriver(options.config, options.node), name
    with contextlib.closing(driver), options.output.open("ab", buffering=0) as output:
        yield Worker(driver, output, client, name, options.lagging)


def list_tree_tasks(options: argparse.Namespace, stopped: threading.Event) -> list[Task]:
    def run_operations(index: int) -> None:
        with open_worker(options, index) as worker:
            while not stopped.wait(options.interval):
                if options.contended:
                    worker.run_contended_operation()
                else:
                    worker.run_random_operation(options.read_only)

    def create_snapshots() -> None:
        with open_worker(options, options.workers) as worker:
            worker.create_snapshot(options.snapshot_config)
            while not stopped.wait(SNAPSHOT_INTERVAL):
                worker.create_snapshot(options.snapshot_config)

    tasks: list[Task] = [partial(run_operations, index) for index in range(options.workers)]
    return [*tasks, create_snapshots] if options.snapshot_config else tasks


def list_open_file_tasks(
    options: argparse.Namespace, stopped: threading.Event, output: BinaryIO
) -> list[Task]:
    arguments = options.mount, output, make_template(options)
    reader = OpenFileReader(*arguments, options.read_only)
    tasks: list[Task] = [
        partial(reader.refresh_descriptors, stopped),
        partial(reader.run_reads, stopped, options.interval),
    ]
    if not options.read_only:
        tasks.append(partial(SequenceWriter(*arguments).run_changes, stopped, options.interval))
    return tasks


def list_mapping_tasks(
    options: argparse.Namespace, stopped: threading.Event, output: BinaryIO
) -> list[Task]:
    run_calls = MappedFileUser(options.mount, output, make_template(options)).run_calls
    tasks: list[Task] = [partial(run_calls, call, None, stopped) for call in READ_CALLS]
    if not options.read_only:
        tasks += [partial(run_calls, call, options.writer_index, stopped) for call in WRITE_CALLS]
    return tasks


def list_quiet_tree_tasks(
    options: argparse.Namespace, stopped: threading.Event, output: BinaryIO
) -> list[Task]:
    clients = [TreeClient(options.mount, output, make_template(options))]
    run_probes = partial(clients[0].run_probes, stopped, options.interval)
    is_root = os.geteuid() == 0
    tasks: list[Task] = [
        partial(run_probes, is_user=is_root and index % 2 == 1) for index in range(options.workers)
    ]
    if options.second_mount:
        name = get_mount_name(options.second_mount)
        template = dataclasses.replace(clients[0].template, client=name, is_lagging=False)
        clients.append(TreeClient(options.second_mount, output, template))
    if not options.read_only:
        os.umask(0o022)
        tasks.append(partial(TreeWriter(clients, options.command_config).run_edits, stopped))
    return tasks


def run_record(options: argparse.Namespace) -> None:
    stopped = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: stopped.set())
    with (
        options.output.open("ab", buffering=0) as output,
        concurrent.futures.ThreadPoolExecutor(options.workers + 4) as executor,
    ):
        if options.workload == "tree":
            tasks = list_tree_tasks(options, stopped)
        elif options.workload == "open-files":
            tasks = list_open_file_tasks(options, stopped, output)
        elif options.workload == "quiet-trees":
            tasks = list_quiet_tree_tasks(options, stopped, output)
        else:
            tasks = list_mapping_tasks(options, stopped, output)
        futures = [executor.submit(task) for task in tasks]
        # If another thread receives the signal, its handler runs only when this one wakes up.
        deadline = time.monotonic() + (options.duration or math.inf)
        while time.monotonic() < deadline and not any(future.done() for future in futures):
            time.sleep(0.05)
        stopped.set()
    for future in futures:
        future.result()


def run_audit(options: argparse.Namespace) -> None:
    if options.workload == "tree":
        with open_worker(options, 0) as worker:
            worker.audit_tree()
        return
    with options.output.open("ab", buffering=0) as output:
        arguments = options.mount, output, make_template(options)
        if options.workload == "open-files":
            OpenFileReader(*arguments, is_read_only=True).audit_sequences()
        elif options.workload == "quiet-trees":
            TreeClient(*arguments).audit_trees()
        else:
            MappedFileUser(*arguments).audit_file()


def run_check(options: argparse.Namespace) -> None:
    history = load_history(options.files)
    violations = check_history(history, options.clock_uncertainty)
    print(*violations, summarize_history(history), f"violation_count={len(violations)}", sep="\n")
    sys.exit(1 if violations or not history else 0)


def build_parser() -> argparse.ArgumentParser:
    client = argparse.ArgumentParser(add_help=False)
    access = client.add_mutually_exclusive_group(required=True)
    access.add_argument("--mount", type=Path, help="use this mount point")
    access.add_argument("--config", type=Path, help="use the library with this client.toml")
    client.add_argument("--node", default="", help="the library's preferred node")
    client.add_argument(
        "--workload",
        choices=("tree", "open-files", "mappings", "quiet-trees"),
        default="tree",
        help="all but the first need --mount",
    )
    client.add_argument("--output", type=Path, required=True, help="the history file to append to")

    parser = argparse.ArgumentParser(prog="python3 -m harness.history", description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")
    prepare = commands.add_parser("prepare", help="create /history in the cluster")
    prepare.add_argument("--mount", type=Path, required=True)
    prepare.set_defaults(run=lambda options: prepare_tree(options.mount))

    record = commands.add_parser("record", parents=[client], help="run random operations")
    record.add_argument("--lagging", action="store_true", help="the node is a slave or cache")
    record.add_argument("--read-only", action="store_true")
    record.add_argument("--contended", action="store_true", help="change only three directories")
    record.add_argument("--workers", type=int, default=2)
    record.add_argument(
        "--writer-index",
        type=int,
        choices=range(MAX_WRITER_COUNT),
        default=0,
        help="unique among the recorders that write mappings",
    )
    record.add_argument("--interval", type=float, default=0.005, help="seconds between calls")
    record.add_argument("--duration", type=float, help="seconds; the default is until SIGTERM")
    record.add_argument("--snapshot-config", type=Path, help="create snapshots as this admin")
    record.add_argument(
        "--second-mount", type=Path, help="also edit quiet trees on this strict one"
    )
    record.add_argument("--command-config", type=Path, help="also edit them with `sync` and `rm`")
    record.set_defaults(run=run_record)

    audit = commands.add_parser("audit", parents=[client], help="read everything, strictly")
    audit.set_defaults(run=run_audit, lagging=False)

    check = commands.add_parser("check", help="check the files of all recorders and audits")
    check.add_argument("files", type=Path, nargs="+")
    check.add_argument(
        "--clock-uncertainty", type=float, default=0, help="seconds by which two clocks may differ"
    )
    check.set_defaults(run=run_check)
    return parser


if __name__ == "__main__":
    arguments = build_parser().parse_args()
    if getattr(arguments, "workload", "tree") != "tree" and not arguments.mount:
        sys.exit(f"workload={arguments.workload} needs --mount")
    arguments.run(arguments)
