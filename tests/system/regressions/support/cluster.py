"""Drives a `quorumfs cluster` inside a case. The case's supervisor ends its processes and
mounts.
"""

import contextlib
import dataclasses
import errno
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import Future
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence, TypeVar

from harness import polling
from regressions.support.runner import BINARY, Context, list_descendants, send_signal

MASTERS = [f"master-{index}" for index in range(1, 6)]
MIB = 1 << 20
TIMEOUT_STATUS = 124

ClusterType = TypeVar("ClusterType", bound="Cluster")


@dataclasses.dataclass
class CommandResult:
    status: int
    stdout: str
    stderr: str

    def __str__(self) -> str:
        return f"status={self.status}" + (f" {self.stderr.strip()[-120:]!r}" if self.status else "")


def run_command(
    *arguments: Any, timeout: float = 60, check: bool = True, **options: Any
) -> CommandResult:
    """Returns TIMEOUT_STATUS after `timeout` seconds. With `check`, raises if the status is
    not 0."""
    # Files, not pipes: a daemon that inherits a pipe would block the read.
    with tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
        process = subprocess.Popen(
            list(map(str, arguments)),
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=stderr,
            **options,
        )
        try:
            status = process.wait(timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            status = TIMEOUT_STATUS
        stdout.seek(0)
        stderr.seek(0)
        result = CommandResult(
            status, *(file.read().decode(errors="replace") for file in (stdout, stderr))
        )
    if check and status:
        raise RuntimeError(f"{' '.join(map(str, arguments))[-200:]}: {result}")
    return result


def poll_until(condition: Callable[[], object], timeout: float) -> bool:
    return bool(polling.poll_until(condition, timeout))


def wait_until(condition: Callable[[], object], description: str, timeout: float = 30) -> None:
    """Its default timeout is short enough to expire before that of a case."""
    polling.wait_until(condition, description, timeout)


def try_call(function: Callable[..., Any], *arguments: Any) -> Any:
    """Returns the result of `function`, or the name of its errno as a str."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def start_call(function: Callable[..., Any], *arguments: Any) -> Future[Any]:
    """Runs try_call in a thread, for calls that may block."""
    future: Future[Any] = Future()

    def complete_future() -> None:
        try:
            future.set_result(try_call(function, *arguments))
        except Exception as exception:
            future.set_exception(exception)

    threading.Thread(target=complete_future, daemon=True).start()
    return future


@contextlib.contextmanager
def pause_processes(pids: list[int]) -> Iterator[None]:
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def list_mount_processes(context: Context, mount_point: Path) -> list[int]:
    """Returns the case's processes whose command line names `mount_point`, by descending
    thread count."""
    thread_counts = {}
    for pid in list_descendants(context.supervisor_pid):
        with contextlib.suppress(OSError):
            if (
                bytes(mount_point)
                in Path(f"/proc/{pid}/cmdline").read_bytes().replace(b"\0", b" ").split()
            ):
                thread_counts[pid] = len(os.listdir(f"/proc/{pid}/task"))
    if not thread_counts:
        raise RuntimeError(f"no command line names mount_point={mount_point}")
    return sorted(thread_counts, key=thread_counts.__getitem__, reverse=True)


def find_serving_daemon(context: Context, mount_point: Path) -> int:
    return list_mount_processes(context, mount_point)[0]


def create_directory(path: Path) -> Path:
    path.mkdir(parents=True, exist_ok=True)
    return path


def create_directory_chain(root: Path, name: str, depth: int) -> int:
    """Nests `depth` directories. Returns the depth reached, which is lower if mkdir refuses one."""
    descriptor = os.open(root, os.O_RDONLY)
    try:
        for index in range(depth):
            try:
                os.mkdir(name, dir_fd=descriptor)
            except OSError as error:
                if error.errno in (errno.ENAMETOOLONG, errno.EMLINK, errno.ELOOP):
                    return index
                raise
            parent, descriptor = descriptor, os.open(name, os.O_RDONLY, dir_fd=descriptor)
            os.close(parent)
        return depth
    finally:
        os.close(descriptor)


def get_user_prefix(uid: int, gid: int, *groups: int) -> list[Any]:
    """Returns the command prefix that runs a program with these IDs."""
    group_options = ["--groups", ",".join(map(str, groups))] if groups else ["--clear-groups"]
    return ["setpriv", "--reuid", uid, "--regid", gid, *group_options]


def get_access(prefix: Sequence[Any], operation: str, path: Path) -> str:
    """Returns "allowed" or "denied" for the `operation` "read" or "write", run under `prefix`."""
    command = ["cat", path] if operation == "read" else ["sh", "-c", 'echo data >> "$0"', path]
    result = run_command(
        *prefix, *command, check=False, cwd="/", env={"PATH": os.environ["PATH"], "LC_ALL": "C"}
    )
    if result.status and str(path) not in result.stderr:
        raise RuntimeError(f"cannot run {prefix}: {result}")
    return "denied" if result.status else "allowed"


class LatencyProbe:
    """Appends one byte to `path` every 10 ms from a thread."""

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.max_latency = 0.0
        self.errors: set[str] = set()
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.append_bytes, daemon=True)

    def append_bytes(self) -> None:
        while not self.stop_event.wait(0.01):
            start_time = time.monotonic()
            if isinstance(result := try_call(os.write, self.descriptor, b"x"), str):
                self.errors.add(result)
            self.max_latency = max(self.max_latency, time.monotonic() - start_time)

    def __enter__(self) -> "LatencyProbe":
        self.thread.start()
        return self

    def __exit__(self, *_: Any) -> None:
        self.stop_event.set()
        self.thread.join()
        try_call(os.close, self.descriptor)


class Cluster:
    def __init__(self, context: Context, name: str = "cluster", binary: Path = BINARY) -> None:
        self.binary, self.directory = binary, context.directory / name
        self.config_path = self.directory / "client.toml"
        self.mount_count = 0

    def start_nodes(
        self: ClusterType, *options: Any, slaves: int = 0, caches: int = 0, log_size: str = "16MiB"
    ) -> ClusterType:
        self.run_control(
            "up", "--slaves", slaves, "--caches", caches, "--log-size", log_size, *options
        )
        return self

    def run_control(self, verb: str, *arguments: Any, **options: Any) -> CommandResult:
        return run_command(
            self.binary, "cluster", verb, "--dir", self.directory, *arguments, **options
        )

    def get_client_environment(self, config_path: Path | None = None) -> dict[str, str]:
        return {**os.environ, "QUORUMFS_CONFIG": str(config_path or self.config_path)}

    def run_client(
        self, *arguments: Any, config_path: Path | None = None, **options: Any
    ) -> CommandResult:
        return run_command(
            self.binary, *arguments, env=self.get_client_environment(config_path), **options
        )

    def start_client(
        self, *arguments: Any, output_path: Path | str = os.devnull
    ) -> subprocess.Popen[bytes]:
        with open(output_path, "ab") as output:
            return subprocess.Popen(
                [self.binary, *map(str, arguments)],
                env=self.get_client_environment(),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )

    def create_mount_point(self) -> Path:
        self.mount_count += 1
        return create_directory(Path(f"{self.directory}-mount-{self.mount_count}"))

    def mount_node(self, node: str = "master-1", config_path: Path | None = None) -> Path:
        mount_point = self.create_mount_point()
        self.run_client("mount", "--node", node, mount_point, config_path=config_path)
        return mount_point

    def issue_credential(self, name: str, *options: Any) -> Path:
        """Returns the client configuration of a new read-write credential."""
        run_command(
            self.binary,
            "credential",
            "issue",
            name,
            "--role",
            "read-write",
            "--dir",
            self.directory,
            *options,
        )
        return self.directory / "clients" / name / "client.toml"

    def get_nodes(self) -> dict[str, dict[str, Any]]:
        status = json.loads(self.run_control("status", "--json", check=False).stdout)
        return {node["name"]: node for node in status["nodes"]}

    def get_pids(self, names: Sequence[str]) -> list[int]:
        nodes = self.get_nodes()
        return [nodes[name]["pid"] for name in names]

    def get_data_directory(self, name: str) -> Path:
        path = Path(self.get_nodes()[name]["data_directory"]).resolve()
        assert self.directory in path.parents, path
        return path

    def wait_until_replicated(self) -> None:
        """Waits until all nodes serve the current transaction, and masters and slaves have its
        data."""
        txid = max(node.get("applied_txid") or 0 for node in self.get_nodes().values())
        wait_until(
            lambda: all(
                node["state"] == "serving"
                and node["applied_txid"] >= txid
                and (node["role"] == "cache" or node["data_complete"])
                for node in self.get_nodes().values()
            ),
            f"all nodes serve txid={txid}",
        )


def create_views(context: Context, count: int = 2) -> list[Path]:
    """Returns strict mounts through different masters or, in a control run, one local directory."""
    if context.is_control:
        return [create_directory(context.directory / "local")] * count
    cluster = Cluster(context).start_nodes()
    return [cluster.mount_node(node) for node in MASTERS[:count]]
