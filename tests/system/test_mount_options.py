"""Mounts made by mount(8), at boot and by ordinary users, and the generic mount options."""

import errno
import os
import shutil
import signal
import stat
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import (
    BINARY,
    Cluster,
    ClusterFactory,
    mark_known_bug,
    report_wrong_behavior,
    run_command,
    wait_until,
)
from harness.command import CommandResult
from harness.mount import end_mount, find_daemon_pid, find_supervisor_pid, is_mounted
from mount_support import expect_errno

pytestmark = pytest.mark.needs_root

USER_ID = 65534  # fusermount3 needs an entry in /etc/passwd.
RUN_AS_USER = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    new_cluster = start_cluster(masters=3, slaves=1, caches=0)
    config_path = new_cluster.config_path
    config_path.write_text('timeout = "3 s"\n' + config_path.read_text())
    return new_cluster


@pytest.fixture
def mount_point(cluster: Cluster, scratch_directory: Path) -> Iterator[Path]:
    """While it exists, mount(8) finds the programs as if the package were installed."""
    path, programs = scratch_directory / "mount", scratch_directory / "sbin"
    path.mkdir()
    programs.mkdir()
    for name in ("mount.quorumfs", "quorumfs"):
        (programs / name).symlink_to(BINARY)
    run_command("mount", "-t", "overlay", f"-olowerdir={programs}:/usr/sbin", "none", "/usr/sbin")
    yield path
    run_command("umount", "--lazy", "/usr/sbin")
    end_mount(path)


def run_mount(*arguments: str | Path, check: bool = True) -> CommandResult:
    return run_command("mount", *arguments, check=check, env={"PATH": "/usr/sbin:/usr/bin"})


def get_options(path: Path) -> set[str]:
    lines = Path("/proc/thread-self/mounts").read_text().splitlines()
    return next(set(line.split()[3].split(",")) for line in lines if f" {path} " in line)


def test_generic_options_reach_the_kernel(cluster: Cluster, mount_point: Path) -> None:
    base_options = {"user_id=0", "group_id=0", "allow_other", "default_permissions"}
    expected_by_options = {
        "defaults,_netdev,nofail,X-mount.mkdir,iversion,silent": "rw,nosuid,nodev,relatime",
        "allow_suid,allow_dev,strictatime": "rw",
        "ro,nosuid,nodev,noexec,noatime,nodiratime": "ro,nosuid,nodev,noexec,noatime,nodiratime",
        "sync,dirsync,lazytime,allow_suid,nodev": "rw,sync,dirsync,lazytime,nodev,relatime",
        "nosymfollow,nolazytime,async": "rw,nosuid,nodev,relatime,nosymfollow",
    }
    for options, expected in expected_by_options.items():
        run_mount("-t", "quorumfs", "-o", options, cluster.config_path, mount_point)
        assert get_options(mount_point) - base_options == set(expected.split(",")), options
        run_command("umount", mount_point)
    result = run_mount(
        "-t", "quorumfs", "-omisspelt", cluster.config_path, mount_point, check=False
    )
    assert result.returncode != 0 and 'unknown mount option "misspelt"' in result.stderr


def test_suid_dev_and_nosymfollow_take_effect(cluster: Cluster) -> None:
    default = cluster.mount_node().path
    changed = cluster.mount_node(None, "-o", "suid,dev,nosymfollow").path
    shutil.copy("/usr/bin/id", default / "id")
    (default / "id").chmod(0o4755)
    os.mknod(default / "zero", stat.S_IFCHR | 0o666, os.makedev(1, 5))
    (default / "link").symlink_to("id")

    assert run_command(*RUN_AS_USER, default / "id", "-u").stdout == f"{USER_ID}\n"
    assert run_command(*RUN_AS_USER, changed / "id", "-u").stdout == "0\n"
    with expect_errno(errno.EACCES):
        (default / "zero").open("rb")
    with (changed / "zero").open("rb") as device:
        assert device.read(2) == bytes(2)
    assert (default / "link").stat().st_size > 0
    with expect_errno(errno.ELOOP):
        (changed / "link").stat()


@pytest.mark.parametrize(
    "options, expected",
    [("defaults", {"nosuid", "nodev"}), ("allow_suid", {"nodev"}), ("allow_dev", {"nosuid"})],
)
def test_fstab_entry_must_ask_for_suid_and_dev(
    cluster: Cluster, mount_point: Path, options: str, expected: set[str]
) -> None:
    fstab = cluster.directory / "fstab"
    fstab.write_text(f"{cluster.config_path} {mount_point} quorumfs {options} 0 0\n")
    run_mount("--fstab", fstab, mount_point)
    assert get_options(mount_point) & {"nosuid", "nodev"} == expected


@pytest.mark.parametrize("uses_fstab", [False, True])
def test_remount_changes_the_flags(cluster: Cluster, mount_point: Path, uses_fstab: bool) -> None:
    fstab = cluster.directory / "fstab"
    entry = f"{cluster.config_path} {mount_point} quorumfs _netdev,nosuid,nodev,node=master-2 0 0\n"
    fstab.write_text(entry)
    run_mount("--fstab", fstab, mount_point)
    fstab.write_text(entry if uses_fstab else "")
    daemon_pid = find_daemon_pid(mount_point)

    run_mount("--fstab", fstab, "-o", "remount,ro,noexec", mount_point)
    assert {"ro", "noexec", "nosuid", "nodev"} <= get_options(mount_point)
    with expect_errno(errno.EROFS):
        (mount_point / "file").touch()
    run_mount("--fstab", fstab, "-o", "remount,rw", mount_point)
    with (mount_point / "file").open("w"):
        result = run_mount("--fstab", fstab, "-o", "remount,ro", mount_point, check=False)
    assert result.returncode != 0 and "busy" in result.stderr
    assert find_daemon_pid(mount_point) == daemon_pid


