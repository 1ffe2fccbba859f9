"""The table of jobs, their syntax on the command line, and the jobs that use no mount."""

import argparse
import dataclasses
import time
from typing import Any, Protocol

from fleet import probes
from fleet.copy_jobs import BuildJob, PublishersJob, StreamsJob
from fleet.fault_job import FaultsJob
from fleet.load_jobs import FarmJob, StudioJob
from fleet.machine import Machine, Outcome
from fleet.next_build_job import NextBuildJob

UPLOADER_COUNT = 10


class Job(Protocol):
    def run_phases(self, machine: Machine) -> None:
        """Runs the same sequence of phases on every machine."""


@dataclasses.dataclass
class HardwareJob:
    """Measures the links and disks. The limits of the other jobs need it."""

    seconds: float = 2

    def run_phases(self, machine: Machine) -> None:
        master = machine.layout.list_hosts("master")[0]
        sources = machine.layout.list_hosts("slave", "cache") or machine.layout.list_hosts("master")

        def measure_latency() -> dict[str, float]:
            if machine.is_client:
                return {
                    "round_trip": probes.measure_round_trip_seconds(machine.get_probed_master())
                }
            if machine.host.role == "master":
                return {"flush": probes.measure_flush_seconds(machine.state_directory)}
            return {}

        def measure_upload(name: str, uploader_count: int) -> Outcome:
            if not machine.is_client or machine.host.index >= uploader_count:
                return {}
            return {"hardware": {name: probes.measure_upload_rate(master, self.seconds)}}

        def measure_download() -> Outcome:
            if not machine.is_client:
                return {}
            source = sources[machine.host.index % len(sources)]
            return {"hardware": {"download": probes.measure_download_rate(source, self.seconds)}}

        timeout = self.seconds + probes.TIMEOUT
        machine.run_phase("latency", timeout, lambda: {"hardware": measure_latency()})
        machine.run_phase("stream", timeout, lambda: measure_upload("stream", 1))
        machine.run_phase("upload", timeout, lambda: measure_upload("upload", UPLOADER_COUNT))
        machine.run_phase("download", timeout, measure_download)


@dataclasses.dataclass
class IdleJob:
    """Counts the requests of idle mounts."""

    seconds: float = 10

    def run_phases(self, machine: Machine) -> None:
        def stay_idle() -> Outcome:
            time.sleep(self.seconds)
            return {"idle_seconds": self.seconds}

        machine.run_phase("", self.seconds, stay_idle)


JOB_TYPES: dict[str, Any] = {
    "hardware": HardwareJob,
    "idle": IdleJob,
    "build": BuildJob,
    "next_build": NextBuildJob,
    "publishers": PublishersJob,
    "streams": StreamsJob,
    "studio": StudioJob,
    "farm": FarmJob,
    "faults": FaultsJob,
}


def describe_jobs() -> str:
    lines = ["A JOB is NAME or NAME:KEY=VALUE,KEY=VALUE. The jobs, with their defaults:"]
    for name, job_type in JOB_TYPES.items():
        defaults = ",".join(f"{each.name}={each.default}" for each in dataclasses.fields(job_type))
        lines += [f"  {name}:{defaults}", f"      {job_type.__doc__}"]
    return "\n".join(lines)


def parse_job(text: str) -> tuple[str, Job]:
    """Returns `text` and its job."""
    name, _, parameters = text.partition(":")
    if name not in JOB_TYPES:
        raise argparse.ArgumentTypeError(f"unknown job={name}: expected one of {list(JOB_TYPES)}")
    types: dict[str, Any] = {each.name: each.type for each in dataclasses.fields(JOB_TYPES[name])}
    values = {}
    for parameter in filter(None, parameters.split(",")):
        key, _, value = parameter.partition("=")
        try:
            values[key] = types[key](value)
        except (KeyError, ValueError):
            values[key] = -1
        if not values[key] >= 0:
            raise argparse.ArgumentTypeError(
                f"invalid parameter={parameter} of job={name}: expected KEY=NUMBER with a number "
                f"of at least 0 and a key of {list(types)}"
            )
    return text, JOB_TYPES[name](**values)
