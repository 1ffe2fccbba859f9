"""A client that is lost while it holds leases on what a benchmark uses."""

import subprocess
import time

from harness.cluster import Cluster
from harness.mount import pause_daemon


def lose_client(cluster: Cluster, master: str, seconds: float) -> None:
    """A further strict mount walks the output directories of `bench`, and is then stopped."""
    mount = cluster.mount_node(master)
    command = ["find", *map(str, (mount.path / "bench").glob("run-*")), "-printf", "%s"]
    subprocess.run(command, capture_output=True, check=False)  # Files disappear meanwhile.
    with pause_daemon(mount):
        time.sleep(seconds)
