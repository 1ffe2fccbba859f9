"""Credentials that reach one directory, and mounts of a subdirectory."""

import errno
import os
import random
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command, run_quorumfs, wait_until
from harness.command import CommandResult
from harness.release import use_release
from mount_support import expect_errno, open_descriptor, switch_user

pytestmark = pytest.mark.needs_root

MIB = 1 << 20


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3)


def create_projects(cluster: Cluster) -> Path:
    projects = cluster.mount_node("master-1").path / "projects"
    for name in ("own", "other"):
        (projects / name).mkdir(parents=True)
        (projects / name).chmod(0o777)
        (projects / name / "file").write_text(name)
    return projects


def issue_credential(cluster: Cluster, name: str, *options: str) -> Path:
    arguments = ("--dir", str(cluster.directory), "--role=read-write", *options)
    run_quorumfs("credential", "issue", name, *arguments)
    return cluster.directory / "clients" / name / "client.toml"


def run_with_config(config_path: Path, *arguments: str | Path) -> CommandResult:
    return run_quorumfs(*arguments, "--config", config_path, check=False)


def test_confined_mounts_show_their_directory_as_the_root(cluster: Cluster) -> None:
    projects = create_projects(cluster)
    cluster.run_client_command("snapshot", "create", "first")
    config_path = issue_credential(
        cluster, "own", "--path=/projects//own/", "--uid-range=2000-2999"
    )
    run_quorumfs("credential", "renew", "own", "--dir", cluster.directory)
    listing = run_quorumfs("credential", "list", "--dir", cluster.directory).stdout
    assert listing.count("2000-2999  /projects/own\n") == 2
    cluster.wait_for_equal_digests()

    for index, options in enumerate(["", "--node=master-2", "--node=cache-1 --writable"]):
        root = cluster.mount_node(None, *options.split(), config_path=config_path).path
        assert (root / "file").read_text() == (root / ".snapshots/first/file").read_text() == "own"
        assert os.statvfs(root).f_bavail > 0
        for uid, expected_uid in [(2000, 2000), (3000, 65534)]:
            with switch_user(uid, uid):
                (root / f"{index}-{uid}").write_bytes(bytes(MIB))
            assert (projects / "own" / f"{index}-{uid}").stat().st_uid == expected_uid

    root = cluster.mount_node(config_path=config_path).path
    (projects / "own/moved").mkdir()
    with open_descriptor(root / "moved", os.O_RDONLY) as descriptor:
        (projects / "own/moved").rename(projects / "other/moved")
        (projects / "other/moved/secret").touch()
        with pytest.raises(OSError):
            os.stat("secret", dir_fd=descriptor)
    mount_point = cluster.directory / "mount"
    mount_point.mkdir()
    result = run_with_config(config_path, "mount", "--subdirectory=/projects/other", mount_point)
    assert "the credential is confined to /projects/own" in result.stderr


def test_commands_of_a_confined_credential_stay_in_its_directory(
    cluster: Cluster, scratch_directory: Path
) -> None:
    projects = create_projects(cluster)
    (projects / "own/link").symlink_to("/projects/other")
    cluster.run_client_command("snapshot", "create", "first")
    config_path = issue_credential(cluster, "own", "--path=/projects/own", "--allow-root")
    source = scratch_directory / "source"
    (source / "directory").mkdir(parents=True)
    (source / "directory/large").write_bytes(random.randbytes(2 * MIB))

    commands: list[tuple[str | Path, ...]] = [
        ("cp", source, "quorumfs:/projects/own/copy"),
        ("sync", "--atomic", source, "quorumfs:/projects/own/build"),
        ("clone", "/projects/own/copy", "/projects/own/clone"),
        ("cp", "quorumfs:/projects/own/clone", scratch_directory / "download"),
        ("cp", "quorumfs:/.snapshots/first/projects/own/file", scratch_directory / "old"),
        ("sync", "quorumfs:/projects/own", scratch_directory / "mirror"),
        ("du", "/projects/own"),
        ("rm", "-r", "/projects/own/copy"),
    ]
    for arguments in commands:
        result = run_with_config(config_path, *arguments)
        assert result.returncode == 0, result.stderr
    run_command("diff", "-r", source, scratch_directory / "download")

    commands = [
        ("cp", "quorumfs:/projects/own/link/file", scratch_directory / "secret"),
        ("cp", "quorumfs:/projects", scratch_directory / "all"),
        ("cp", source, "quorumfs:/projects/other/copy"),
        ("clone", "/projects/other", "/projects/own/stolen"),
        ("du", "/"),
        ("diff", "first"),
        ("rm", "-r", "/projects/own/../other"),
    ]
    for arguments in commands:
        assert run_with_config(config_path, *arguments).returncode == 1, arguments
    assert os.listdir(projects / "other") == ["file"]
    assert not list(scratch_directory.glob("all/**/file"))