def test_remount_cannot_make_a_lagging_mount_writable(cluster: Cluster, mount_point: Path) -> None:
    run_mount("-t", "quorumfs", "-o", "node=slave-1", cluster.config_path, mount_point)
    run_mount("-o", "remount,rw", mount_point)
    with expect_errno(errno.EROFS):
        (mount_point / "directory").mkdir()


def test_only_a_mount_at_boot_waits_for_the_cluster(cluster: Cluster, mount_point: Path) -> None:
    def start_helper() -> subprocess.Popen[str]:
        command: list[str | Path] = ["/usr/sbin/mount.quorumfs", cluster.config_path, mount_point]
        helper = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert helper.stderr and "waiting for the cluster" in helper.stderr.readline()
        return helper

    cluster.stop_all_nodes()
    result = cluster.run_client_command("mount", mount_point, check=False)
    assert result.returncode == 1 and "master-" in result.stderr

    with start_helper() as interrupted:
        interrupted.send_signal(signal.SIGINT)
    wait_until(lambda: not find_daemon_pid(mount_point), "the interrupted mount has ended")

    with start_helper() as helper:
        assert not is_mounted(mount_point)
        cluster.start_all_nodes()
        helper.communicate(timeout=120)
    assert helper.returncode == 0
    assert is_mounted(mount_point)
    (mount_point / "file").write_text("contents")


def test_background_mount_is_restarted_and_holds_no_pipe_or_directory(
    cluster: Cluster, mount_point: Path
) -> None:
    relative_config_path = cluster.config_path.relative_to(mount_point.parent)
    run_command(BINARY, "mount", "--config", relative_config_path, "mount", cwd=mount_point.parent)
    supervisor_pid = wait_until(lambda: find_supervisor_pid(mount_point), "a supervisor runs")
    assert os.readlink(f"/proc/{supervisor_pid}/cwd") == "/"
    first_pid = int(Path(f"/proc/{supervisor_pid}/stat").read_text().split()[3])
    os.kill(first_pid, signal.SIGKILL)
    wait_until(lambda: find_daemon_pid(mount_point), "the next daemon runs")
    (mount_point / "file").write_text("contents")


def test_ordinary_user_mounts_through_fusermount(cluster: Cluster, mount_point: Path) -> None:
    (cluster.mount_node().path / "file").write_text("contents")
    program, device = mount_point.with_name("quorumfs"), mount_point.with_name("fuse")
    shutil.copy(BINARY, program)
    os.mknod(device, stat.S_IFCHR | 0o600, os.stat("/dev/fuse").st_rdev)
    run_command("chown", "-R", USER_ID, cluster.directory.resolve(), mount_point, device)
    run_command("mount", "--bind", device, "/dev/fuse")  # Containers let only root open it.
    try:
        options = ["--weak-coherence", f"--config={cluster.config_path}"]
        run_command(*RUN_AS_USER, program, "mount", *options, mount_point)
        first_pid = wait_until(lambda: find_daemon_pid(mount_point), "a daemon runs")
        os.kill(first_pid, signal.SIGKILL)
        second_pid = wait_until(
            lambda: (pid := find_daemon_pid(mount_point)) != first_pid and pid, "it is restarted"
        )
        assert run_command(*RUN_AS_USER, "cat", mount_point / "file").stdout == "contents"
        os.kill(second_pid, signal.SIGTERM)
        wait_until(lambda: not find_supervisor_pid(mount_point), "the supervisor has exited")
        assert not is_mounted(mount_point)
    finally:
        run_command("umount", "--lazy", "/dev/fuse")


def test_privileged_mount_fails_if_it_can_have_no_fence(cluster: Cluster) -> None:
    """The limit is per user, so an unused uid exhausts it without affecting other mounts."""
    capabilities = "+sys_admin,+dac_override"
    script = (
        "import ctypes, resource, subprocess, sys\n"
        "limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]\n"
        "resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))\n"
        "while ctypes.CDLL(None).fanotify_init(1, 0) >= 0: pass\n"
        "sys.exit(subprocess.call(sys.argv[1:]))"
    )
    mount_point = cluster.directory / "mount"
    mount_point.mkdir()
    result = run_command(
        *("setpriv", "--reuid=61234", f"--inh-caps={capabilities}"),
        *(f"--ambient-caps={capabilities}", "/usr/bin/python3", "-c", script),
        *(BINARY, "mount", "--config", cluster.config_path, mount_point),
        check=False,
    )
    assert result.returncode != 0 and "fs.fanotify.max_user_groups" in result.stderr
    assert not is_mounted(mount_point)


@mark_known_bug("umount_all_ignores_fstab_type", "quorumfs", is_deterministic=True)
@pytest.mark.parametrize("type_name", ["quorumfs", "fuse.quorumfs"])
def test_umount_all_selects_by_type(start_cluster: ClusterFactory, type_name: str) -> None:
    """It unmounts only the copies in a new private mount namespace."""
    path = start_cluster(masters=1, slaves=0, caches=0).mount_node().path
    script = 'umount --all --lazy --no-canonicalize --types="$0" && cat /proc/self/mounts'
    result = run_command(
        "unshare", "--mount", "--propagation=private", "sh", "-c", script, type_name
    )
    with report_wrong_behavior():
        assert f" {path} " not in result.stdout
