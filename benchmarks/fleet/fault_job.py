"""The load under faults, with a recorded history. Each server injects its own faults."""

import contextlib
import dataclasses
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

from fleet import counters
from fleet.layout import DISCONNECTED_SITE, FIRST_NODE_PORT
from fleet.load_jobs import StudioJob
from fleet.machine import PREPARATION_TIMEOUT, Machine, Outcome
from harness.command import run_command
from harness.history.operation import load_history
from harness.history.workload import ROOT, prepare_tree
from harness.load import Recorder

HISTORY_WORKLOADS = ("tree", "open-files", "quiet-trees")
RECORDER_INTERVAL = 0.03
# Masters decide this early whether a fault is theirs, so that a successor does not inject it too.
DECISION_LEAD_SECONDS = 0.5


@contextlib.contextmanager
def disconnect_node(machine: Machine) -> Iterator[None]:
    """Drops every packet of this machine from or to the port of a node."""
    table = f"ip quorumfs_fleet_{machine.host.node_port}"
    ports = f"{FIRST_NODE_PORT}-{machine.layout.list_servers()[-1].node_port}"
    commands = [f"add table {table}"]
    for hook in ("input", "output"):
        commands.append(f"add chain {table} {hook} {{ type filter hook {hook} priority 0; }}")
        commands += [
            f"add rule {table} {hook} tcp {key} {ports} drop" for key in ("sport", "dport")
        ]
    run_command("nft", "; ".join(commands))
    try:
        yield
    finally:
        run_command("nft", f"delete table {table}")


@contextlib.contextmanager
def pause_node(machine: Machine) -> Iterator[None]:
    assert machine.node is not None
    machine.node.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        machine.node.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def stall_disk(machine: Machine) -> Iterator[None]:
    directory = machine.state_directory
    disk = next((path for path in (directory, directory.parent) if path.is_mount()), None)
    assert disk and disk != Path("/"), f"expected a filesystem of its own at {directory.parent}"
    run_command("fsfreeze", "--freeze", disk)
    try:
        yield
    finally:
        run_command("fsfreeze", "--unfreeze", disk)


def is_in_disconnected_site(machine: Machine) -> bool:
    return machine.host.site == DISCONNECTED_SITE


def is_sequencer(machine: Machine) -> bool:
    return bool(counters.read_node_metrics(machine.host).get("is_sequencer"))


@dataclasses.dataclass(frozen=True)
class Fault:
    name: str
    start_fraction: float  # Of the measurement, as is the next field.
    duration_fraction: float
    is_target: Callable[[Machine], bool]
    inject: Callable[[Machine], contextlib.AbstractContextManager[None]]


FAULTS = [
    Fault("site disconnected", 0.2, 0.25, is_in_disconnected_site, disconnect_node),
    Fault("sequencer paused", 0.65, 0.04, is_sequencer, pause_node),
    Fault("sequencer's disk stalled", 0.83, 0.08, is_sequencer, stall_disk),
]


@dataclasses.dataclass
class FaultsJob(StudioJob):
    """Studio while a site is disconnected, the sequencer is paused, and a disk stalls."""

    seconds: float = 50
    recorders: int = 9  # Mounts that also run a recorded workload.

    def run_phases(self, machine: Machine) -> None:
        self.run_populate_phase(machine)
        machine.run_phase("prepare", PREPARATION_TIMEOUT, lambda: self._prepare_history(machine))
        if machine.is_client:
            machine.run_phase("", self.get_timeout(), lambda: self._run_recorded_load(machine))
        else:
            machine.run_phase("", self.get_timeout(), lambda: self._inject_faults(machine))
        machine.run_phase("audit", PREPARATION_TIMEOUT, lambda: self._audit_history(machine))

    def _prepare_history(self, machine: Machine) -> Outcome:
        for mount_path in machine.select_mounts(1):
            with contextlib.suppress(FileNotFoundError):
                (mount_path / ROOT).rename(mount_path / machine.make_unique_name())
            prepare_tree(mount_path)
        return {}

    def _inject_faults(self, machine: Machine) -> Outcome:
        clock = machine.coordinator
        injected = []
        for fault in FAULTS:
            start_time = machine.phase_start_time + self.warmup_seconds
            start_time += fault.start_fraction * self.seconds
            end_time = start_time + fault.duration_fraction * self.seconds
            clock.sleep_until(start_time - DECISION_LEAD_SECONDS)
            if fault.is_target(machine):
                clock.sleep_until(start_time)
                with fault.inject(machine):
                    clock.sleep_until(end_time)
                injected.append(
                    {"name": fault.name, "start_time": start_time, "end_time": end_time}
                )
        return {"faults": injected}

    def _run_recorded_load(self, machine: Machine) -> Outcome:
        arguments = []
        for index, mount_path in enumerate(machine.select_mounts(self.recorders)):
            number = machine.host.index + index * machine.client_count
            workload = HISTORY_WORKLOADS[number % len(HISTORY_WORKLOADS)]
            options = f"--workload={workload}", f"--interval={RECORDER_INTERVAL}"
            arguments.append(["record", f"--mount={mount_path}", *options])
        with record_history(machine, arguments) as (recorders, history):
            try:
                outcome = self.run_load(machine)
            finally:
                for recorder in recorders:
                    recorder.process.terminate()
        return outcome | history

    def _audit_history(self, machine: Machine) -> Outcome:
        arguments = [
            ["audit", f"--mount={mount_path}", f"--workload={workload}"]
            for mount_path in machine.select_mounts(1)
            for workload in HISTORY_WORKLOADS
        ]
        with record_history(machine, arguments) as (_, history):
            pass
        return history | {"ends_history": True}


@contextlib.contextmanager
def record_history(
    machine: Machine, arguments: list[list[str]]
) -> Iterator[tuple[list[Recorder], Outcome]]:
    """Yields recorders, and an outcome that gets their history, in the coordinator's time."""
    outcome: Outcome = {}
    if not arguments:
        yield [], outcome
        return
    clock = machine.coordinator
    first_error, first_offset = clock.synchronize_clock(), clock.clock_offset
    paths = [machine.scratch_directory / f"history-{index}" for index in range(len(arguments))]
    recorders = [Recorder(path, *each) for path, each in zip(paths, arguments)]
    yield recorders, outcome
    for recorder in recorders:
        recorder.wait_for_exit()
    last_error, offset = clock.synchronize_clock(), clock.clock_offset
    outcome["clock_error"] = max(last_error, first_error + abs(offset - first_offset))
    outcome["history"] = [
        dataclasses.asdict(operation)
        | {"start_time": operation.start_time + offset, "end_time": operation.end_time + offset}
        for operation in load_history(paths)
    ]
    for path in paths:
        path.unlink()
