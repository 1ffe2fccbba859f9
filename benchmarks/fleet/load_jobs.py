"""The jobs that run `quorumfs bench` on the mounts at a fixed rate."""

import dataclasses
import json
from typing import ClassVar

from fleet.machine import Machine, Outcome
from harness.command import BINARY, run_command

POPULATE_TIMEOUT = 300
# For bench to create its directories, and to drain its backlog.
BENCH_GRACE_SECONDS = 45
THREADS_PER_MOUNT = 10
CLIENT_SKEW = 0.5


@dataclasses.dataclass
class StudioJob:
    """`bench studio` through all mounts, with `rate` operations per second in all."""

    workload: ClassVar[str] = "studio"
    rate: float = 50_000
    seconds: float = 20
    warmup_seconds: float = 10
    files: int = 250_000
    size_divisor: int = 1000
    mutation_percent: float = 30
    edit_percent: float = 0

    def run_phases(self, machine: Machine) -> None:
        self.run_populate_phase(machine)
        machine.run_phase("", self.get_timeout(), lambda: self.run_load(machine))

    def get_timeout(self) -> float:
        return self.warmup_seconds + self.seconds + BENCH_GRACE_SECONDS

    def run_populate_phase(self, machine: Machine) -> None:
        def populate_tree() -> Outcome:
            if machine.select_mounts(1):
                options = f"--config={machine.config_path}", "--populate-only"
                run_command(*self._make_command(), *options, timeout=POPULATE_TIMEOUT)
            return {}

        machine.run_phase("populate", POPULATE_TIMEOUT, populate_tree)

    def run_load(self, machine: Machine) -> Outcome:
        if not machine.mounts:
            return {}
        options = [
            f"--mounts={','.join(str(mount.path) for mount in machine.mounts)}",
            f"--rate={self.rate * len(machine.mounts) / machine.mount_count}",
            f"--duration={round(self.seconds * 1000)}ms",
            f"--warmup={round(self.warmup_seconds * 1000)}ms",
            f"--concurrency={THREADS_PER_MOUNT * len(machine.mounts)}",
            f"--client-skew={CLIENT_SKEW}",
            f"--mutation-percent={self.mutation_percent}",
        ]
        if self.edit_percent:
            options.append(f"--edit-percent={self.edit_percent}")
        command = *self._make_command(), *options, "--keep-files", "--json"
        result = run_command(*command, check=False, timeout=self.get_timeout())
        assert result.stdout, f"bench has no report: {result.stderr}"
        report = json.loads(result.stdout)
        report["start_time"] = report.pop("start_unix_time") + machine.coordinator.clock_offset
        report["timeline"] = [(each["time_ms"], each["max_ms"]) for each in report["timeline"]]
        return {"load": report}

    def _make_command(self) -> list[str]:
        dataset_options = f"--files={self.files}", f"--size-divisor={self.size_divisor}"
        return [str(BINARY), "bench", self.workload, *dataset_options]


@dataclasses.dataclass
class FarmJob(StudioJob):
    """`bench farm`, with the parameters of studio."""

    workload: ClassVar[str] = "farm"
