"""Programs and libraries that run from a mount."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import Cluster, run_command, wait_until

# It uses a few large libraries, of which it touches many pages.
PROGRAM = Path("/usr/bin/git")


def install_program(directory: Path) -> None:
    shutil.copy(PROGRAM, directory / "program")
    for library in re.findall(r"=> (\S+)", run_command("ldd", PROGRAM).stdout):
        shutil.copy(library, directory)


def count_major_faults(directory: Path) -> int:
    environment = {"LD_LIBRARY_PATH": str(directory)}
    process = subprocess.Popen(
        ["git", "--version"], executable=directory / "program", env=environment
    )
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = status
    assert status == 0
    return int(usage.ru_majflt)


@pytest.mark.parametrize("node_name", ["master-2", "cache-1"])
def test_unchanged_program_keeps_its_pages(cluster: Cluster, node_name: str) -> None:
    install_program(cluster.mount_node("master-1").path)
    (cluster.mounts[-1].path / "complete").touch()
    root = cluster.mount_node(node_name).path
    wait_until((root / "complete").exists, "the mount shows the program")
    assert count_major_faults(root) > 0
    # The first start maps each library several times, and so drops a few of its pages.
    count_major_faults(root)
    assert [count_major_faults(root) for _ in range(3)] == [0, 0, 0]


@pytest.mark.parametrize("name", ["program", "libpcre2-8.so.0"])
def test_changed_program_runs_its_new_contents(cluster: Cluster, name: str) -> None:
    writer, root = (cluster.mount_node(each).path for each in ("master-1", "master-2"))
    install_program(writer)
    for _ in range(3):
        count_major_faults(root)
    times = (writer / name).stat()
    with open(writer / name, "r+b") as file:
        file.write(b"\0")  # It breaks the ELF header, and keeps the size.
    os.utime(writer / name, ns=(times.st_atime_ns, times.st_mtime_ns))
    with pytest.raises((OSError, AssertionError)):
        count_major_faults(root)
