"""Timed runs of `quorumfs bench`, and their summaries."""

import contextlib
import json
import time
from collections.abc import Iterator
from typing import Any

from harness.bench import run_background_bench
from harness.cluster import Cluster


class BenchRun:
    def __init__(self, report: dict[str, Any], duration: int) -> None:
        self.report = report  # Holds only "pid" until the run has ended.
        self._start_time = time.monotonic()
        self._duration = duration

    def get_elapsed_fraction(self) -> float:
        return (time.monotonic() - self._start_time) / self._duration

    def wait_until_fraction(self, fraction: float) -> None:
        time.sleep(max(0, fraction - self.get_elapsed_fraction()) * self._duration)


@contextlib.contextmanager
def start_bench_run(cluster: Cluster, options: list[str], duration: int) -> Iterator[BenchRun]:
    """Starts the body with the measurement, after a warm-up."""
    options = [*options, f"--duration={duration}s", "--warmup=3s"]
    with run_background_bench(cluster, *options, allows_errors=True) as report:
        yield BenchRun(report, duration)


def summarize_report(report: Any) -> dict[str, Any]:
    return {
        "ops_per_second": round(report["ops_per_second"]),
        "mutations_per_second": round(report["mutations_per_second"]),
        "errors": report["errors"],
        "calls_over_500_ms": sum(each.get("over_500_ms", 0) for each in report["latency"].values()),
    } | {
        f"{kind}_p50_p99_max_ms": [
            round(report["latency"][kind][key], 2) for key in ("p50_ms", "p99_ms", "max_ms")
        ]
        for kind in ("reads", "mutations")
    }


def print_result(scenario: str, report: Any, **fields: Any) -> None:
    """Prints the summary of `report` and further `fields` as one JSON line."""
    fields |= {key: report[key] for key in ("dropped", "error_messages") if report[key]}
    print(json.dumps({"scenario": scenario} | summarize_report(report) | fields), flush=True)


def populate_studio_tree(cluster: Cluster, file_count: int, size_divisor: int) -> list[str]:
    """Returns the options that run the studio workload on the new tree."""
    options = ["studio", f"--files={file_count}", f"--size-divisor={size_divisor}"]
    cluster.run_client_command("bench", *options, "--populate-only", timeout=3600)
    return options
