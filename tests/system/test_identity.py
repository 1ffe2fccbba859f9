"""Replaced, cloned, reinstalled and foreign nodes, which all hold a valid certificate."""

import os
import time
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command, wait_until
from harness.command import BINARY, REPOSITORY_ROOT
from harness.disk import (
    erase_disk,
    erase_runtime_directories,
    get_data_directory,
    restore_disk,
    save_disk,
)
from harness.network import (
    MASTERS,
    SPARE_HOST,
    SUBNETS,
    RoutedCluster,
    get_client_host,
    run_ip_commands,
    run_twin,
)

# Idle masters report the versions of their disks to each other every 250 ms.
DISK_VERSION_DELAY = 1.5


def wait_for_status_text(cluster: Cluster, text: str) -> str:
    """Returns the first line of `quorumfs status` that contains `text`."""

    def find_line() -> str | None:
        lines = cluster.run_client_command("status", check=False).stdout.splitlines()
        return next((line for line in lines if text in line), None)

    return wait_until(find_line, f"status says {text!r}", timeout=20)


def test_superseded_master_that_resumes_completes_no_quorum(routed_cluster: RoutedCluster) -> None:
    cluster = routed_cluster
    for path in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):  # Of the router's namespace.
        path.write_text("0")
    old_side = cluster.mount_node("master-1").path
    new_side = cluster.mount_node("master-4").path
    address = f"{SUBNETS['master-2']}.2"
    cluster.pause_node("master-2")
    with run_twin(cluster, "master-2", copies_data=False):
        run_ip_commands(f"route add {address}/32 via {SUBNETS[SPARE_HOST]}.2")
        cluster.wait_for_equal_digests()

        # These hosts lose the others, and reach the suspended machine at the address again.
        old_hosts = ["master-1", "master-3", get_client_host("master-1")]
        run_ip_commands(
            f"route add {address}/32 dev veth1 table 100",
            *(f"rule add from {SUBNETS[host]}.2 to {address} lookup 100" for host in old_hosts),
        )
        new_hosts = [host for host in SUBNETS if host not in [*old_hosts, "master-2"]]
        cluster.drop_packets(
            link for old in old_hosts for new in new_hosts for link in [(old, new), (new, old)]
        )
        cluster.resume_node("master-2")

        (new_side / "kept").write_text("kept")
        with pytest.raises(OSError):
            (old_side / "forked").write_text("forked")
        assert "master-2" in wait_for_status_text(cluster, "superseded")

        cluster.kill_nodes("master-2")
        run_ip_commands("route flush table 100")
        cluster.heal_network()
        cluster.wait_for_equal_digests()
        assert (old_side / "kept").read_text() == "kept"


def test_status_names_a_clone_beside_the_original(routed_cluster: RoutedCluster) -> None:
    cluster = routed_cluster
    mount = cluster.mount_node("master-2").path
    with run_twin(cluster, "master-2", copies_data=True):
        assert f"master-2 at {SUBNETS[SPARE_HOST]}.2" in wait_for_status_text(cluster, "clone")
        (mount / "file").write_text("data")
        cluster.wait_for_equal_digests()
    cluster.run_client_command("status", "--wait", "30s")


@pytest.mark.parametrize("name", ["master-1", "slave-1", "cache-1"])
def test_node_on_the_directory_of_another_cluster_is_refused(
    start_cluster: ClusterFactory, name: str
) -> None:
    earlier = start_cluster(masters=3, checkpoint_interval="100ms")
    earlier_mount = earlier.mount_node(name, *([] if name == "master-1" else ["--writable"]))
    data = os.urandom(200_000)
    (earlier_mount.path / "earlier").write_bytes(data)
    assert (earlier_mount.path / "earlier").read_bytes() == data
    earlier_mount.unmount()
    earlier.wait_for_equal_digests()
    earlier.stop_all_nodes()

    cluster = start_cluster(masters=3)
    mount = cluster.mount_node("master-2").path
    for index in range(50):  # The new cluster's txid passes that of the earlier one.
        (mount / str(index)).write_text("data")
    cluster.stop_node(name)
    earlier_directory = get_data_directory(earlier, name)
    erase_disk(cluster, name)
    earlier_directory.rename(get_data_directory(cluster, name))
    cluster.start_node(name)

    assert name in wait_for_status_text(cluster, "another volume")
    assert cluster.get_statuses()[name].state != "serving"
    (mount / "later").write_text("data")

    cluster.stop_node(name)
    get_data_directory(cluster, name).rename(earlier_directory)
    cluster.recover_nodes(name)
    earlier.start_all_nodes()
    assert (earlier.mount_node(name).path / "earlier").read_bytes() == data


