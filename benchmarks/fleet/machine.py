"""One machine of a run: its node or its mounts, and the measurement of each phase."""

import concurrent.futures
import contextlib
import gzip
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

from fleet import counters, probes
from fleet.coordinator import CoordinatorClient, run_coordinator, run_server
from fleet.layout import Host, Layout
from harness.command import BINARY
from harness.mount import Mount
from harness.polling import wait_until

SAMPLE_INTERVAL = 0.5
PREPARATION_TIMEOUT = 120  # For what a machine does between two phases.
BARRIER_GRACE_SECONDS = 30
MAX_ERROR_LENGTH = 300
MAX_MOUNT_LOG_SIZE = 10_000

Outcome = dict[str, Any]
Item = TypeVar("Item")
Result = TypeVar("Result")


def map_in_parallel(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    with concurrent.futures.ThreadPoolExecutor(len(items) or 1) as executor:
        return list(executor.map(function, items))


def time_command(command: str, timeout: float) -> Outcome:
    """Runs a shell command, and kills it after `timeout` seconds."""
    start_time = time.monotonic()
    with subprocess.Popen(
        command, shell=True, stderr=subprocess.PIPE, errors="replace", process_group=0
    ) as process:
        assert process.stderr is not None
        timer = threading.Timer(timeout, os.killpg, (process.pid, signal.SIGKILL))
        timer.start()
        message = process.stderr.read()[:MAX_ERROR_LENGTH].strip()
        timer.cancel()
        _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    outcome: Outcome = {"seconds": seconds, "cpu_seconds": usage.ru_utime + usage.ru_stime}
    if status:
        outcome["error"] = f"killed: {timeout=}" if seconds >= timeout else f"{status=} {message}"
    return outcome


class Machine:
    """Every machine runs every phase of every job. A server has no mounts, and a client no node."""

    def __init__(
        self, layout: Layout, host: Host, state_directory: Path, output_directory: Path
    ) -> None:
        self.layout = layout
        self.host = host
        self.interface = counters.find_interface(host.address)
        self.is_client = host.role == "client"
        self.client_count = len(layout.list_hosts("client"))
        self.state_directory = state_directory / host.name
        self.output_directory = output_directory / host.name
        self.config_path = self.state_directory / f"{'client' if self.is_client else 'node'}.toml"
        self.node: subprocess.Popen[bytes] | None = None
        self.mounts: list[Mount] = []
        self.mount_count = 0  # Of all machines.
        self.job_label = ""
        self.phase_count = 0
        self.phase_start_time = 0.0

    @contextlib.contextmanager
    def join_run(self, mount_count: int, mount_options: list[str]) -> Iterator[None]:
        """Runs the body while all nodes serve, and `mount_count` mounts are spread over clients."""
        self.mount_count = mount_count
        self.output_directory.mkdir(parents=True)
        self._install_configuration()
        with contextlib.ExitStack() as cleanup:
            scratch_directory = tempfile.TemporaryDirectory(dir="/dev/shm")
            self.scratch_directory = Path(cleanup.enter_context(scratch_directory))
            if self.host == self.layout.get_coordinator():
                cleanup.enter_context(run_coordinator(self.layout))
            self.coordinator = CoordinatorClient(self.layout, self.host.name)
            cleanup.callback(self.coordinator.close)
            self.coordinator.synchronize_clock()
            self.coordinator.wait_for_barrier("connected", PREPARATION_TIMEOUT)
            if not self.is_client:
                cleanup.enter_context(self._run_node())
            try:
                self.run_phase("mount", PREPARATION_TIMEOUT, lambda: self._mount_all(mount_options))
                yield
            finally:
                map_in_parallel(self._remove_mount, self.mounts)
            self.coordinator.wait_for_barrier("unmounted", PREPARATION_TIMEOUT)

    def select_mounts(self, count: int) -> list[Path]:
        """Returns this machine's share of the first `count` mounts of the run."""
        local_count = len(range(self.host.index, count, self.client_count))
        return [mount.path for mount in self.mounts[:local_count]]

    def make_unique_name(self) -> str:
        """Returns the same name on all machines, and another one after each phase."""
        return f"fleet-{self.phase_start_time:.3f}"

    def run_phase(
        self,
        name: str,
        timeout: float,
        run_action: Callable[[], Outcome],
        verify_outcome: Callable[[], None] = lambda: None,
    ) -> None:
        """Calls `verify_outcome`, which raises on a wrong result, once all machines are done."""
        self.phase_count += 1
        label = f"{self.job_label} {name}".strip()
        barrier = f"{self.phase_count} {label}"
        self.phase_start_time = self.coordinator.wait_for_barrier(barrier, PREPARATION_TIMEOUT)
        print(f"{self.host.name}: {label}", flush=True)
        errors: list[str] = []
        outcome: Outcome = {}
        with self._record_samples() as samples:
            self.coordinator.sleep_until(self.phase_start_time)
            with collect_error(errors):
                outcome = run_action()
            self.coordinator.wait_for_barrier(f"{barrier} done", timeout + BARRIER_GRACE_SECONDS)
        with collect_error(errors):
            verify_outcome()
        if self.node and self.node.poll() is not None:
            errors.append(f"the node has exited: status={self.node.returncode}")
        outcome |= {
            "phase_number": self.phase_count,
            "label": label,
            "machine": self.host.name,
            "role": self.host.role,
            "machine_count": len(self.layout.hosts),
            "start_time": self.phase_start_time,
            "samples": samples,
            "errors": errors,
        }
        path = self.output_directory / f"phase-{self.phase_count}.json.gz"
        path.write_bytes(gzip.compress(json.dumps(outcome).encode()))

    def get_probed_master(self) -> Host:
        masters = self.layout.list_hosts("master")
        return masters[self.host.index % len(masters)]

    def _install_configuration(self) -> None:
        """A later run on the same state directory continues with the same volume."""
        if not self.config_path.exists():
            source = "clients/admin" if self.is_client else f"nodes/{self.host.name}"
            shutil.copytree(
                self.layout.directory / source, self.state_directory, dirs_exist_ok=True
            )

    @contextlib.contextmanager
    def _run_node(self) -> Iterator[None]:
        command = [BINARY, Path("serve"), Path("--config"), self.config_path]
        with (
            run_server(self.host.address, self.host.probe_port, probes.ProbeHandler),
            (self.output_directory / "node.log").open("ab") as log,
            subprocess.Popen(command, stdout=log, stderr=log) as self.node,
        ):
            try:
                wait_until(
                    lambda: counters.read_node_metrics(self.host).get("serving"),
                    f"{self.host.name} serves, see {log.name}",
                    PREPARATION_TIMEOUT,
                )
                yield
            finally:
                self.node.terminate()

    def _mount_all(self, options: list[str]) -> Outcome:
        def wait_for_mount(mount: Mount) -> Outcome:
            mount.wait_until_mounted()
            return {"seconds": self.coordinator.get_time() - self.phase_start_time}

        if self.is_client:
            for number in range(self.host.index, self.mount_count, self.client_count):
                path = self.state_directory / f"mount-{number + 1}"
                own_options = [option.replace("%m", str(path)) for option in options]
                self.mounts.append(Mount(path, self.config_path, ["--wait", *own_options]))
        return {"commands": map_in_parallel(wait_for_mount, self.mounts)}

    def _remove_mount(self, mount: Mount) -> None:
        mount.unmount()
        log_tail = mount.log_path.read_bytes()[-MAX_MOUNT_LOG_SIZE:]
        (self.output_directory / mount.log_path.name).write_bytes(log_tail)
        mount.log_path.unlink()

    def _read_sample(self) -> counters.Sample:
        pids = [self.node.pid] if self.node else [mount.daemon.pid for mount in self.mounts]
        sample = {"time": round(self.coordinator.get_time(), 3)}
        sample |= counters.read_machine_counters(self.interface, self.state_directory)
        sample |= counters.read_process_counters(pids)
        return sample | counters.read_node_metrics(self.host) if self.node else sample

    @contextlib.contextmanager
    def _record_samples(self) -> Iterator[list[counters.Sample]]:
        """The samples of a client also have the round trip to a master's machine."""
        samples = [self._read_sample()]
        stopped = threading.Event()

        def record_until_stopped() -> None:
            connection = None
            with contextlib.ExitStack() as cleanup:
                while not stopped.wait(SAMPLE_INTERVAL):
                    samples.append(self._read_sample())
                    with contextlib.suppress(OSError):
                        if self.is_client:
                            connection = connection or cleanup.enter_context(
                                probes.connect_probe(self.get_probed_master(), probes.ECHO)
                            )
                            samples[-1]["round_trip"] = round(probes.time_round_trip(connection), 5)

        thread = threading.Thread(target=record_until_stopped)
        thread.start()
        try:
            yield samples
        finally:
            stopped.set()
            thread.join()
        samples.append(self._read_sample())


@contextlib.contextmanager
def collect_error(errors: list[str]) -> Iterator[None]:
    """A failure on one machine goes into its results, and the run continues."""
    try:
        yield
    except (OSError, AssertionError, subprocess.SubprocessError) as error:
        errors.append(f"{type(error).__name__}: {str(error)[-MAX_ERROR_LENGTH:]}")
