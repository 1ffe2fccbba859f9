"""Masters whose wall clocks a test can step."""

import os
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.command import run_command


def set_clock_error(cluster: Cluster, name: str, seconds: int) -> None:
    path = cluster.directory / f"{name}.clock"
    path.with_suffix(".new").touch()
    os.utime(path.with_suffix(".new"), (seconds, seconds))
    path.with_suffix(".new").replace(path)


def restart_with_settable_clocks(cluster: Cluster) -> None:
    """Each master follows set_clock_error until its next start."""
    library_path = cluster.directory / "clock_offset.so"
    source_path = Path(__file__).with_name("clock_offset.c")
    run_command("gcc", "-shared", "-fPIC", "-o", library_path, source_path)
    for name in cluster.get_node_names("master"):
        cluster.stop_node(name)
        set_clock_error(cluster, name, 0)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library_path))
            patch.setenv("CLOCK_OFFSET_FILE", str(cluster.directory / f"{name}.clock"))
            patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
            cluster.start_node(name)
    cluster.wait_until_serving()