def test_invalid_limits_are_refused(start_cluster: ClusterFactory) -> None:
    directory = start_cluster(masters=1, slaves=0, caches=0).directory
    for options, message in [
        (["--path=projects"], "must start with /"),
        (["--path", ""], "must start with /"),
        (["--path=/a/../b"], 'must not contain ".."'),
        (["--path=/a/.snapshots"], 'must not contain ".snapshots"'),
        (["--path=" + "/a" * 33], "exceeds 32 names"),
        (["--path=/" + "a" * 256], "more than 255 bytes"),
        *[
            (["--uid-range=" + text], "FIRST-LAST")
            for text in ("5", "9-1", "0-0", "a-b", "1-9" + "9" * 10)
        ],
        (["--uid-range=1-9", "--allow-root"], "excludes --allow-root"),
        (["--path=/a", "--role=admin"], "need the role read-write or read-only"),
    ]:
        role = [] if "--role=admin" in options else ["--role=read-only"]
        result = run_quorumfs(
            "credential", "issue", "new", "--dir", directory, *role, *options, check=False
        )
        assert result.returncode != 0 and message in result.stderr, result.stderr
    assert not (directory / "clients/new").exists()


@pytest.mark.parametrize(
    "options", [["master-2"], ["slave-1"], ["cache-1", "--writable"]], ids="".join
)
def test_subdirectory_mount_follows_changes_of_its_root(
    cluster: Cluster, options: list[str]
) -> None:
    projects = create_projects(cluster)
    cluster.wait_for_equal_digests()
    mount = cluster.mount_node(*options, "-o", "subdirectory=/projects/own")
    root, own = mount.path, projects / "own"

    def wait_for_view() -> None:
        if options != ["master-2"]:
            run_quorumfs("wait", root)

    assert root.stat().st_ino == own.stat().st_ino
    for index in range(6):
        assert not (root / f"file-{index}").exists()
        assert (root / "file").read_text() == "own" + "x" * index
        (own / f"file-{index}").touch()
        (own / "new").write_text("own" + "x" * (index + 1))
        (own / "new").rename(own / "file")
        own.chmod(0o770 + index)
        wait_for_view()
        assert (root / f"file-{index}").exists() and f"file-{index}" in os.listdir(root)
        assert root.stat().st_mode & 0o777 == 0o770 + index
        if index == 2:
            own = own.rename(projects / "other/renamed")
        if index == 3:
            mount.kill_daemon()

    (own / "first/work").mkdir(parents=True)
    wait_for_view()
    previous_directory = os.getcwd()
    os.chdir(root / "first/work")
    try:
        (own / "first").rename(own / "second")
        wait_until(lambda: os.getcwd() == str(root / "second/work"), "the directory has moved")
    finally:
        os.chdir(previous_directory)


def test_subdirectory_of_a_snapshot_and_invalid_subdirectories(cluster: Cluster) -> None:
    projects = create_projects(cluster)
    cluster.run_client_command("snapshot", "create", "first")
    (projects / "own/file").write_text("changed")
    root = cluster.mount_node(None, "--snapshot=first", "--subdirectory=/projects/own").path
    assert (root / "file").read_text() == "own"
    with expect_errno(errno.EROFS):
        (root / "new").touch()
    mount_point = cluster.directory / "mount"
    mount_point.mkdir()
    for path, message in [
        ("/missing", "No such file"),
        ("/projects/own/file", "Not a directory"),
        ("", "empty"),
    ]:
        result = run_with_config(
            cluster.config_path,
            "mount",
            "--subdirectory",
            path,
            mount_point,
        )
        assert result.returncode != 0 and message in result.stderr, result.stderr


