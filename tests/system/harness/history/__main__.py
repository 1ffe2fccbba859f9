"""Run `prepare` once, `record` on each client during the faults, then `audit`, then `check`."""

import argparse
import concurrent.futures
import contextlib
import math
import secrets
import signal
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from harness.history.checkers import check_history, summarize_history
from harness.history.drivers import Driver, LibraryDriver, MountDriver
from harness.history.operation import load_history
from harness.history.workload import Worker, prepare_tree

SNAPSHOT_INTERVAL = 1.0
RECORDER_NAME = secrets.token_hex(5)


@contextlib.contextmanager
def open_worker(options: argparse.Namespace, index: int) -> Iterator[Worker]:
    name = f"{RECORDER_NAME}-{index}"
    driver: Driver
    if options.mount:
        driver, client = MountDriver(options.mount), RECORDER_NAME
    else:
        driver, client = LibraryDriver(options.config, options.node), name
    with contextlib.closing(driver), options.output.open("ab", buffering=0) as output:
        yield Worker(driver, output, client, name, options.lagging)


def run_record(options: argparse.Namespace) -> None:
    stopped = threading.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: stopped.set())

    def run_operations(index: int) -> None:
        with open_worker(options, index) as worker:
            while not stopped.wait(options.interval):
                worker.run_random_operation(options.read_only)

    def create_snapshots() -> None:
        with open_worker(options, options.workers) as worker:
            worker.create_snapshot(options.snapshot_config)
            while not stopped.wait(SNAPSHOT_INTERVAL):
                worker.create_snapshot(options.snapshot_config)

    with concurrent.futures.ThreadPoolExecutor(options.workers + 1) as executor:
        futures = [executor.submit(run_operations, index) for index in range(options.workers)]
        if options.snapshot_config:
            futures.append(executor.submit(create_snapshots))
        # If another thread receives the signal, its handler runs only when this one wakes up.
        deadline = time.monotonic() + (options.duration or math.inf)
        while time.monotonic() < deadline and not any(future.done() for future in futures):
            time.sleep(0.05)
        stopped.set()
    for future in futures:
        future.result()


def run_audit(options: argparse.Namespace) -> None:
    with open_worker(options, 0) as worker:
        worker.audit_tree()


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
    client.add_argument("--output", type=Path, required=True, help="the history file to append to")

    parser = argparse.ArgumentParser(prog="python3 -m harness.history", description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")
    prepare = commands.add_parser("prepare", help="create /history in the cluster")
    prepare.add_argument("--mount", type=Path, required=True)
    prepare.set_defaults(run=lambda options: prepare_tree(options.mount))

    record = commands.add_parser("record", parents=[client], help="run random operations")
    record.add_argument("--lagging", action="store_true", help="the node is a slave or cache")
    record.add_argument("--read-only", action="store_true")
    record.add_argument("--workers", type=int, default=2)
    record.add_argument("--interval", type=float, default=0.005, help="seconds between calls")
    record.add_argument("--duration", type=float, help="seconds; the default is until SIGTERM")
    record.add_argument("--snapshot-config", type=Path, help="create snapshots as this admin")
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
    arguments.run(arguments)
