"""Reads the counters of a machine, of its QuorumFS processes and of its node."""

import contextlib
import os
import re
import urllib.request
from pathlib import Path

from fleet.layout import HTTP_PORT_OFFSET, Host
from harness.process import get_cpu_seconds, get_resident_bytes

METRICS_TIMEOUT = 1

Sample = dict[str, float]


def read_machine_counters() -> Sample:
    """The CPU times are means over the cores. Of several links or disks, the busiest counts."""
    with open("/proc/stat") as file:
        user, nice, system, _, _, irq, softirq, steal = map(int, file.readline().split()[1:9])
    tick_rate = os.sysconf("SC_CLK_TCK") * (os.cpu_count() or 1)
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    sample = {
        "busy_seconds": round((user + nice + system + irq + softirq) / tick_rate, 3),
        "stolen_seconds": round(steal / tick_rate, 3),
        "disk_seconds": max((int(fields[12]) for fields in disks), default=0) / 1000,
    }
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    links = [line.partition(":")[2].split() for line in lines]
    columns = {"received_bytes": 0, "received_packets": 1, "sent_bytes": 8, "sent_packets": 9}
    for name, column in columns.items():
        sample[name] = max(int(fields[column]) for fields in links)
    return sample


def read_process_counters(pids: list[int]) -> Sample:
    """Returns sums over the processes, or nothing if one has ended."""
    with contextlib.suppress(OSError, IndexError):
        loop_times = [Path(f"/proc/{pid}/schedstat").read_text().split()[0] for pid in pids]
        return {
            "process_seconds": round(sum(map(get_cpu_seconds, pids)), 2),
            "loop_seconds": round(sum(map(int, loop_times)) / 1e9, 3),
            "resident_mib": sum(map(get_resident_bytes, pids)) >> 20,
        }
    return {}


def read_node_metrics(host: Host) -> Sample:
    """Returns the metrics of the node on this machine, or nothing if it does not answer."""
    url = f"http://127.0.0.1:{host.node_port + HTTP_PORT_OFFSET}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(url, timeout=METRICS_TIMEOUT) as response:
        matches = re.findall(r"^quorumfs_(\w+)\{.*\} (\S+)$", response.read().decode(), re.M)
        return {name: round(float(value), 4) for name, value in matches}
    return {}
