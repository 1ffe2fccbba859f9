"""Listings of a lagging mount that last longer than a node keeps an unused transaction."""

import os
import time
from pathlib import Path

from harness import ClusterFactory

FILE_COUNT = 36_000  # The daemon holds 32,768 entries at once.


def test_slow_listing_keeps_its_transaction(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster(masters=3, slaves=0)
    names = {f"file-{index}" for index in range(FILE_COUNT)}
    (source := scratch_directory / "source").mkdir()
    for name in names:
        (source / name).touch()
    cluster.run_client_command("cp", source, "quorumfs:/shared")
    strict, lagging = (cluster.mount_node(name).path for name in ("master-1", "cache-1"))
    cluster.run_client_command("wait", lagging)
    listed_names = []
    for index, entry in enumerate(os.scandir(lagging / "shared")):
        listed_names.append(entry.name)
        if index == 5000:
            (strict / "shared/new").touch()
            time.sleep(12)
    assert sorted(listed_names) == sorted(names)
