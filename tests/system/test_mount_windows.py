"""Writable lagging mounts that resolve the paths of their changes under windows."""

import itertools

import pytest

from harness import Cluster, wait_until

pytestmark = pytest.mark.needs_root

DEEP_PATH = "a/b/c/d/e/f/g/h"


def sum_metric(cluster: Cluster, name: str) -> float:
    return sum(status.metrics.get(name, 0) for status in cluster.get_statuses().values())


def test_change_under_a_window_follows_a_remote_rename(cluster: Cluster) -> None:
    strict = cluster.mount_node("master-1").path / DEEP_PATH
    lagging = cluster.mount_node("cache-1", "--writable").path / DEEP_PATH
    for index in range(10):
        (strict / f"staging-{index}").mkdir(parents=True)
        (strict / f"staging-{index}/file").touch()
    numbers = itertools.count()

    def resolve_path(index: int) -> None:
        with pytest.raises(FileNotFoundError):
            (lagging / f"staging-{index}/absent-{next(numbers)}").unlink()

    def has_used_window() -> bool:
        resolve_path(0)
        return sum_metric(cluster, "windows_total") > 0

    wait_until(has_used_window, "the mount has a window")
    for index in range(10):
        for _ in range(20):
            resolve_path(index)
        (strict / f"staging-{index}").rename(strict / f"build-{index}")
        with pytest.raises(FileNotFoundError):
            (lagging / f"staging-{index}/file").unlink()
        assert (strict / f"build-{index}/file").exists()
    assert sum_metric(cluster, "claim_waits_total") > 0
