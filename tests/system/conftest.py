"""Fixtures of the system tests. Each test gets its own directories, ports and processes."""

import contextlib
import itertools
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command

# /var/tmp is on a disk even where /tmp is a tmpfs.
SCRATCH_ROOT = os.environ.get("QUORUMFS_TEST_DIRECTORY", "/var/tmp")

# Smaller than the defaults, so that many clusters fit on one machine.
CLUSTER_OPTIONS: dict[str, str | int] = {"log_size": "16MiB", "page_cache_size": "64MiB"}


@pytest.fixture
def scratch_directory() -> Iterator[Path]:
    path = Path(tempfile.mkdtemp(prefix="quorumfs-test-", dir=SCRATCH_ROOT)).resolve()
    path.chmod(0o755)  # Some tests use a mount as another user.
    yield path
    run_command("rm", "-rf", "--one-file-system", path)


@pytest.fixture
def start_cluster(scratch_directory: Path) -> Iterator[ClusterFactory]:
    indexes = itertools.count()
    with contextlib.ExitStack() as cleanup:

        def start_new_cluster(**options: str | int) -> Cluster:
            new_cluster = Cluster(scratch_directory / f"cluster-{next(indexes)}")
            cleanup.callback(new_cluster.close)
            new_cluster.start_all_nodes(**(CLUSTER_OPTIONS | options))
            return new_cluster

        yield start_new_cluster


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    """Five masters, one slave and one cache."""
    return start_cluster()
