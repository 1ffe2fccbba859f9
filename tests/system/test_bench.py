"""`quorumfs bench`."""

import json
import os
from pathlib import Path

from harness import Cluster, run_quorumfs

SMALL_STUDIO = ["studio", "--files=500", "--size-divisor=100", "--duration=1s", "--json"]


def test_every_workload_runs_through_the_library(cluster: Cluster) -> None:
    for arguments in [
        [*SMALL_STUDIO, "--concurrency=16"],
        [*SMALL_STUDIO, "--rate=500", "--nodes=master-2,slave-1,cache-1"],
        ["farm", *SMALL_STUDIO[1:], "--concurrency=16"],
        ["builds", *SMALL_STUDIO[1:], "--concurrency=8"],
        ["build-cache", *SMALL_STUDIO[1:], "--concurrency=16"],
        ["create", "--duration=500ms", "--concurrency=16", "--json"],
        ["stream-write", "--file-size=3MB", "--concurrency=2", "--json"],
        ["stream-read", "--file-size=3MB", "--nodes=cache-1", "--json"],
    ]:
        report = json.loads(cluster.run_client_command("bench", "--clients=6", *arguments).stdout)
        assert report["errors"] == 0
        assert report["operations"] == sum(entry["completed"] for entry in report["timeline"]) > 0


def test_open_loop_has_the_requested_rate_and_mix(scratch_directory: Path) -> None:
    arguments = ["--mounts", str(scratch_directory), "--rate=5000", "--concurrency=8", "--seed=1"]
    report = json.loads(run_quorumfs("bench", *SMALL_STUDIO, *arguments).stdout)
    assert 4600 < report["operations"] < 5400
    assert 0.25 < report["mutations_per_second"] / report["ops_per_second"] < 0.35
    assert len(report["latency_by_operation"]) == 12
    assert not list(scratch_directory.glob("bench/run-*"))


def test_farm_threads_share_the_directories_of_their_client(scratch_directory: Path) -> None:
    arguments = ["--mounts", f"{scratch_directory},{scratch_directory}", "--rate=5000", "--seed=1"]
    arguments += ["--concurrency=8", "--directories=3", "--common-percent=25", "--keep-files"]
    report = json.loads(run_quorumfs("bench", "farm", *SMALL_STUDIO[1:], *arguments).stdout)
    assert {"create", "write", "setattr", "rename", "unlink"} < set(report["latency_by_operation"])
    directories = list(scratch_directory.glob("bench/run-*"))
    assert len(directories) == 1 + 2 * 3
    outputs = [path for directory in directories for path in directory.iterdir()]
    assert outputs and all(path.is_file() for path in outputs)


def test_wrong_data_fails_the_run(scratch_directory: Path) -> None:
    arguments = ["bench", *SMALL_STUDIO, "--mounts", str(scratch_directory), "--rate=200"]
    run_quorumfs(*arguments, "--populate-only")
    for path in scratch_directory.rglob("*.dat"):
        path.write_bytes(bytes(path.stat().st_size))
    result = run_quorumfs(*arguments, check=False)
    assert result.returncode == 1
    assert "wrong bytes" in result.stderr


def test_workload_without_mutations(cluster: Cluster) -> None:
    result = cluster.run_client_command("bench", "stream-read", "--file-size=2MiB", "--json")
    assert json.loads(result.stdout)["operations"] == 8


def test_edits_overwrite_files_of_the_tree_with_their_contents(scratch_directory: Path) -> None:
    arguments = ["bench", *SMALL_STUDIO, "--mounts", str(scratch_directory), "--rate=200"]
    run_quorumfs(*arguments, "--populate-only")
    contents = {path: path.read_bytes() for path in scratch_directory.rglob("*.dat")}
    for path in contents:
        os.utime(path, (0, 0))
    report = json.loads(run_quorumfs(*arguments, "--edit-percent=100", "--seed=1").stdout)
    assert list(report["latency_by_operation"]) == ["edit"]
    assert len({path.parent for path in contents if path.stat().st_mtime > 0}) > 10
    assert contents == {path: path.read_bytes() for path in contents}
