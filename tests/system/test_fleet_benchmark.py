"""`scripts/benchmark fleet`."""

import gzip
import json
import os
import sys
from pathlib import Path
from typing import Any

import pytest

from harness import REPOSITORY_ROOT, run_command
from harness.command import Argument, CommandResult

PHASE_START_TIME = 1000
HARDWARE = {"round_trip": 0.002, "flush": 0.001, "stream": 1e8, "upload": 2e8, "download": 4e8}


def run_fleet(*arguments: Argument) -> CommandResult:
    module_paths = [str(REPOSITORY_ROOT / name) for name in ("benchmarks", "tests/system")]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(module_paths)}
    command = sys.executable, "-B", "-m", "fleet", *arguments
    return run_command(*command, check=False, env=environment, timeout=550)


def find_row(report: str, title: str, *first_cells: str) -> list[str]:
    """Returns the remaining cells of the row that starts with `first_cells`."""
    table = report.partition(f"## {title}")[2].partition("\n## ")[0]
    prefix = f"| {' | '.join(first_cells)} | "
    (line,) = (line for line in table.splitlines() if line.startswith(prefix))
    return line.removeprefix(prefix).removesuffix(" |").split(" | ")


def write_outcome(directory: Path, machine: str, machine_count: int, **fields: Any) -> None:
    outcome = {
        "phase_number": 1,
        "label": "fetch",
        "machine": machine,
        "role": machine.partition("-")[0],
        "machine_count": machine_count,
        "start_time": PHASE_START_TIME,
        "samples": [],
        "errors": [],
    }
    (directory / machine).mkdir()
    data = json.dumps(outcome | fields).encode()
    (directory / machine / "phase-1.json.gz").write_bytes(gzip.compress(data))


def test_report_covers_the_time_until_90_percent_have_finished(scratch_directory: Path) -> None:
    work = {"cpu_seconds": 1.1, "commit_count": 0, "written_bytes": 0, "read_bytes": 8e7}
    for number in range(1, 11):
        samples = [
            {"time": PHASE_START_TIME, "stolen_seconds": 0},
            {"time": PHASE_START_TIME + 10, "stolen_seconds": 4 if number == 10 else 0},
        ]
        commands = [work | {"seconds": number}]
        write_outcome(scratch_directory, f"client-{number}", 11, commands=commands, samples=samples)
    samples = [
        {"time": PHASE_START_TIME, "serving": 1},
        {"time": PHASE_START_TIME + 4},  # The node did not answer.
        {"time": PHASE_START_TIME + 9, "serving": 1, "messages_ping_total": 900},
        {"time": PHASE_START_TIME + 10, "serving": 1, "messages_ping_total": 99_000},
    ]
    write_outcome(scratch_directory, "master-1", 11, samples=samples, hardware=HARDWARE)

    result = run_fleet("report", scratch_directory)

    assert result.returncode == 0, result.stderr
    *figures, last_machines = find_row(result.stdout, "Commands", "fetch")
    assert figures == ["10", "5.0; 9.0; 10.0", "2.0", "20.0", "0", "0"]
    assert last_machines.startswith("client-10: 10.0 s, 0% computing, 40% stolen")
    assert find_row(result.stdout, "Requests", "fetch", "masters")[1] == "messages_ping 100"


def test_report_fails_if_a_machine_has_no_result(scratch_directory: Path) -> None:
    write_outcome(scratch_directory, "client-1", 3)
    result = run_fleet("report", scratch_directory)
    assert result.returncode == 1
    assert "2 machines have no result" in result.stdout


@pytest.mark.parametrize(("read_start_time", "is_valid"), [(3.05, True), (3.2, False)])
def test_history_check_allows_only_for_the_measured_clock_error(
    scratch_directory: Path, read_start_time: float, is_valid: bool
) -> None:
    """A read misses a write that ended at time 3."""
    calls = [("write", "old", None, 0), ("write", "new", None, 2)]
    history = [
        {"client": kind, "worker": kind, "kind": kind, "key": "registers/0", "outcome": "ok"}
        | {"argument": argument, "result": result, "start_time": time, "end_time": time + 1}
        for kind, argument, result, time in [*calls, ("read", None, "old", read_start_time)]
    ]
    fields = {"history": history, "clock_error": 0.05, "ends_history": True}
    write_outcome(scratch_directory, "client-1", 1, **fields)
    result = run_fleet("report", scratch_directory)
    assert ("violation_count=0" in result.stdout) == is_valid
    assert ("check_linearizability" in result.stdout) != is_valid
    assert result.returncode == (0 if is_valid else 1)


def test_invalid_job_is_refused() -> None:
    result = run_fleet("local", "--mounts=1", "studio:rate=fast")
    assert result.returncode == 2
    assert "invalid parameter=rate=fast of job=studio" in result.stderr


@pytest.mark.needs_root
@pytest.mark.slow
def test_jobs_run_over_emulated_links(scratch_directory: Path) -> None:
    options = ["--mounts=3", "--clients=2", "--read-nodes=1", "--master-message-rate=5000"]
    options += ["--setting=log_size=16MiB", f"--scratch-directory={scratch_directory}"]
    jobs = "hardware:seconds=0", "build:files=10,archive_mib=1,timeout=120"
    result = run_fleet("local", *options, *jobs)

    assert result.returncode == 0, result.stdout + result.stderr
    assert float(result.stdout.split("\n| ")[3].split()[0]) >= 2.3  # The round trip in ms.
    for phase, mount_count in {"publish": "1", "fetch": "3", "delete": "1"}.items():
        assert find_row(result.stdout, "Commands", f"{jobs[1]} {phase}")[0] == mount_count
    assert not list(scratch_directory.iterdir())
