"""Link faults and repeated calls for the reproductions of the area `core`."""

import collections
import dataclasses
import time
from typing import Callable

from regressions.support.cluster import run_command, try_call

from regressions.support.routed_cluster import RoutedCluster

THREE_MASTERS = ["master-1", "master-2", "master-3"]


def get_host_prefix(cluster: RoutedCluster, host: str) -> list[str]:
    return ["nsenter", f"--net={cluster.namespaces[host]}"]


def limit_link(cluster: RoutedCluster, host: str, rate: str) -> None:
    """Limits both directions of the link of `host` to `rate`."""
    options = ["root", "tbf", "rate", rate, "burst", "32kb", "latency", "50ms"]
    run_command(*get_host_prefix(cluster, host), "tc", "qdisc", "replace", "dev", "eth0", *options)
    run_command("tc", "qdisc", "replace", "dev", host, *options)


def drop_matching_packets(cluster: RoutedCluster, host: str, condition: str) -> None:
    """Drops the packets from and to `host` that match the nft expression `condition`."""
    cluster.drop_packets()
    for field in ("saddr", "daddr"):
        run_command(
            "nft",
            f"add rule ip faults forward ip {field} {cluster.addresses[host]} {condition} drop",
        )


def find_sequencer(cluster: RoutedCluster) -> str:
    return next(
        (str(node["name"]) for node in cluster.get_status()["nodes"] if node.get("is_sequencer")),
        "",
    )


@dataclasses.dataclass
class CallStatistics:
    call_count: int = 0
    max_latency: float = 0
    errors: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)

    def repeat_call(self, function: Callable[[], object], duration: float, interval: float) -> None:
        deadline = time.monotonic() + duration
        while (start_time := time.monotonic()) < deadline:
            if isinstance(result := try_call(function), str):
                self.errors[result] += 1
            self.call_count += 1
            self.max_latency = max(self.max_latency, time.monotonic() - start_time)
            time.sleep(interval)

    def __str__(self) -> str:
        return f"{self.call_count=} {self.max_latency=:.2f} s {self.errors=}"
