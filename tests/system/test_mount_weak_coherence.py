"""A mount or a caller for which the promises cannot hold needs --weak-coherence."""

import errno
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BINARY, Cluster, ClusterFactory, run_command, wait_until
from harness.mount import DENY_FSOPEN, end_mount, is_mounted

pytestmark = pytest.mark.needs_root


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=1, slaves=1, caches=0)


@pytest.fixture
def mount_point(cluster: Cluster, scratch_directory: Path) -> Iterator[Path]:
    path = scratch_directory / "mount"
    path.mkdir()
    yield path
    end_mount(path)


@pytest.mark.parametrize(
    "prefix", [DENY_FSOPEN, ("unshare", "--pid", "--fork")], ids=["no_fence", "foreign_proc"]
)
def test_mount_is_refused(cluster: Cluster, mount_point: Path, prefix: tuple[str, ...]) -> None:
    result = run_command(
        *prefix, BINARY, "mount", "--config", cluster.config_path, mount_point, check=False
    )
    assert result.returncode != 0 and "--weak-coherence" in result.stderr
    assert not is_mounted(mount_point)


@pytest.mark.parametrize("option", ["-oweak_coherence", "--node=slave-1", "--snapshot=first"])
def test_mount_needs_no_fence(cluster: Cluster, mount_point: Path, option: str) -> None:
    cluster.run_client_command("snapshot", "create", "first")
    run_command(*DENY_FSOPEN, BINARY, "mount", "--config", cluster.config_path, option, mount_point)
    assert not list(mount_point.iterdir())


def test_only_callers_outside_the_pid_namespace_are_refused(
    cluster: Cluster, mount_point: Path, scratch_directory: Path
) -> None:
    log_path = scratch_directory / "log"
    script = (
        '"$0" mount --foreground --config "$1" "$2" & until mountpoint -q "$2"; do sleep 0.1; done;'
        'echo contents >"$2/file" && cat "$2/file"; wait'
    )
    with log_path.open("w") as log:
        container = subprocess.Popen(
            ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-c", script]
            + [str(BINARY), str(cluster.config_path), str(mount_point)],
            stdout=log,
            stderr=log,
        )
    try:
        wait_until(lambda: "contents" in log_path.read_text(), "a caller inside has read the file")
        with pytest.raises(OSError) as failure:
            Path(f"/proc/{container.pid}/root{mount_point}/file").read_text()
        assert failure.value.errno in (errno.EACCES, errno.ENOMEM)
        with pytest.raises(PermissionError):  # Or umount(8) would need a quorum.
            os.statvfs(f"/proc/{container.pid}/root{mount_point}")
        wait_until(lambda: "--weak-coherence" in log_path.read_text(), "the remedy is logged")
    finally:
        container.kill()
        container.wait()
