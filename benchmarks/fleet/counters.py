"""Reads the counters of a machine, of its QuorumFS processes and of its node."""

import contextlib
import json
import os
import re
import socket
import urllib.request
from pathlib import Path

from fleet.layout import HTTP_PORT_OFFSET, Host
from harness.command import run_command
from harness.process import get_cpu_seconds, get_resident_bytes

METRICS_TIMEOUT = 1
LINK_COLUMNS = {"received_bytes": 0, "received_packets": 1, "sent_bytes": 8, "sent_packets": 9}

Sample = dict[str, float]


def find_interface(address: str) -> str:
    """Returns the network interface of a local address."""
    ip_address = socket.gethostbyname(address)
    for interface in json.loads(run_command("ip", "-json", "address").stdout):
        if any(entry["local"] == ip_address for entry in interface["addr_info"]):
            return str(interface["ifname"])
    raise ValueError(f"no interface of this machine has address={address} ({ip_address})")


def read_machine_counters(interface: str, directory: Path) -> Sample:
    """The CPU times are means over the cores. The disk is that of `directory`."""
    with open("/proc/stat") as file:
        user, nice, system, _, _, irq, softirq, steal = map(int, file.readline().split()[1:9])
    tick_rate = os.sysconf("SC_CLK_TCK") * (os.cpu_count() or 1)
    sample = {
        "busy_seconds": round((user + nice + system + irq + softirq) / tick_rate, 3),
        "stolen_seconds": round(steal / tick_rate, 3),
    }
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(fields[0]), int(fields[1])) == directory.stat().st_dev:
            sample["disk_seconds"] = int(fields[12]) / 1000
    for line in Path("/proc/net/dev").read_text().splitlines():
        name, _, values = line.partition(":")
        if name.strip() == interface:
            sample |= {key: int(values.split()[column]) for key, column in LINK_COLUMNS.items()}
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
