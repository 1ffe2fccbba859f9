"""`quorumfs snapshot schedule`."""

import json
from typing import Any

from harness import Cluster, wait_until


def list_snapshots(cluster: Cluster, schedule: str | None) -> list[dict[str, Any]]:
    report = json.loads(cluster.run_client_command("snapshot", "list", "--json").stdout)
    return [snapshot for snapshot in report["snapshots"] if snapshot.get("schedule") == schedule]


def list_schedules(cluster: Cluster) -> list[tuple[str, float, int]]:
    report = json.loads(cluster.run_client_command("snapshot", "schedule", "list", "--json").stdout)
    return [
        (each["name"], each["interval_seconds"], each["keep_count"]) for each in report["schedules"]
    ]


def test_schedule_survives_a_takeover_and_deletes_only_its_own(cluster: Cluster) -> None:
    def wait_for_rotation() -> None:
        txid = max(node.applied_txid for node in cluster.get_statuses().values())
        wait_until(
            lambda: [each["txid"] > txid for each in list_snapshots(cluster, "fast")] == [True] * 2,
            "the schedule has replaced all its snapshots",
        )

    user_names = ["fast", "fast-2020-01-01T000000Z"]
    for name in user_names:
        cluster.run_client_command("snapshot", "create", name)
    cluster.run_client_command("snapshot", "schedule", "set", "fast", "--every=1s", "--keep=2")
    assert list_schedules(cluster) == [("fast", 1, 2)]
    wait_for_rotation()
    cluster.kill_nodes(cluster.wait_for_sequencer())
    wait_for_rotation()

    cluster.run_client_command("snapshot", "schedule", "delete", "fast")
    assert not list_schedules(cluster)
    assert len(list_snapshots(cluster, "fast")) >= 2
    assert [snapshot["name"] for snapshot in list_snapshots(cluster, None)] == user_names
    cluster.start_all_nodes()
    cluster.wait_for_equal_digests()
    cluster.run_client_command("scrub")


def test_refusals_name_the_cause(cluster: Cluster) -> None:
    client_config = f"--config={cluster.directory}/clients/read-write/client.toml"
    for arguments, expected_message in [
        (["set", "name", "--every=0s", "--keep=1"], "interval"),
        (["set", "name", "--every=1h", "--keep=0"], "keep_count"),
        (["set", "name", "--every=1h", "--keep=5000"], "keep_count"),
        (["set", "a/b", "--every=1h", "--keep=1"], "not a file name"),
        (["set", "", "--every=1h", "--keep=1"], "not a file name"),
        (["set", "name", "--every=1h", "--keep=1", client_config], "admin credential"),
        (["delete", "absent"], "does not exist"),
    ]:
        result = cluster.run_client_command("snapshot", "schedule", *arguments, check=False)
        assert result.returncode == 1
        assert expected_message in result.stderr
