"""Merges the result files of all machines into phases, and derives their figures."""

import bisect
import collections
import dataclasses
import gzip
import json
import math
import statistics
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fleet.machine import Outcome


def get_quantile(values: Iterable[float], fraction: float) -> float:
    """Returns the least value that `fraction` of `values` do not exceed."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)] if ordered else math.nan


def interpolate_counter(outcome: Outcome, name: str, time: float) -> float:
    """A metric is absent from a sample while it is 0, and all are while the node is paused."""
    marker = "serving" if name.endswith("_total") else name
    samples = [sample for sample in outcome["samples"] if marker in sample]
    if not samples:
        return 0
    index = bisect.bisect(samples, time, key=lambda sample: float(sample["time"]))
    before, after = samples[max(index - 1, 0)], samples[min(index, len(samples) - 1)]
    weight = 0 if before is after else (time - before["time"]) / (after["time"] - before["time"])
    return float(before.get(name, 0) * (1 - weight) + after.get(name, 0) * weight)


@dataclasses.dataclass
class Phase:
    outcomes: list[Outcome]  # One for each machine that has reported.

    def __post_init__(self) -> None:
        self.label: str = self.outcomes[0]["label"]
        self.commands = self.list_entries("commands")
        self.loads = [each["load"] for each in self.outcomes if "load" in each]
        # Rates cover the measurement of a load, or the time until 90% of the commands had ended.
        self.start_time: float = self.outcomes[0]["start_time"]
        self.seconds: float = self.outcomes[0].get("idle_seconds", 0)
        if self.loads:
            self.start_time = statistics.median(load["start_time"] for load in self.loads)
            self.seconds = self.loads[0]["options"]["duration_seconds"]
        elif self.commands:
            self.seconds = get_quantile((each["seconds"] for each in self.commands), 0.9)

    def list_entries(self, key: str) -> list[Any]:
        return [entry for outcome in self.outcomes for entry in outcome.get(key, [])]

    def list_outcomes(self, *roles: str) -> list[Outcome]:
        return [outcome for outcome in self.outcomes if outcome["role"] in roles]

    def list_samples(self, outcome: Outcome) -> list[dict[str, float]]:
        end_time = self.start_time + self.seconds
        return [each for each in outcome["samples"] if self.start_time <= each["time"] <= end_time]

    def compute_rate(self, outcome: Outcome, name: str) -> float:
        last = interpolate_counter(outcome, name, self.start_time + self.seconds)
        return max(0, last - interpolate_counter(outcome, name, self.start_time)) / self.seconds

    def sum_rates(self, outcomes: list[Outcome], name: str) -> float:
        return sum(self.compute_rate(outcome, name) for outcome in outcomes)

    def count_takeovers(self) -> int:
        """Covers the whole phase. Every master counts each takeover that it learns of."""
        name = "takeovers_total"
        return max(
            round(interpolate_counter(each, name, math.inf) - interpolate_counter(each, name, 0))
            for each in self.outcomes
        )

    def list_errors(self) -> list[str]:
        errors = [f"{each['machine']}: {text}" for each in self.outcomes for text in each["errors"]]
        errors += [command["error"] for command in self.commands if "error" in command]
        for load in (load for load in self.loads if load["errors"]):
            messages = load["error_messages"][:1]
            errors.append(f"errors={load['errors']} dropped={load['dropped']} {messages}")
        if missing_count := self.outcomes[0]["machine_count"] - len(self.outcomes):
            errors.append(f"{missing_count} machines have no result")
        return errors


def load_phases(directory: Path) -> list[Phase]:
    outcomes_by_phase = collections.defaultdict(list)
    for path in sorted(directory.rglob("phase-*.json.gz")):
        outcome = json.loads(gzip.decompress(path.read_bytes()))
        outcomes_by_phase[outcome["start_time"], outcome["phase_number"]].append(outcome)
    return [Phase(outcomes) for _, outcomes in sorted(outcomes_by_phase.items())]


@dataclasses.dataclass
class Hardware:
    round_trip: float  # Seconds, as is `flush`. The others are bytes per second.
    flush: float
    stream: float  # From one client to a master.
    upload: float  # From many clients to one master.
    download: float  # From all read nodes to all clients.

    def compute_limit(self, commands: list[Outcome]) -> float:
        """Returns the least seconds in which this hardware could run all `commands` at once."""
        if "commit_count" not in commands[0]:
            return math.nan
        commit_seconds = self.round_trip + self.flush
        return float(
            max(
                *(each["commit_count"] * commit_seconds for each in commands),
                *((each["written_bytes"] + each["read_bytes"]) / self.stream for each in commands),
                sum(each["written_bytes"] for each in commands) / max(self.upload, self.stream),
                sum(each["read_bytes"] for each in commands) / max(self.download, self.stream),
            )
        )


def find_hardware(phases: list[Phase]) -> Hardware | None:
    """Returns the first complete measurement."""
    figures: dict[str, float] = {}
    for phase in phases:
        values_by_name = collections.defaultdict(list)
        for outcome in phase.outcomes:
            for name, value in outcome.get("hardware", {}).items():
                values_by_name[name].append(value)
        for name, values in values_by_name.items():
            is_latency = name in ("round_trip", "flush")
            figures.setdefault(name, statistics.median(values) if is_latency else sum(values))
    return Hardware(**figures) if len(figures) == len(dataclasses.fields(Hardware)) else None
