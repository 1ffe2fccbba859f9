"""The pytest plugin that runs the queue, and the process of one test."""

import dataclasses
import os
import pickle
import re
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import pytest

from harness.command import SCRATCH_ROOT, run_command
from harness.isolation import start_process
from scheduler.core_groups import CoreGroup, create_groups, find_group, get_priority
from scheduler.costs import UNKNOWN_COST, Cost, read_costs, write_costs
from scheduler.sandbox import raise_kernel_limits, run_in_sandbox

# The sandbox kills a test this many seconds after pytest-timeout has failed to end it, and the
# queue stops waiting for the sandbox after as many again.
GRACE_PERIOD = 60
MAX_KEPT_DIRECTORY_COUNT = 20
AFFINITY_COMMAND = re.compile(r"\btaskset\b|\bchrt\b|\bsched_set")


def detect_affinity_changes(marker_path: Path) -> None:
    """Writes to `marker_path` once this process, or a fork of it, selects a core or a policy."""
    descriptor = os.open(marker_path, os.O_WRONLY | os.O_CREAT)
    set_affinity = os.sched_setaffinity

    def set_and_record_affinity(*arguments: Any) -> None:
        os.pwrite(descriptor, b"1", 0)
        set_affinity(*arguments)

    def inspect_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "subprocess.Popen" and AFFINITY_COMMAND.search(str(arguments[1])):
            os.pwrite(descriptor, b"1", 0)

    setattr(os, "sched_setaffinity", set_and_record_affinity)
    sys.addaudithook(inspect_event)


class Job:
    """One running test. Its process passes pytest's reports through files in `directory`."""

    def __init__(self, item: pytest.Item, group: CoreGroup, reserved_cores: float) -> None:
        self.item, self.group, self.reserved_cores = item, group, reserved_cores
        self.directory = Path(tempfile.mkdtemp(prefix="qfs-", dir=SCRATCH_ROOT)).resolve()
        self.directory.chmod(0o755)
        self.has_failed = False
        timeout = get_timeout(item)
        self.timeout = timeout + GRACE_PERIOD if timeout else 0
        self.start_time = time.monotonic()
        self.pid = start_process(self._run_sandbox)

    def is_overdue(self) -> bool:
        return 0 < self.timeout < time.monotonic() - self.start_time - GRACE_PERIOD

    def read_reports(self) -> list[pytest.TestReport]:
        """Adds a failure if the test's process has not reported its teardown."""
        config = self.item.config
        reports = [
            config.hook.pytest_report_from_serializable(
                config=config, data=pickle.loads(path.read_bytes())
            )
            for name in ("setup", "call", "teardown")
            if (path := self.directory / f"{name}.report").exists()
        ]
        if not reports or reports[-1].when != "teardown":
            elapsed = time.monotonic() - self.start_time
            output = (self.directory / "output.log").read_text(errors="backslashreplace")
            message = f"E   the process ended after {elapsed:.0f} s without a result\n{output}"
            reports.append(
                pytest.TestReport(
                    self.item.nodeid, self.item.location, {}, "failed", message, "call"
                )
            )
        return reports

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        """Is a hook only in the test's process."""
        config = self.item.config
        data = config.hook.pytest_report_to_serializable(config=config, report=report)
        (self.directory / "partial").write_bytes(pickle.dumps(data))
        (self.directory / "partial").rename(self.directory / f"{report.when}.report")
        self.has_failed |= report.failed

    def _run_sandbox(self) -> bool:
        # The capture files of the queue's process are shared with every other fork.
        capture = self.item.config.pluginmanager.getplugin("capturemanager")
        capture.stop_global_capturing()
        with (self.directory / "output.log").open("w") as output:
            os.dup2(output.fileno(), 1)
            os.dup2(output.fileno(), 2)
        uses_image = not self.item.get_closest_marker("fsync_bound")
        return run_in_sandbox(
            self._run_test, self.directory, self.group.cores, self.timeout, uses_image
        )

    def _run_test(self) -> bool:
        config = self.item.config
        config.pluginmanager.register(self)
        capture = config.pluginmanager.getplugin("capturemanager")
        capture.start_global_capturing()
        capture.suspend_global_capture()
        detect_affinity_changes(self.directory / "sets-affinity")
        config.hook.pytest_runtest_protocol(item=self.item, nextitem=None)
        return not self.has_failed


