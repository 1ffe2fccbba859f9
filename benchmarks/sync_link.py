"""Times `quorumfs sync` and `rsync` over a slow link, from one build to the next.

Run it as `scripts/benchmark sync_link OLD_DIRECTORY NEW_DIRECTORY`, as root. It prints one JSON
line for each direction and program. rsync uses its daemon, without encryption, and does not flush.
"""

import argparse
import contextlib
import json
import os
import shutil
import socket
import time
from collections.abc import Iterator
from pathlib import Path

from fleet.local import start_process
from harness.bench import create_argument_parser, open_temporary_cluster
from harness.cluster import Cluster
from harness.command import BINARY, Argument, run_command
from harness.network import enter_namespace, get_namespace_path, open_current_namespace
from harness.polling import wait_until

MASTER_PORTS = {f"master-{number}": 7400 + number for number in range(1, 6)}
RSYNC_PORT = 7399


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("old", type=Path, help="the build that the receiver has")
    parser.add_argument("new", type=Path, help="the next build")
    parser.add_argument("--rate", default="100mbit", help="for both directions together")
    parser.add_argument("--round-trip-ms", type=int, default=40)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--emulator", type=Path, default=BINARY.with_name("link_emulator"))
    return parser.parse_args()


def start_masters(cluster: Cluster) -> None:
    lines = ['data_directory = "data"', 'runtime_directory = "runtime/counter"']
    for name, port in MASTER_PORTS.items():
        lines += ["[[nodes]]", f'name = "{name}"', 'role = "master"', f'rack = "{name}"']
        lines.append(f'address = "127.0.0.1:{port}"')
    cluster.initialize_from_config("\n".join(lines))
    for name in MASTER_PORTS:
        cluster.start_node(name)
    cluster.wait_until_serving()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def start_rsync_daemon(directory: Path) -> Iterator[None]:
    config_path = directory.with_name("rsyncd.conf")
    config_path.write_text(f"[build]\npath = {directory}\nread only = no\nuid = 0\ngid = 0\n")
    command = ["rsync", "--daemon", "--no-detach", "--address=127.0.0.1", f"--port={RSYNC_PORT}"]
    with start_process([*command, f"--config={config_path}"]):
        wait_until(lambda: is_listening(RSYNC_PORT), "rsync listens")
        yield


@contextlib.contextmanager
def open_link(arguments: argparse.Namespace) -> Iterator[int]:
    """Yields the client's network namespace. The current one has the servers."""
    with enter_namespace(None):
        namespace = open_current_namespace()
        run_command("ip", "link", "set", "lo", "up", "mtu", "1500")
        shaping = ["tbf", "rate", arguments.rate, "burst", "128kb", "latency", "100ms"]
        run_command("tc", "qdisc", "add", "dev", "lo", "root", *shaping)
    command = [str(arguments.emulator), str(arguments.round_trip_ms * 500)]
    command.append(get_namespace_path(open_current_namespace()))
    command += [f"{port}:0" for port in [*MASTER_PORTS.values(), RSYNC_PORT]]
    with start_process([*command, get_namespace_path(namespace)]):
        with enter_namespace(namespace):
            wait_until(lambda: is_listening(RSYNC_PORT), "the emulator listens")
        yield namespace


def count_link_bytes() -> int:
    output = run_command("tc", "-s", "-j", "qdisc", "show", "dev", "lo").stdout
    return int(json.loads(output)[0]["bytes"])


def measure_command(namespace: int, job: str, *command: Argument) -> None:
    os.sync()
    with enter_namespace(namespace):
        initial_bytes = count_link_bytes()
        start_time = time.monotonic()
        run_command(*command, timeout=3600)
        seconds = round(time.monotonic() - start_time, 2)
        link_bytes = count_link_bytes() - initial_bytes
    print(json.dumps({"job": job, "seconds": seconds, "link_bytes": link_bytes}), flush=True)


def replace_tree(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    run_command("cp", "--archive", source, destination, timeout=3600)


def measure_jobs(cluster: Cluster, namespace: int, old: Path, new: Path) -> None:
    served, copy = map(cluster.directory.with_name, ("served", "copy"))
    sync: list[Argument] = [BINARY, "sync", "--delete", f"--config={cluster.config_path}"]
    rsync = ["rsync", "--archive", "--delete"]
    module = f"rsync://127.0.0.1:{RSYNC_PORT}/build/"
    cluster.run_client_command("rm", "--recursive", "--force", "/build")
    run_command(*sync, old, "quorumfs:/build", timeout=3600)
    replace_tree(old, served)
    measure_command(namespace, "publish-quorumfs", *sync, new, "quorumfs:/build")
    measure_command(namespace, "publish-rsync", *rsync, f"{new}/", module)
    fetches: dict[str, list[Argument]] = {
        "fetch-quorumfs": [*sync, "quorumfs:/build"],
        "fetch-rsync": [*rsync, module],
    }
    for job, command in fetches.items():
        replace_tree(old, copy)
        measure_command(namespace, job, *command, copy)
        run_command("diff", "--recursive", "--no-dereference", new, copy, timeout=3600)


def main() -> None:
    arguments = parse_arguments()
    with enter_namespace(None), open_temporary_cluster(arguments.scratch_directory) as cluster:
        run_command("ip", "link", "set", "lo", "up")
        os.environ["XDG_CACHE_HOME"] = str(cluster.directory.with_name("cache"))
        start_masters(cluster)
        with start_rsync_daemon(cluster.directory.with_name("served")), open_link(
            arguments
        ) as link:
            for _ in range(arguments.repeats):
                measure_jobs(cluster, link, arguments.old, arguments.new)


if __name__ == "__main__":
    main()
