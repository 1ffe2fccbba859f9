"""Clusters and background load for measurements."""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.command import BINARY


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    """Returns a parser with the options that all benchmarks share."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument(
        "--scratch-directory", type=Path, default=Path("/var/tmp"), help="for the nodes' data"
    )
    return parser


def add_mount_options_argument(parser: argparse.ArgumentParser) -> None:
    """Sets `mount_options` to further arguments of `quorumfs mount`."""
    parser.add_argument(
        "--mount-options",
        type=lambda text: ["-o", text],
        default=[],
        help="as for `mount -o`",
    )


@contextlib.contextmanager
def open_cluster(directory: Path) -> Iterator[Cluster]:
    """Yields a cluster that is not started yet. At the end, its logs go to stderr."""
    cluster = Cluster(directory)
    try:
        yield cluster
    finally:
        with contextlib.redirect_stdout(sys.stderr):
            cluster.close()


@contextlib.contextmanager
def open_temporary_cluster(scratch_directory: Path) -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory(dir=scratch_directory) as directory,
        open_cluster(Path(directory) / "cluster") as cluster,
    ):
        yield cluster


@contextlib.contextmanager
def run_background_bench(
    cluster: Cluster, *options: str, allows_errors: bool = False
) -> Iterator[dict[str, Any]]:
    """Starts the body with the measurement. Then awaits the report, and checks for errors."""
    command = [str(BINARY), "bench", *options, "--json", f"--config={cluster.config_path}"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as bench:
        assert bench.stderr is not None
        report: dict[str, Any] = {"pid": bench.pid}
        try:
            line = ""
            for line in bench.stderr:
                if "Measuring for" in line:
                    break
            else:
                raise AssertionError(f"{command} ended before its measurement: {line}")
            yield report
            output, errors = bench.communicate()
        finally:
            bench.kill()
    assert bench.returncode == 0 or (allows_errors and output), errors
    report.update(json.loads(output))
