"""Operator actions and disk faults on a local cluster."""

import os
import shutil
import signal
import tomllib
from pathlib import Path
from typing import Any

from regressions.support.cluster import Cluster, CommandResult, poll_until, run_command, wait_until
from regressions.support.runner import send_signal


class OperatedCluster(Cluster):
    def get_node_directory(self, name: str) -> Path:
        return self.directory / "nodes" / name

    def get_data_directory(self, name: str) -> Path:
        return self.get_node_directory(name) / "data"

    def get_configured_path(self, name: str, key: str) -> Path:
        directory = self.get_node_directory(name)
        return directory / str(tomllib.loads((directory / "node.toml").read_text())[key])

    def read_log(self, name: str) -> str:
        return (self.get_node_directory(name) / "node.log").read_text(errors="replace")

    def find_pid(self, name: str) -> int | None:
        result = self.run_control("pid", name, check=False)
        return None if result.status else int(result.stdout)

    def start_processes(self, *names: str) -> None:
        for name in names:
            self.run_control("start", name)

    def stop_processes(self, *names: str, signal_number: int = signal.SIGTERM) -> None:
        send_signal([pid for name in names if (pid := self.find_pid(name))], signal_number)
        wait_until(lambda: not any(map(self.find_pid, names)), f"names={names} have exited")

    def kill_processes(self, *names: str) -> None:
        self.stop_processes(*names, signal_number=signal.SIGKILL)

    def simulate_reboot(self, name: str) -> None:
        shutil.rmtree(self.get_configured_path(name, "runtime_directory"), ignore_errors=True)

    def save_disk(self, name: str) -> None:
        run_command(
            "cp", "-a", self.get_data_directory(name), self.get_node_directory(name) / "saved-data"
        )

    def restore_disk(self, name: str) -> None:
        shutil.rmtree(self.get_data_directory(name))
        (self.get_node_directory(name) / "saved-data").rename(self.get_data_directory(name))

    def move_to_loop_disk(self, name: str, size: int) -> Path:
        """Moves the data of the stopped node `name` to an ext4 filesystem of `size` bytes.
        Returns its image."""
        directory = self.get_data_directory(name)
        image_path = directory.with_suffix(".image")
        run_command("mkfs.ext4", "-q", "-m0", "-b", 4096, "-d", directory, image_path, size // 4096)
        run_command("mount", "-o", "loop", image_path, directory)
        return image_path

    def wait_until_healthy(self, timeout: int = 30, check: bool = True) -> CommandResult:
        return self.run_client("status", "--wait", f"{timeout}s", timeout=timeout + 15, check=check)

    def get_status_summary(self) -> str:
        return " ".join(self.run_client("status", check=False).stdout.split("\n\n")[0].split())

    def mount_with_options(self, *options: Any, mount_point: Path | None = None) -> Path:
        mount_point = mount_point or self.create_mount_point()
        self.run_client("mount", *options, mount_point)
        return mount_point

    def write_file(self, path: str, data: bytes, check: bool = True) -> CommandResult:
        source_path = self.directory.with_name("upload")
        source_path.write_bytes(data)
        return self.run_client("cp", source_path, f"quorumfs:{path}", check=check)

    def read_file(self, path: str, *options: Any) -> bytes | str:
        """Returns the contents of `path`, or the error of `cp` as a str."""
        output_path = self.directory.with_name("download")
        result = self.run_client("cp", *options, f"quorumfs:{path}", output_path, check=False)
        return str(result) if result.status else output_path.read_bytes()

    def poll_until_writable(self, timeout: float) -> bool:
        return poll_until(
            lambda: self.write_file("/probe", b"probe", check=False).status == 0, timeout
        )


def flip_bit_in_marker(path: Path, marker: bytes) -> None:
    """Flips one bit in each occurrence of `marker` in the file `path`."""
    with open(path, "r+b") as file:
        contents = file.read()
        offset = contents.index(marker)
        while offset >= 0:
            os.pwrite(file.fileno(), bytes([contents[offset] ^ 1]), offset)
            offset = contents.find(marker, offset + 1)
        os.fsync(file.fileno())