def test_confinement_holds_in_a_restored_backup(start_cluster: ClusterFactory) -> None:
    """The restored directory has another inode number."""
    source, destination = (start_cluster(masters=1, slaves=0, caches=0) for _ in range(2))
    create_projects(source)
    stream = source.directory / "backup"
    source.run_client_command("snapshot", "create", "first")
    source.run_client_command("backup", "send", "first", "--file", stream)
    config_path = issue_credential(destination, "own", "--path=/projects/own")
    assert run_with_config(config_path, "du", "/projects/own").returncode == 1
    destination.run_client_command("backup", "receive", "--file", stream)
    assert (destination.mount_node(config_path=config_path).path / "file").read_text() == "own"
    assert (
        "confined to /projects/own" in run_with_config(config_path, "du", "/projects/other").stderr
    )


@pytest.mark.needs_release
def test_confinement_starts_with_the_finalized_upgrade(start_cluster: ClusterFactory) -> None:
    with use_release("0.3.0"):
        cluster = start_cluster(masters=3)
        projects = create_projects(cluster)
        squashed_config_path = cluster.directory / "clients/read-write/client.toml"
        old_roots = [
            cluster.mount_node(name, config_path=squashed_config_path).path
            for name in ("master-2", "cache-1")
        ]
    config_path = issue_credential(cluster, "own", "--path=/projects/own")
    config_path.write_text('timeout = "2s"\n' + config_path.read_text())
    assert run_with_config(config_path, "du", "/projects/own").returncode == 1
    for name in cluster.get_node_names():
        cluster.stop_node(name)
        cluster.recover_nodes(name)
    config_path.write_text(config_path.read_text().split("\n", 1)[1])
    assert "upgrade finalize" in run_with_config(config_path, "du", "/projects/own").stderr
    cluster.run_client_command("upgrade", "finalize")

    # Most extents of these files cover only a part of their chunk.
    contents = {
        name: bytearray(random.randbytes(size))
        for name, size in [("small", 200_000), ("large", 5 * MIB)]
    }
    for name, data in contents.items():
        with open_descriptor(projects / "own" / name, os.O_RDWR | os.O_CREAT) as descriptor:
            os.write(descriptor, data)
            os.fchmod(descriptor, 0o644)
            for offset in range(50_001, len(data), 700_000):
                data[offset : offset + 9] = b"overwrite"
                os.pwrite(descriptor, b"overwrite", offset)
    roots = [root / "projects/own" for root in old_roots]
    roots.append(cluster.mount_node(config_path=config_path).path)
    for root in roots:
        for name, data in contents.items():
            path = root / name
            wait_until(lambda: path.exists() and path.read_bytes() == data, f"{path} is current")
    assert (
        "confined to /projects/own" in run_with_config(config_path, "du", "/projects/other").stderr
    )


@pytest.mark.parametrize("uid_range, expected_uid", [(None, 3000), ("2000-2999", 65534)])
def test_confined_mount_with_writeback_metadata_loses_nothing(
    cluster: Cluster, uid_range: str | None, expected_uid: int
) -> None:
    projects = create_projects(cluster)
    options = [f"--uid-range={uid_range}"] if uid_range else []
    config_path = issue_credential(cluster, "own", "--path=/projects/own", *options)
    root = cluster.mount_node(None, "--writeback-metadata", config_path=config_path).path
    script = """
        cd "$0"; umask 0; mkdir tree
        for name in $(seq 10 29); do echo data > tree/$name; done
        rm tree/1?; mv tree published
    """
    run_command("setpriv", "--reuid=3000", "--clear-groups", "sh", "-ec", script, root)
    assert [path.stat().st_uid for path in projects.glob("own/published/*")] == [expected_uid] * 10
