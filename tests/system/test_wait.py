"""`quorumfs wait`."""

import subprocess
from pathlib import Path

from harness import Cluster
from harness.command import BINARY


def run_wait(path: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, "wait", path], capture_output=True, text=True, check=False)


def test_lagging_mount_shows_each_earlier_change_after_wait(cluster: Cluster) -> None:
    strict, lagging = cluster.mount_node("master-1").path, cluster.mount_node("cache-1").path
    (strict / "version").write_text("")
    assert run_wait(strict).returncode == 0
    for index in range(20):
        assert run_wait(lagging).returncode == 0
        assert not (lagging / f"build-{index}").exists()
        with (lagging / "version").open() as version:
            # The first round gives the cache no chance to learn of the changes by itself.
            if index == 0:
                cluster.pause_node("cache-1")
            (strict / f"build-{index}/bin").mkdir(parents=True)
            (strict / "version").write_text(str(index))
            assert run_wait(lagging / f"build-{index}/bin").returncode == 0
            assert (lagging / f"build-{index}/bin").is_dir()
            assert version.read() == str(index)
        if index == 0:
            cluster.resume_node("cache-1")


def test_wait_refuses_a_path_outside_a_mount(tmp_path: Path) -> None:
    result = run_wait(tmp_path / "absent")
    assert result.returncode == 1
    assert "is not in a QuorumFS mount" in result.stderr
