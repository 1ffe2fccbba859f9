"""Races between mounts that involve the kernel, which the simulator does not have."""

import collections
import concurrent.futures
import contextlib
import os
import random
import threading
import time
from pathlib import Path

import pytest

from harness import Cluster, run_command
from mount_support import mount_in_pid_namespace, run_during_calls

ROUND_COUNT = 500


@pytest.mark.slow
@pytest.mark.parametrize("is_directory", [False, True], ids=["file", "directory"])
@pytest.mark.parametrize("is_anonymous", [False, True], ids=["same_namespace", "other_namespace"])
def test_one_of_several_equal_renames_succeeds(
    cluster: Cluster, is_directory: bool, is_anonymous: bool
) -> None:
    roots = [
        mount_in_pid_namespace(cluster, name) if is_anonymous else cluster.mount_node(name).path
        for name in cluster.get_node_names("master")
    ]
    run_command("mkdir" if is_directory else "touch", roots[0] / "0")
    barrier = threading.Barrier(len(roots), timeout=60)

    def list_successful_rounds(root: Path) -> list[int]:
        indexes = []
        for index in range(ROUND_COUNT):
            barrier.wait()
            time.sleep(random.uniform(0, 0.003))
            with contextlib.suppress(FileNotFoundError):
                os.rename(root / str(index), root / str(index + 1))
                indexes.append(index)
        return indexes

    def count_successes() -> None:
        counts = collections.Counter[int]()
        with concurrent.futures.ThreadPoolExecutor(len(roots)) as executor:
            for indexes in executor.map(list_successful_rounds, roots):
                counts.update(indexes)
        assert [index for index in range(ROUND_COUNT) if counts[index] != 1] == []

    # Other threads' lookups arrive between the two lookups of a rename.
    (roots[0] / "other").mkdir()
    run_during_calls(count_successes, *((root / "other").stat for root in roots))
