"""A FUSE mount, its daemon and its supervisor."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.command import BINARY, run_command
from harness.polling import wait_until
from harness.process import has_exited, list_processes, read_process_counter

# A command prefix under which a mount gets no fence.
DENY_FSOPEN = (sys.executable, str(Path(__file__).parents[1] / "deny_fsopen.py"))
DAEMON_NAMES = ("quorumfs", "mount.quorumfs", BINARY.name[:15])


def is_mounted(path: Path) -> bool:
    """Reads the mount table, because a stat would block on a paused daemon."""
    return f" {path} " in Path("/proc/thread-self/mounts").read_text()


def find_daemon_pid(path: Path) -> int | None:
    return next(iter(list_processes(*DAEMON_NAMES, argument=str(path))), None)


def find_supervisor_pid(path: Path) -> int | None:
    return next(iter(list_processes("qfs-supervisor", argument=str(path))), None)


def end_mount(path: Path) -> None:
    """Ends the mount at `path` and its processes, whatever state they are in."""

    def signal_processes(signal_number: int) -> bool:
        pids = list_processes("qfs-supervisor", *DAEMON_NAMES, argument=str(path))
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        return bool(pids)

    signal_processes(signal.SIGCONT)
    if is_mounted(path):
        run_command("fusermount3", "-uz", path, check=False)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not signal_processes(0), f"the processes of {path} exit", timeout=5)
    wait_until(lambda: not signal_processes(signal.SIGKILL), f"the processes of {path} are killed")


class Mount:
    """Runs `quorumfs mount --foreground` as the child process `daemon`, the first daemon."""

    def __init__(
        self, path: Path, config_path: Path, options: list[str], command_prefix: Sequence[str] = ()
    ) -> None:
        self.path = path
        self.log_path = path.with_suffix(".log")
        path.mkdir(exist_ok=True)
        if os.geteuid() != 0 or {DENY_FSOPEN[-1], "--pid"} & set(command_prefix):
            options = [*options, "--weak-coherence"]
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

    def get_daemon_pid(self) -> int:
        """Returns the current daemon, and waits for one if it is being restarted."""
        return wait_until(lambda: find_daemon_pid(self.path), f"{self.path} has a daemon")

    def get_supervisor_pid(self) -> int:
        return wait_until(lambda: find_supervisor_pid(self.path), f"{self.path} has a supervisor")

    def kill_daemon(self, signal_number: int = signal.SIGKILL) -> None:
        """Returns once the supervisor has started the next daemon."""
        pid = self.get_daemon_pid()
        os.kill(pid, signal_number)
        wait_until(lambda: has_exited(pid), f"the daemon with pid={pid} has exited")
        self.get_daemon_pid()

    def kill_supervisor(self) -> None:
        """Returns once the next supervisor has started the thread that watches the daemon."""
        old_pid = self.get_supervisor_pid()
        os.kill(old_pid, signal.SIGKILL)
        wait_until(lambda: has_exited(old_pid), f"the supervisor with pid={old_pid} has exited")
        pid = self.get_supervisor_pid()
        # The others are its main thread and its logger.
        wait_until(lambda: read_process_counter(pid, "status", "Threads") >= 3, "it is watching")

    def unmount(self) -> None:
        end_mount(self.path)
        self.daemon.kill()  # It may be the command prefix.
        self.daemon.wait()


@contextlib.contextmanager
def pause_daemon(mount: Mount) -> Iterator[None]:
    pid = mount.get_daemon_pid()
    os.kill(pid, signal.SIGSTOP)
    try:
        stat_path = Path(f"/proc/{pid}/stat")
        wait_until(lambda: ") T " in stat_path.read_text(), "the daemon has stopped")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
