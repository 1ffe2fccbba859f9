"""`quorumfs top --by` attributes the load to users and directories."""

import contextlib
import subprocess

import pytest

from harness import ClusterFactory
from harness.polling import wait_until

pytestmark = pytest.mark.needs_root


def test_load_by_user_and_directory(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=1)
    root = cluster.mount_node().path
    directories = {1000: "/art/textures", 1001: "/builds/a\nb"}

    def list_writers(grouping: str) -> set[str]:
        result = cluster.run_client_command("top", "--by", grouping, "--count=1", "--interval=1s")
        rows = [line.split() for line in result.stdout.splitlines()[1:]]
        return {row[-1] for row in rows if float(row[1]) > 0 and float(row[2]) > 0}

    assert list_writers("user") == set()
    with contextlib.ExitStack() as cleanup:
        for uid, path in directories.items():
            directory = root / path[1:]
            directory.mkdir(parents=True)
            directory.chmod(0o777)
            command = ["sh", "-c", "while echo data >>log; do sleep 0.02; done"]
            writer = cleanup.enter_context(subprocess.Popen(command, cwd=directory, user=uid))
            cleanup.callback(writer.kill)
        wait_until(lambda: list_writers("user") == {"1000", "1001"}, "top shows both users")
        expected_paths = {"/art/textures", "/builds/a\\x0ab"}
        wait_until(
            lambda: list_writers("directory") == expected_paths, "top shows both directories"
        )
    assert cluster.run_client_command("top", "--by", "color", check=False).returncode == 2
