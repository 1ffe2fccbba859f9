"""The share of examples/smb.conf, served by a private smbd on a loopback port."""

import contextlib
import dataclasses
import errno
import fcntl
import os
import pwd
import re
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, Mount, run_command
from harness.network import enter_namespace
from harness.process import read_process_counter
from harness.smb_client import SmbConnection
from harness.smb_server import format_example_share, run_smbd
from mount_support import expect_errno, switch_user

pytestmark = pytest.mark.needs_root  # smbd switches users.

# The kernel limits the name of an extended attribute to 255 bytes.
MAX_NAME_SIZE = 255 - len("glusterfs.get_real_filename:")


@dataclasses.dataclass(frozen=True)
class Share:
    mount: Mount
    local_directory: Path  # Holds smb.conf, and is the working directory of smbclient.
    port: int

    def run_client(self, commands: str) -> str:
        options = ["-s", "smb.conf", "-U", "guest%", "-p", str(self.port), "-c", commands]
        result = run_command("smbclient", "//127.0.0.1/studio", *options, cwd=self.local_directory)
        # The exit status reflects only the last command.
        assert "NT_STATUS" not in result.stdout + result.stderr
        return result.stdout

    def write_file(self, name: str, data: bytes) -> None:
        (self.local_directory / "upload").write_bytes(data)
        self.run_client(f'put upload "{name}"')

    def read_file(self, name: str) -> bytes:
        self.run_client(f'get "{name}" download')
        return (self.local_directory / "download").read_bytes()


