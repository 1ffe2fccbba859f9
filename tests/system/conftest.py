"""Fixtures of the system tests. Each test gets its own directories, ports and processes."""

import contextlib
import itertools
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, WrongBehavior
from harness.disk import LoopDisk, move_to_loop_disks
from harness.host_cluster import SHARED_DIRECTORY, HostCluster
from harness.isolation import create_scratch_directory, enter_private_mount_namespace
from harness.network import RoutedCluster, enter_namespace
from scheduler.plugin import QueuePlugin

# Smaller than the defaults, so that many clusters fit on one machine.
CLUSTER_OPTIONS: dict[str, str | int] = {"log_size": "16MiB", "page_cache_size": "64MiB"}


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("--queue"):
        if config.getoption("numprocesses"):
            raise pytest.UsageError("--queue uses all allowed cores, and excludes --numprocesses")
        config.pluginmanager.register(QueuePlugin())


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    is_control_run = config.getoption("--control")
    for item in items:
        for marker in item.iter_markers("known_bug"):
            bug_id, *case_names = marker.args
            if not case_names or any(item.name.endswith(f"[{name}]") for name in case_names):
                is_strict = marker.kwargs["is_deterministic"] and not is_control_run
                item.add_marker(
                    pytest.mark.xfail(
                        reason=f"known bug {bug_id}", raises=WrongBehavior, strict=is_strict
                    )
                )


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("needs_root") and os.geteuid() != 0:
        pytest.skip("needs root")
    if item.get_closest_marker("full_size") and not item.config.getoption("--full-size"):
        pytest.skip("needs --full-size")
    if item.get_closest_marker("needs_release") and "QUORUMFS_RELEASES" not in os.environ:
        pytest.skip("needs QUORUMFS_RELEASES")


@pytest.fixture(scope="session", autouse=True)
def isolate_worker() -> None:
    """smbd and stress-ng visit every mount point, and would block on another worker's faults."""
    os.umask(0o022)
    if os.geteuid() == 0:
        enter_private_mount_namespace()


@pytest.fixture
def scratch_directory() -> Iterator[Path]:
    with create_scratch_directory() as path:
        yield path


@pytest.fixture
def start_cluster(scratch_directory: Path) -> Iterator[ClusterFactory]:
    indexes = itertools.count()
    with contextlib.ExitStack() as cleanup:

        def start_new_cluster(**options: str | int) -> Cluster:
            cluster_type = HostCluster if SHARED_DIRECTORY else Cluster
            new_cluster = cluster_type(scratch_directory / f"cluster-{next(indexes)}")
            cleanup.callback(new_cluster.close)
            new_cluster.start_all_nodes(**(CLUSTER_OPTIONS | options))
            return new_cluster

        yield start_new_cluster


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    """Five masters, one slave and one cache."""
    return start_cluster()


@pytest.fixture
def routed_cluster(scratch_directory: Path) -> Iterator[RoutedCluster]:
    """Like `cluster`, on a network that can be partitioned."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    new_cluster = RoutedCluster(scratch_directory / "routed-cluster")
    with enter_namespace(None), contextlib.closing(new_cluster):
        new_cluster.deploy_nodes(**CLUSTER_OPTIONS)
        yield new_cluster


@pytest.fixture
def disks(cluster: Cluster) -> Iterator[dict[str, LoopDisk]]:
    """Moves each node of `cluster` to a disk that can stall, fill up and lose power."""
    if os.geteuid() != 0 or not Path("/dev/loop-control").exists():
        pytest.skip("disk faults need root and loop devices")
    with move_to_loop_disks(cluster) as disks_by_node:
        yield disks_by_node


@pytest.fixture
def is_full_size(request: pytest.FixtureRequest) -> bool:
    return bool(request.config.getoption("--full-size"))


@pytest.fixture
def round_count(request: pytest.FixtureRequest) -> int:
    return int(request.config.getoption("--rounds"))


@pytest.fixture
def is_control(request: pytest.FixtureRequest) -> bool:
    return bool(request.config.getoption("--control"))