def test_reinstalled_majority_leaves_the_survivors_intact(cluster: Cluster) -> None:
    mount = cluster.mount_node("master-1")
    data = os.urandom(200_000)
    (mount.path / "file").write_bytes(data)
    mount.unmount()
    cluster.wait_for_equal_digests()
    cluster.stop_all_nodes()
    erase_runtime_directories(cluster, *MASTERS)
    for name in MASTERS[:3]:
        erase_disk(cluster, name)
        token = "".join(f"{master}\n" for master in MASTERS)
        (cluster.directory / "nodes" / name / "bootstrap-token").write_text(token)
    cluster.recover_nodes(*MASTERS[:3])
    new_mount = cluster.mount_node("master-1")
    for index in range(50):
        (new_mount.path / str(index)).write_text("data")
    new_mount.unmount()

    survivors = [*MASTERS[3:], "slave-1"]
    for name in survivors:
        cluster.start_node(name)
    for name in survivors:
        log_path = cluster.get_log_path(name)
        wait_until(lambda: "another volume" in log_path.read_text(), f"{name} says why", 20)
    wait_for_status_text(cluster, "another volume")

    for name in survivors:
        assert (cluster.mount_node(name, "--offline").path / "file").read_bytes() == data


def test_offline_mount_of_an_old_volume_is_copied_into_a_new_one(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(masters=1, slaves=1, caches=0)
    mount = cluster.mount_node("master-1")
    (mount.path / "file").write_text("data")
    old_volume_id = os.getxattr(mount.path, "quorumfs.volume_id")
    mount.unmount()
    cluster.wait_for_equal_digests()
    cluster.stop_all_nodes()
    erase_runtime_directories(cluster, "master-1")
    erase_disk(cluster, "master-1")
    (cluster.directory / "nodes/master-1/bootstrap-token").write_text("master-1\n")
    cluster.recover_nodes("master-1")
    cluster.start_node("slave-1")
    old_root = cluster.mount_node("slave-1", "--offline").path
    cluster.run_client_command("cp", "--node", "master-1", f"{old_root}/.", "quorumfs:/")
    assert os.getxattr(old_root, "quorumfs.volume_id") == old_volume_id
    assert (cluster.mount_node("master-1").path / "file").read_text() == "data"


def test_slave_keeps_the_changes_that_restored_masters_have_lost(cluster: Cluster) -> None:
    cluster.stop_all_nodes()
    for name in MASTERS:
        save_disk(cluster, name)
    cluster.start_all_nodes()
    mount = cluster.mount_node("master-1")
    data = os.urandom(200_000)
    (mount.path / "file").write_bytes(data)
    mount.unmount()
    cluster.wait_for_equal_digests()
    cluster.stop_all_nodes()

    erase_runtime_directories(cluster, *MASTERS)
    for name in MASTERS:
        restore_disk(cluster, name)
    cluster.recover_nodes(*MASTERS)
    new_mount = cluster.mount_node("master-1")
    for index in range(50):
        (new_mount.path / str(index)).write_text("data")
    cluster.start_node("slave-1")

    assert "slave-1" in wait_for_status_text(cluster, "another history")
    assert (cluster.mount_node("slave-1", "--offline").path / "file").read_bytes() == data


def test_masters_that_started_before_their_disks_were_mounted_serve_again(cluster: Cluster) -> None:
    mount = cluster.mount_node("master-1").path
    (mount / "file").write_text("data")
    cluster.kill_nodes(*MASTERS)
    erase_runtime_directories(cluster, *MASTERS)
    for name in MASTERS[:3]:
        save_disk(cluster, name)
        erase_disk(cluster, name)
    for name in MASTERS:
        cluster.start_node(name)
    wait_for_status_text(cluster, "too many of the reachable masters have an empty")

    cluster.kill_nodes(*MASTERS[:3])
    for name in MASTERS[:3]:
        restore_disk(cluster, name)
    cluster.recover_nodes(*MASTERS[:3])
    assert (mount / "file").read_text() == "data"


def test_service_requires_the_mounts_of_its_directories(
    cluster: Cluster, scratch_directory: Path
) -> None:
    config_path = cluster.directory / "nodes/master-1/node.toml"
    config_path.write_text('log_directory = "/srv/log 100%"\n' + config_path.read_text())
    environment = os.environ | {
        "QUORUMFS_CONFIG_ROOT": str(cluster.directory / "nodes"),
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
    }
    output_directory = scratch_directory / "units"
    run_command(REPOSITORY_ROOT / "packaging/quorumfs-generator", output_directory, env=environment)
    drop_in = output_directory / "quorumfs@master-1.service.d/mounts.conf"
    assert drop_in.read_text().splitlines() == [
        "[Unit]",
        f'RequiresMountsFor="{get_data_directory(cluster, "master-1")}"',
        'RequiresMountsFor="/srv/log 100%%"',
    ]


def test_peers_expose_an_old_disk_after_their_own_restart(cluster: Cluster) -> None:
    mount = cluster.mount_node("master-2").path
    cluster.kill_nodes("master-1")
    save_disk(cluster, "master-1")
    cluster.recover_nodes("master-1")
    (mount / "file").write_bytes(os.urandom(200_000))
    cluster.wait_for_equal_digests()
    time.sleep(DISK_VERSION_DELAY)
    cluster.kill_nodes("master-1")
    for name in MASTERS[1:]:
        cluster.stop_node(name)
        cluster.recover_nodes(name)

    restore_disk(cluster, "master-1")
    erase_runtime_directories(cluster, "master-1")
    cluster.recover_nodes("master-1")
    assert "the disk of master-1 is older than" in cluster.get_log_path("master-1").read_text()
