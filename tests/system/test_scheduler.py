"""The queue isolates its tests, reports each outcome, and never overcommits a group of cores."""

import os
import re
import sys
from pathlib import Path

import pytest

from harness import REPOSITORY_ROOT, run_command
from scheduler.core_groups import create_groups, find_group
from scheduler.costs import UNKNOWN_COST, Cost

SAMPLE_TESTS = """
import os, signal, subprocess
from harness import mark_known_bug, report_wrong_behavior
from harness.isolation import create_scratch_directory

def test_isolation():
    assert os.readlink("/proc/self/ns/pid") != os.environ["OUTER_PID_NAMESPACE"]
    assert os.readlink("/proc/self/ns/net") != os.environ["OUTER_NETWORK_NAMESPACE"]
    subprocess.Popen(["sleep", "infinity"])

def test_failure():
    with create_scratch_directory() as directory:
        (directory / "history").write_text("kept")
    assert False

def test_crash():
    os.kill(os.getpid(), signal.SIGKILL)

@mark_known_bug(BUG_ID)
def test_wrong_behavior():
    with report_wrong_behavior():
        assert False

@mark_known_bug(BUG_ID)
def test_broken_setup():
    assert False

@mark_known_bug(BUG_ID, is_deterministic=True)
def test_fixed_bug():
    pass
"""


@pytest.mark.needs_root
def test_queue_reports_each_outcome_and_keeps_files(scratch_directory: Path) -> None:
    test_path = scratch_directory / "test_sample.py"
    test_path.write_text(f"BUG_ID = 'sample'\n{SAMPLE_TESTS}")
    environment = os.environ | {
        "PYTHONPATH": f"{REPOSITORY_ROOT}:{REPOSITORY_ROOT / 'tests/system'}",
        "QUORUMFS_TEST_DIRECTORY": str(scratch_directory),
        "OUTER_PID_NAMESPACE": os.readlink("/proc/self/ns/pid"),
        "OUTER_NETWORK_NAMESPACE": os.readlink("/proc/self/ns/net"),
    }
    output = run_command(
        *(sys.executable, "-m", "pytest", "-c", REPOSITORY_ROOT / "pyproject.toml", "-rA"),
        *("-p", "no:cacheprovider", "-p", "tests.conftest", "-p", "tests.system.conftest"),
        *("--queue", test_path),
        check=False,
        env=environment,
    ).stdout
    outcomes = re.findall(r"(?m)^([A-Z]+) \S*::test_(\w+)", output)
    assert {name: outcome for outcome, name in outcomes} == {
        "isolation": "PASSED",
        "failure": "FAILED",
        "crash": "FAILED",
        "wrong_behavior": "XFAIL",
        "broken_setup": "FAILED",
        "fixed_bug": "FAILED",
    }, output
    (directory,) = re.findall(r"Kept (\S+) of \S*::test_failure", output)
    assert [path.read_text() for path in Path(directory).glob("files/*/history")] == ["kept"]


@pytest.mark.parametrize("core_count", [1, 2, 4, 7, 20, 26])
def test_groups_partition_the_cores(core_count: int) -> None:
    cores = list(range(8, 8 + core_count))
    groups = create_groups(set(cores))
    assert [core for group in groups for core in group.cores] == cores
    assert all(min(4, core_count) <= len(group.cores) < 8 for group in groups)


@pytest.mark.parametrize("core_count", [2, 4, 7])
def test_new_test_shares_its_group_with_no_other(core_count: int) -> None:
    groups, idle_cost = create_groups(set(range(core_count))), Cost(100, 1, sets_affinity=False)
    assert find_group(groups, UNKNOWN_COST) is groups[0]
    groups[0].reserved_cores = groups[0].get_reservation(UNKNOWN_COST)
    assert find_group(groups, idle_cost) is None
    groups[0].reserved_cores = groups[0].get_reservation(idle_cost)
    assert find_group(groups, UNKNOWN_COST) is None
    assert find_group(groups, idle_cost) is groups[0]
