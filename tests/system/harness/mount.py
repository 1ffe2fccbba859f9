"""A FUSE mount and its daemon."""

import ctypes
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.command import BINARY, run_command
from harness.polling import wait_until

CLONE_NEWNS = 0x20000


def enter_private_mount_namespace() -> None:
    """Leaves this thread and its new children with only the QuorumFS mounts that they create."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a mount namespace")
    run_command("mount", "--make-rprivate", "/")
    # An inherited copy would also keep its daemon running after the original is unmounted.
    run_command("umount", "--all", "--lazy", "--no-canonicalize", "--types=fuse.quorumfs")


def is_mounted(path: Path) -> bool:
    """Reads the mount table, because a stat would block on a paused daemon."""
    return f" {path} " in Path("/proc/thread-self/mounts").read_text()


class Mount:
    """Runs `quorumfs mount --foreground` as the child process `daemon`."""

    def __init__(
        self, path: Path, config_path: Path, options: list[str], command_prefix: Sequence[str] = ()
    ) -> None:
        self.path = path
        self.log_path = path.with_suffix(".log")
        path.mkdir(exist_ok=True)
        with self.log_path.open("ab") as log:
            self.daemon = subprocess.Popen(
                [
                    *command_prefix,
                    BINARY,
                    "mount",
                    "--config",
                    config_path,
                    "--foreground",
                    *options,
                    path,
                ],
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