@pytest.fixture
def reserved_port() -> Iterator[int]:
    """Stays bound without listening, so that only a server that names the port can get it."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


@contextlib.contextmanager
def serve_share(mount: Mount, directory: Path, port: int) -> Iterator[Share]:
    with run_smbd(format_example_share(mount.path), directory, port):
        yield Share(mount, directory, port)


@pytest.fixture
def share(cluster: Cluster, scratch_directory: Path, reserved_port: int) -> Iterator[Share]:
    mount = cluster.mount_node("master-1", "--hard")
    with serve_share(mount, scratch_directory / "samba", reserved_port) as new_share:
        yield new_share


def test_share_refuses_a_mount_whose_calls_can_time_out(
    cluster: Cluster, scratch_directory: Path, reserved_port: int
) -> None:
    with serve_share(cluster.mount_node(), scratch_directory / "samba", reserved_port) as share:
        options = ["-s", "smb.conf", "-U", "guest%", "-p", str(reserved_port), "-c", "ls"]
        result = run_command(
            "smbclient", "//127.0.0.1/studio", *options, cwd=share.local_directory, check=False
        )
    assert "tree connect failed: NT_STATUS_ACCESS_DENIED" in result.stdout + result.stderr


def test_smbcacls_grants_access_to_one_user(cluster: Cluster, scratch_directory: Path) -> None:
    mount = cluster.mount_node("master-1", "--hard")
    path = cluster.mount_node("master-2").path / "file"
    uid = pwd.getpwnam("daemon").pw_uid
    entry = f"ACL:S-1-22-1-{uid}:0/0x0/0x00120089"  # Allows reading.
    command = ["smbcacls", "-s", "smb.conf", "-U", "guest%", "--numeric", "//127.0.0.1/studio"]
    with enter_namespace(None):  # smbcacls can use only the standard port.
        run_command("ip", "link", "set", "lo", "up")
        with serve_share(mount, scratch_directory / "samba", 445) as share:
            share.write_file("file", b"contents")
            path.chmod(0o700)
            run_command(*command, "file", "--add", entry, cwd=share.local_directory)
            assert entry in run_command(*command, "file", cwd=share.local_directory).stdout
    with switch_user(uid):
        assert path.read_bytes() == b"contents"
    with switch_user(uid + 1), expect_errno(errno.EACCES):
        path.read_bytes()


def test_lock_tests_ask_no_master_but_locks_still_exclude_other_mounts(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    write_count = 200
    with enter_namespace(None):  # SmbConnection can use only the standard port.
        run_command("ip", "link", "set", "lo", "up")
        cluster = start_cluster(slaves=0, caches=0)
        mount = cluster.mount_node("master-1", "--hard", "--local-lock-tests")

        def count_queries() -> float:
            return sum(node.metrics["queries_total"] for node in cluster.get_statuses().values())

        with serve_share(mount, scratch_directory / "samba", 445):
            connection = SmbConnection("127.0.0.1", "guest", "")
            handle = connection.open_exclusively("file")
            initial_count = count_queries()
            for offset in range(write_count):
                connection.write_data(handle, b"x", offset)
            assert count_queries() - initial_count < write_count / 2
        with (
            (cluster.mount_node("master-2").path / "file").open("r+") as holder,
            (mount.path / "file").open("r+") as contender,
        ):
            fcntl.lockf(holder, fcntl.LOCK_EX)
            with expect_errno(errno.EAGAIN):
                fcntl.lockf(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_put_overwrite_rename_and_delete(cluster: Cluster, share: Share) -> None:
    directory = cluster.mount_node("master-2").path / "maps"
    share.run_client("mkdir maps")
    for size in (9_000_000, 10):
        data = os.urandom(size)
        share.write_file("maps/draft", data)
        assert (directory / "draft").read_bytes() == data
    share.write_file("maps/draft:Zone.Identifier", b"stream")
    share.run_client("rename maps/draft maps/final")
    assert os.listdir(directory) == ["final"]
    assert share.read_file("maps/final:Zone.Identifier") == b"stream"
    (directory / "final").write_bytes(b"from another mount")
    assert share.read_file("maps/final") == b"from another mount"
    share.run_client("del maps/final; rmdir maps")
    assert not directory.exists()


@pytest.mark.parametrize("name", ["Wall.png", "Décor-Стена", "n" * MAX_NAME_SIZE], ids=len)
def test_names_match_in_another_letter_case(share: Share, name: str) -> None:
    share.run_client("mkdir Textures")
    share.write_file(f"Textures/{name}", b"old")
    share.write_file(f"TEXTURES/{name.upper()}", b"new")
    assert os.listdir(share.mount.path / "Textures") == [name]
    assert share.read_file(f"textures/{name.lower()}") == b"new"


def test_case_insensitive_directory_keeps_one_spelling(
    cluster: Cluster, scratch_directory: Path, reserved_port: int
) -> None:
    cluster.run_client_command("mkdir", "--case-insensitive", "/game")
    directory = cluster.mount_node("master-2").path / "game"
    directory.chmod(0o777)
    mount = cluster.mount_node("master-1", "--hard", "--exact-names", "--subdirectory=/game")
    with serve_share(mount, scratch_directory / "samba", reserved_port) as share:
        share.run_client("mkdir Textures")
        share.write_file("TEXTURES/Rock.png", b"from Windows")
        (directory / "textures/rock.png").write_bytes(b"from Linux")
        assert share.read_file("Textures/ROCK.PNG") == b"from Linux"
        share.run_client("rename textures/Rock.png textures/ROCK.png")
        share.run_client("rename Textures textures")
        assert list(directory.glob("*/*")) == [directory / "textures/ROCK.png"]
        share.run_client("del TEXTURES/rock.png; rmdir Textures")
        assert not os.listdir(directory)


def test_snapshots_are_previous_versions(cluster: Cluster, share: Share) -> None:
    names = ["before the demo", "alpha"]
    share.run_client("mkdir Maps")
    for name in names:
        share.write_file("Maps/Level", name.encode())
        cluster.run_client_command("snapshot", "create", name)
        time.sleep(1)  # SMB identifies a version by its time in seconds.
    share.write_file("Maps/Level", b"damaged")
    versions = sorted(set(re.findall(r"@GMT-\S+", share.run_client("allinfo Maps/Level"))))
    assert [share.read_file(f"{version}/Maps/Level").decode() for version in versions] == names
    assert share.read_file(f"{versions[0]}/MAPS/level").decode() == names[0]
    share.run_client("del Maps/Level")
    assert "Level" in share.run_client(f"ls {versions[0]}/Maps/*")
    assert share.read_file(f"{versions[0]}/Maps/Level").decode() == names[0]
    share.run_client("rmdir Maps")
    assert share.read_file(f".snapshots/{names[0]}/Maps/Level").decode() == names[0]


@pytest.mark.slow
@pytest.mark.fsync_bound
def test_cost_of_a_create_does_not_grow_with_the_directory(share: Share) -> None:
    batch_count, batch_size = 10, 2000
    reply_counts = [0]
    for batch_index in range(batch_count):
        batch_directory = share.local_directory / f"batch-{batch_index}"
        batch_directory.mkdir()
        for index in range(batch_size):
            (batch_directory / f"frame-{batch_index}-{index}").touch()
        share.run_client(f"lcd {batch_directory.name}; prompt; mput *")
        # The daemon answers each FUSE request with one writev.
        reply_counts.append(read_process_counter(share.mount.daemon.pid, "io", "syscw"))
        assert batch_size < reply_counts[-1] - reply_counts[-2] < 1.2 * reply_counts[1]
    print(f"{reply_counts=}")
    assert len(os.listdir(share.mount.path)) == batch_count * batch_size
