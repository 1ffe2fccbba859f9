"""The metrics, the health endpoint and the status page."""

import contextlib
import http.client
import os
import re
from pathlib import Path

from harness import REPOSITORY_ROOT, Cluster, run_command, wait_until


def fetch_path(cluster: Cluster, node_name: str, path: str) -> tuple[int, str]:
    address = cluster.get_statuses()[node_name].http_address
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_masters_export_every_metric_that_the_alerts_use(cluster: Cluster) -> None:
    _, text = fetch_path(cluster, "master-1", "/metrics")
    exported_names = re.findall(r'^(\w+)\{node="master-1",role="master"\} \S+$', text, re.MULTILINE)
    alerts = (REPOSITORY_ROOT / "packaging/alerts.yml").read_text()
    assert set(re.findall(r"quorumfs_\w+", alerts)) <= set(exported_names)
    assert len(exported_names) == len(set(exported_names))


def test_health_endpoint_fails_without_a_quorum(cluster: Cluster) -> None:
    assert fetch_path(cluster, "master-1", "/health") == (200, "serving\n")
    cluster.kill_nodes("master-3", "master-4", "master-5")
    wait_until(lambda: fetch_path(cluster, "master-1", "/health")[0] == 503, "/health fails")


def test_status_page_shows_a_dead_node(cluster: Cluster, scratch_directory: Path) -> None:
    cluster.kill_nodes("cache-1")
    document = run_command(
        "chromium",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *"--headless --disable-gpu --disable-quic --disable-sync --no-first-run".split(),
        *"--disable-background-networking --disable-component-update --no-proxy-server".split(),
        f"--user-data-dir={scratch_directory / 'browser'}",
        "--virtual-time-budget=2500",
        "--dump-dom",
        f"http://{cluster.get_statuses()['master-1'].http_address}/",
    ).stdout
    for expected_text in ["Degraded: 5 of 5", "cache-1 is unreachable", "<h3>rack-3", "<polyline"]:
        assert expected_text in document
