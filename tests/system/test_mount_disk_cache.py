"""`quorumfs mount --disk-cache`."""

import contextlib
import os
import shutil
import stat
from pathlib import Path

import pytest

from copy_support import MIB, run_sync
from harness import Cluster, ClusterFactory, run_command, wait_until
from harness.disk import LoopDisk
from mount_support import sum_metrics

pytestmark = pytest.mark.needs_root

PAK_SIZE = 20 * MIB


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


@pytest.fixture
def build(cluster: Cluster, scratch_directory: Path) -> Path:
    """The local source of /1."""
    (scratch_directory / "build").mkdir()
    (scratch_directory / "build/game.pak").write_bytes(os.urandom(PAK_SIZE))
    run_sync(cluster, scratch_directory / "build", "quorumfs:/1")
    return scratch_directory / "build"


def assert_equal_files(source: Path, directory: Path) -> None:
    assert all((directory / p.name).read_bytes() == p.read_bytes() for p in source.iterdir())


def count_fetched_bytes(cluster: Cluster, source: Path, name: str, *options: str) -> int:
    """Reads the build `name` through a new mount."""
    initial_size = sum_metrics(cluster, "chunk_read_bytes_total")
    mount = cluster.mount_node(None, *options)
    assert_equal_files(source, mount.path / name)
    mount.unmount()
    return sum_metrics(cluster, "chunk_read_bytes_total") - initial_size


def wait_until_cached(cluster: Cluster, source: Path, name: str, *options: str) -> None:
    """One read suffices, unless the disk is so slow that the mount bypasses it."""
    wait_until(
        lambda: count_fetched_bytes(cluster, source, name, *options) < MIB,
        f"a new mount reads /{name} from its disk cache",
        timeout=180,
    )


@pytest.mark.parametrize("option", ["--disk-cache=", "-odisk_cache="])
def test_next_mount_reads_shared_data_from_its_disk(
    cluster: Cluster, build: Path, option: str
) -> None:
    directory = build.with_name("cache")
    assert count_fetched_bytes(cluster, build, "1", f"{option}{directory}") >= PAK_SIZE
    assert [stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()] == [0o700]
    wait_until_cached(cluster, build, "1", f"{option}{directory}")

    # The same name and size, with other data.
    (build / "game.pak").write_bytes(os.urandom(PAK_SIZE))
    run_sync(cluster, build, "quorumfs:/1")
    assert count_fetched_bytes(cluster, build, "1", f"{option}{directory}") >= PAK_SIZE


def test_damaged_or_deleted_cache_only_causes_fetches(cluster: Cluster, build: Path) -> None:
    directory = build.with_name("cache")
    option = f"--disk-cache={directory}"
    wait_until_cached(cluster, build, "1", option)
    for path in directory.glob("*/chunk_cache/segments/*"):
        path.write_bytes(os.urandom(path.stat().st_size))
    assert count_fetched_bytes(cluster, build, "1", option) >= PAK_SIZE
    wait_until_cached(cluster, build, "1", option)

    (build / "patch.pak").write_bytes(os.urandom(2 * MIB))
    run_sync(cluster, build, "quorumfs:/1")
    mount = cluster.mount_node(None, option)
    shutil.rmtree(directory)
    assert_equal_files(build, mount.path / "1")
    wait_until(lambda: "disk has failed" in mount.log_path.read_text(), "a write has failed")
    assert mount.daemon.poll() is None


def test_restarted_daemon_keeps_the_cache_and_a_second_mount_does_without(
    cluster: Cluster, build: Path
) -> None:
    directory = build.with_name("cache")
    mount = cluster.mount_node(None, f"--disk-cache={directory}", "--disk-cache-size=1GiB")
    mount.kill_daemon()
    assert_equal_files(build, mount.path / "1")
    wait_until(lambda: list(directory.glob("*/chunk_cache/indexes/*")), "the index is saved")

    second_mount = cluster.mount_node(None, f"--disk-cache={directory}")
    assert "mounting without the disk cache" in second_mount.log_path.read_text()
    assert_equal_files(build, second_mount.path / "1")


@pytest.mark.parametrize("tmpfs_option", ["nr_inodes=1", "ro"])
def test_first_mount_runs_without_a_cache_that_it_cannot_create(
    cluster: Cluster, build: Path, tmpfs_option: str
) -> None:
    directory = build.with_name("disk")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", tmpfs_option, "tmpfs", directory)
    try:
        mount = cluster.mount_node(None, f"--disk-cache={directory}/cache")
        assert "mounting without the disk cache" in mount.log_path.read_text()
        assert_equal_files(build, mount.path / "1")
    finally:
        run_command("umount", "--lazy", directory)


@pytest.mark.skipif(not Path("/dev/loop-control").exists(), reason="needs loop devices")
def test_mount_opens_an_existing_cache_on_a_frozen_disk(cluster: Cluster, build: Path) -> None:
    directory = build.with_name("disk")
    (directory / f"uid-{os.geteuid()}").mkdir(mode=0o700, parents=True)
    with contextlib.closing(LoopDisk(directory, 128 * MIB)) as disk:
        with disk.stall_writes():
            mount = cluster.mount_node(None, f"--disk-cache={directory}")
            assert_equal_files(build, mount.path / "1")
        mount.unmount()


def test_bad_options_are_refused(cluster: Cluster, scratch_directory: Path) -> None:
    for name in ["mount", "public", f"public/uid-{os.geteuid()}"]:
        (scratch_directory / name).mkdir()
        (scratch_directory / name).chmod(0o755)
    (scratch_directory / "file").touch()
    option = f"--disk-cache={scratch_directory}"
    for options, expected_message in [
        ([f"{option}/file"], "cannot use the disk cache"),
        ([f"{option}/public"], "must be a directory that only uid"),
        ([f"{option}/mount/cache"], "would cover"),
        ([f"{option}/cache", "--disk-cache-size=1MiB"], "at least 16 MiB"),
        ([f"{option}/cache", "-odisk_cache_size=large"], 'not "large"'),
        (["--disk-cache-size=1GiB"], "needs --disk-cache"),
    ]:
        arguments = ["mount", *options, f"{scratch_directory}/mount"]
        result = cluster.run_client_command(*arguments, check=False)
        assert (result.returncode, expected_message in result.stderr) == (1, True), result
