"""Connections end with their certificates, and never take the descriptors that a node needs."""

import contextlib
import errno
import os
import resource
import shutil
import socket
import ssl
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import (
    Cluster,
    ClusterFactory,
    mark_known_bug,
    report_wrong_behavior,
    run_quorumfs,
    wait_until,
)
from harness.command import CommandResult
from mount_support import expect_errno

DESCRIPTOR_LIMIT = 256


def issue_credential(cluster: Cluster, *options: str) -> Path:
    """Returns the client configuration of a new credential named "artist"."""
    arguments = "artist", "--role=read-write", "--allow-root", *options
    run_quorumfs("credential", "issue", *arguments, "--dir", cluster.directory)
    return cluster.directory / "clients/artist/client.toml"


def get_addresses(cluster: Cluster) -> dict[str, tuple[str, int]]:
    nodes = tomllib.loads(cluster.config_path.read_text())["nodes"]
    addresses = {node["name"]: node["address"].split(":") for node in nodes}
    return {name: (host, int(port)) for name, (host, port) in addresses.items()}


def open_connection(address: tuple[str, int], credential_directory: Path) -> ssl.SSLSocket:
    """Completes the first step of docs/formats/transport.md, and reads the server's reply."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(credential_directory / "ca.pem")
    context.load_cert_chain(
        credential_directory / "certificate.pem", credential_directory / "key.pem"
    )
    connection = context.wrap_socket(socket.create_connection(address, 20))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(b"\0")
    connection.recv(1)
    return connection


def wait_until_closed(connection: ssl.SSLSocket) -> None:
    """Raises TimeoutError if the server keeps the connection."""
    with connection, contextlib.suppress(ConnectionError, ssl.SSLError):
        while connection.recv(4096):
            pass


def copy_deployment(cluster: Cluster, scratch_directory: Path) -> Path:
    """The nodes read their revocation lists elsewhere, as on machines of their own."""
    deployment = scratch_directory / "deployment"
    for name in ["authority", "clients"]:
        shutil.copytree(cluster.directory / name, deployment / name)
    for name in cluster.get_node_names():
        (deployment / "nodes" / name / "credential").mkdir(parents=True)
    return deployment


def test_one_command_revokes_on_every_node(cluster: Cluster, scratch_directory: Path) -> None:
    config_path = issue_credential(cluster)
    deployment = copy_deployment(cluster, scratch_directory)
    root = cluster.mount_node(config_path=config_path).path
    (root / "before").touch()
    absent_nodes = "master-5", "cache-1"
    cluster.kill_nodes(*absent_nodes)
    connections = [
        open_connection(address, config_path.parent / "credential")
        for name, address in get_addresses(cluster).items()
        if name not in absent_nodes
    ]

    output = run_quorumfs("credential", "revoke", "artist", "--dir", deployment).stdout
    with pytest.raises(OSError):
        (root / "after").touch()
    assert all(f"{name} has not confirmed" in output for name in absent_nodes)
    for connection in connections:
        wait_until_closed(connection)

    def count_refusals() -> int:
        result = run_quorumfs("status", "--config", config_path, check=False)
        return result.stdout.count("revoked")

    cluster.recover_nodes(*absent_nodes)
    wait_until(lambda: count_refusals() == 7, "the returning nodes refuse the credential")
    cluster.stop_all_nodes()
    cluster.start_all_nodes()
    wait_until(lambda: count_refusals() == 7, "the restarted nodes refuse the credential")
    assert os.listdir(cluster.mount_node().path) == ["before"]


def test_revocation_list_works_without_a_quorum(cluster: Cluster) -> None:
    config_path = issue_credential(cluster)
    cluster.kill_nodes("master-3", "master-4", "master-5")
    connection = open_connection(
        get_addresses(cluster)["slave-1"], config_path.parent / "credential"
    )
    result = run_quorumfs("credential", "revoke", "artist", "--dir", cluster.directory, check=False)
    assert result.returncode == 1 and "did not confirm the revocation" in result.stderr
    wait_until_closed(connection)


def copy_offline(config_path: Path, scratch_directory: Path) -> CommandResult:
    paths = "quorumfs:/", scratch_directory / os.urandom(8).hex()
    options = "--offline", "--node=slave-1", f"--config={config_path}"
    return run_quorumfs("cp", *options, *paths, check=False)


def test_clients_refuse_a_revoked_node(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    """The node does not know of its revocation, like an impostor with its key."""
    cluster = start_cluster(masters=3, caches=0, client_timeout="3s")
    cluster.wait_for_equal_digests()
    deployment = copy_deployment(cluster, scratch_directory)
    cluster.kill_nodes(*cluster.get_node_names("master"))
    run_quorumfs("credential", "revoke", "slave-1", "--dir", deployment, check=False)
    assert copy_offline(cluster.config_path, scratch_directory).returncode == 0
    result = copy_offline(deployment / "clients/admin/client.toml", scratch_directory)
    assert result.returncode != 0 and "revoked" in result.stderr


@mark_known_bug("K49", is_deterministic=True)
def test_returning_node_refuses_offline_reads_of_a_revoked_credential(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster(masters=3, caches=0, client_timeout="3s")
    config_path = issue_credential(cluster)
    deployment = copy_deployment(cluster, scratch_directory)
    cluster.wait_for_equal_digests()
    cluster.stop_node("slave-1")
    run_quorumfs("credential", "revoke", "artist", "--dir", deployment)
    cluster.kill_nodes(*cluster.get_node_names("master"))
    cluster.start_node("slave-1")
    wait_until(
        lambda: copy_offline(cluster.config_path, scratch_directory).returncode == 0,
        "the slave serves offline reads",
    )
    with report_wrong_behavior():
        assert copy_offline(config_path, scratch_directory).returncode != 0


@pytest.mark.slow
def test_mount_stops_at_expiry_and_continues_once_renewed(cluster: Cluster) -> None:
    config_path = issue_credential(cluster, "--validity=10s")
    root = cluster.mount_node(config_path=config_path).path
    (root / "before").touch()
    wait_until_closed(
        open_connection(get_addresses(cluster)["master-1"], config_path.parent / "credential")
    )

    def can_create_file() -> bool:
        with contextlib.suppress(OSError):
            (root / os.urandom(8).hex()).touch()
            return True
        return False

    wait_until(lambda: not can_create_file(), "the mount is refused")
    with expect_errno(errno.EACCES):
        (root / "expired").touch()
    run_quorumfs("credential", "renew", "artist", "--dir", cluster.directory)
    wait_until(can_create_file, "the mount has loaded the new credential")


def test_nodes_load_renewed_credentials_without_a_restart(cluster: Cluster) -> None:
    def get_expiry_times() -> set[float]:
        nodes = cluster.get_statuses().values()
        return {node.metrics.get("credential_expiry_timestamp_seconds", 0) for node in nodes}

    old_expiry_time = max(get_expiry_times())
    for name in cluster.get_node_names():
        run_quorumfs("credential", "renew", name, "--validity=3000d", "--dir", cluster.directory)
    wait_until(lambda: min(get_expiry_times()) > old_expiry_time, "all nodes have reloaded")
    cluster.run_client_command("snapshot", "create", "renewed")


def open_idle_socket(address: tuple[str, int]) -> socket.socket:
    connection = socket.socket()
    connection.setblocking(False)
    connection.connect_ex(address)
    return connection


@pytest.mark.parametrize("kind", ["authenticated", "silent", "http"])
def test_masters_survive_more_connections_than_descriptors(
    start_cluster: ClusterFactory, kind: str
) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    root = cluster.mount_node().path
    statuses = cluster.get_statuses()
    credential_directory = cluster.directory / "clients/read-only/credential"
    connect: Callable[[tuple[str, int]], socket.socket] = open_idle_socket
    if kind == "authenticated":
        connect = lambda address: open_connection(address, credential_directory)  # noqa: E731
    pids = {name: cluster.get_pid(name) for name in statuses}
    with contextlib.ExitStack() as connections:
        for name, address in get_addresses(cluster).items():
            resource.prlimit(pids[name], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
            if kind == "http":
                host, port = statuses[name].http_address.split(":")
                address = host, int(port)
            with contextlib.suppress(TimeoutError):
                for _ in range(DESCRIPTOR_LIMIT + 20):
                    connections.enter_context(connect(address))

        contents = os.urandom(2**20)
        (root / "file").write_bytes(contents)
        assert {name: cluster.get_pid(name) for name in statuses} == pids
        cluster.kill_nodes("master-3")
        cluster.recover_nodes("master-3")
        if kind == "authenticated":
            assert "master-1 refuses new clients" in cluster.run_client_command("status").stdout
    assert (cluster.mount_node().path / "file").read_bytes() == contents


def test_one_credential_cannot_take_all_connections(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    config_path = issue_credential(cluster)
    credential_directory = cluster.directory / "clients/read-only/credential"
    with contextlib.ExitStack() as connections:
        for name, address in get_addresses(cluster).items():
            resource.prlimit(cluster.get_pid(name), resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
            for _ in range(DESCRIPTOR_LIMIT // 2):
                connections.enter_context(open_connection(address, credential_directory))
        root = cluster.mount_node(config_path=config_path).path
        (root / "file").write_bytes(os.urandom(2**20))
