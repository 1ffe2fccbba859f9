"""A FUSE mount and its daemon."""

import signal
import subprocess
from pathlib import Path

from harness.command import BINARY, run_command
from harness.polling import wait_until


def is_mounted(path: Path) -> bool:
    """Reads the mount table, because a stat would block on a paused daemon."""
    return f" {path} " in Path("/proc/self/mounts").read_text()


class Mount:
    """Runs `quorumfs mount --foreground` as the child process `daemon`."""

    def __init__(self, path: Path, config_path: Path, options: list[str]) -> None:
        self.path = path
        self.log_path = path.with_suffix(".log")
        path.mkdir()
        with self.log_path.open("ab") as log:
            self.daemon = subprocess.Popen(
                [BINARY, "mount", "--config", config_path, "--foreground", *options, path],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def wait_until_mounted(self) -> None:
        wait_until(
            lambda: is_mounted(self.path) or self.daemon.poll() is not None,
            f"{self.path} is mounted",
        )
        assert self.daemon.poll() is None, self.log_path.read_text()

    def unmount(self) -> None:
        """Ends the mount and its daemon, whatever state they are in."""
        self.daemon.send_signal(signal.SIGCONT)
        if is_mounted(self.path):
            run_command("fusermount3", "-uz", self.path, check=False)
        try:
            self.daemon.wait(timeout=5)
        except subprocess.TimeoutExpired:
            self.daemon.kill()
            self.daemon.wait()