def get_timeout(item: pytest.Item) -> int:
    """Returns the timeout that pytest-timeout applies, where 0 means none."""
    marker, option = item.get_closest_marker("timeout"), item.config.getoption("timeout")
    if marker:
        return int(marker.args[0])
    return int(item.config.getini("timeout") if option is None else option)


class QueuePlugin:
    def __init__(self) -> None:
        self.costs = read_costs()
        self.measured_costs: dict[str, Cost] = {}
        self.jobs: list[Job] = []
        self.kept_directories: dict[str, Path] = {}
        self.messages: list[str] = []

    def pytest_runtestloop(self, session: pytest.Session) -> bool | None:
        if session.config.option.collectonly or session.testsfailed:
            return None
        self.messages += raise_kernel_limits()
        if new_count := sum(item.nodeid not in self.costs for item in session.items):
            self.messages.append(f"{new_count} tests have no recorded cost; see --record-costs")
        groups = create_groups(os.sched_getaffinity(0))
        pending = sorted(session.items, key=lambda item: get_priority(self._get_cost(item)))
        while self.jobs or pending:
            while pending and (group := find_group(groups, self._get_cost(pending[-1]))):
                item = pending.pop()
                self.jobs.append(Job(item, group, group.get_reservation(self._get_cost(item))))
                group.reserved_cores += self.jobs[-1].reserved_cores
            time.sleep(0.02)
            for job in list(self.jobs):
                pid, _, usage = os.wait4(job.pid, os.WNOHANG)
                if pid or job.is_overdue():
                    self._finish_job(job, usage.ru_utime + usage.ru_stime)
            if session.shouldfail:
                pending.clear()
        if session.config.getoption("--record-costs"):
            self._record_costs(session)
        return True

    def pytest_terminal_summary(self, terminalreporter: Any) -> None:
        for message in self.messages:
            terminalreporter.write_line(message)
        for test_id, directory in self.kept_directories.items():
            terminalreporter.write_line(f"Kept {directory} of {test_id}")

    def _get_cost(self, item: pytest.Item) -> Cost:
        cost = self.costs.get(item.nodeid, UNKNOWN_COST)
        if item.get_closest_marker("exclusive_cores"):
            return dataclasses.replace(cost, sets_affinity=True)
        return cost

    def _finish_job(self, job: Job, cpu_time: float) -> None:
        self.jobs.remove(job)
        job.group.reserved_cores -= job.reserved_cores
        item, reports = job.item, job.read_reports()
        item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
        for report in reports:
            item.ihook.pytest_runtest_logreport(report=report)
        item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
        if failures := [report for report in reports if report.failed]:
            if len(self.kept_directories) < MAX_KEPT_DIRECTORY_COUNT:
                texts = [f"{report.longreprtext}\n{report.capstdout}" for report in failures]
                (job.directory / "failure.log").write_text(
                    "\n".join([item.nodeid, *texts]), errors="backslashreplace"
                )
                self.kept_directories[item.nodeid] = job.directory
                return
        elif not any(report.skipped and not hasattr(report, "wasxfail") for report in reports):
            sets_affinity = (job.directory / "sets-affinity").stat().st_size > 0
            duration = time.monotonic() - job.start_time
            self.measured_costs[item.nodeid] = Cost(duration, cpu_time, sets_affinity)
        run_command("rm", "-rf", "--one-file-system", job.directory, check=False)

    def _record_costs(self, session: pytest.Session) -> None:
        """Keeps the records of tests that did not run, unless their file is gone."""
        costs = read_costs() | self.measured_costs
        root = session.config.rootpath
        write_costs({key: costs[key] for key in costs if (root / key.split("::")[0]).exists()})
