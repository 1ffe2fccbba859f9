"""What a missing, foreign, read-only or client credential can and cannot do."""

import contextlib
import errno
import socket
import ssl
import tomllib
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command, run_quorumfs
from harness.history.drivers import LibraryDriver
from mount_support import expect_errno


def receive_byte(address: str, credential_directory: Path | None) -> bytes:
    """Returns what the node sends after a TLS handshake in which the client trusts any server."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if credential_directory:
        context.load_cert_chain(
            credential_directory / "certificate.pem", credential_directory / "key.pem"
        )
    host, port = address.split(":")
    with context.wrap_socket(socket.create_connection((host, int(port)), 30)) as connection:
        return connection.recv(1)


def test_client_without_a_valid_certificate_gets_nothing(start_cluster: ClusterFactory) -> None:
    cluster, other_cluster = start_cluster(), start_cluster(masters=1, slaves=0, caches=0)
    for node in tomllib.loads(cluster.config_path.read_text())["nodes"]:
        for credential in (None, other_cluster.directory / "nodes/master-1/credential"):
            with pytest.raises(ssl.SSLError, match="ALERT"):
                receive_byte(node["address"], credential)


@pytest.mark.needs_root
def test_read_only_credential_cannot_write(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "file").write_text("old")
    (root / "file").chmod(0o666)
    root.chmod(0o777)
    cluster.wait_for_equal_digests()
    config_path = cluster.directory / "clients/read-only/client.toml"
    for node in ("master-1", "slave-1", "cache-1"):
        with contextlib.closing(LibraryDriver(config_path, node)) as driver:
            assert driver.read_file("file") == b"old"
            with expect_errno(errno.EACCES):
                driver.write_file("file", b"new")
            with expect_errno(errno.EACCES):
                driver.create_file("new")
            with expect_errno(errno.EACCES):
                driver.unlink_file("file")
    with expect_errno(errno.EACCES):
        (cluster.mount_node(config_path=config_path).path / "file").write_text("new")
    assert {path.name: path.read_text() for path in root.iterdir()} == {"file": "old"}


def test_read_write_credential_cannot_administer(cluster: Cluster) -> None:
    config_path = cluster.directory / "clients/read-write/client.toml"
    for command in ("snapshot create a", "node remove master-5", "node trust-disk master-1"):
        assert run_quorumfs(*command.split(), "--config", config_path, check=False).returncode == 1
    cluster.wait_for_equal_digests()


def change_role(cluster: Cluster, name: str, role: str) -> None:
    """Replaces a node's certificate by one with `role`; see docs/formats/transport.md."""
    authority = cluster.directory / "authority"
    credential = cluster.directory / "nodes" / name / "credential"
    run_command(
        *("openssl", "req", "-config", "/dev/null", "-subj", f"/CN={name}/OU={role}"),
        *("-CA", authority / "certificate.pem", "-CAkey", authority / "key.pem", "-set_serial", 1),
        *("-key", credential / "key.pem", "-out", credential / "certificate.pem"),
    )


@pytest.mark.slow
@pytest.mark.parametrize("role", ["admin", "read_write", "read_only", "read_node"])
def test_only_a_master_credential_completes_a_quorum(cluster: Cluster, role: str) -> None:
    cluster.kill_nodes("master-3", "master-4", "master-5")
    change_role(cluster, "master-3", role)
    cluster.start_node("master-3")
    assert cluster.run_client_command("snapshot", "create", "a", check=False).returncode == 1

    cluster.stop_node("master-3")
    change_role(cluster, "master-3", "master")
    cluster.recover_nodes("master-3")
    cluster.run_client_command("snapshot", "create", "b")
