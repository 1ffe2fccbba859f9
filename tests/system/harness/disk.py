"""Faults of a node's storage."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.command import run_command
from harness.mount import is_mounted

FIFREEZE = 0xC0045877
FITHAW = 0xC0045878
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
BLOCK_SIZE = 4096
DEFAULT_DISK_SIZE = 8 * 2**30


class LoopDisk:
    """An ext4 filesystem in a sparse image, which takes over the directory `path`."""

    def __init__(self, path: Path, size: int = DEFAULT_DISK_SIZE) -> None:
        self.path = path
        self.image_path = path.with_suffix(".image")
        block_count = size // BLOCK_SIZE
        run_command(
            "mkfs.ext4", "-q", "-m0", "-b", BLOCK_SIZE, "-d", path, self.image_path, block_count
        )
        self._mount_image()

    @contextlib.contextmanager
    def stall_writes(self) -> Iterator[None]:
        self._send_ioctl(FIFREEZE)
        try:
            yield
        finally:
            self._send_ioctl(FITHAW)

    @contextlib.contextmanager
    def exhaust_space(self) -> Iterator[None]:
        with open(os.open(self.path, os.O_TMPFILE | os.O_WRONLY), "wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, self.image_path.stat().st_size)
            except OSError as error:
                assert error.errno == errno.ENOSPC
            yield

    def cut_power(self) -> None:
        """Discards unsynced writes. All I/O fails with EIO until restore_power."""
        self._send_ioctl(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)

    def restore_power(self) -> None:
        run_command("umount", self.path)
        self._mount_image()

    def close(self) -> None:
        run_command("umount", "--lazy", self.path)

    def _mount_image(self) -> None:
        run_command("mount", "-o", "loop,noinit_itable", self.image_path, self.path)

    def _send_ioctl(self, request: int, argument: int = 0) -> None:
        # On a plain directory, the request would reach the machine's own filesystem.
        if not is_mounted(self.path):
            raise RuntimeError(f"the image is not mounted: path={self.path}")
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)


def get_data_directory(cluster: Cluster, name: str) -> Path:
    return cluster.directory / "nodes" / name / "data"


@contextlib.contextmanager
def move_to_loop_disks(
    cluster: Cluster, size: int = DEFAULT_DISK_SIZE
) -> Iterator[dict[str, LoopDisk]]:
    with contextlib.ExitStack() as cleanup:
        cluster.stop_all_nodes()
        disks_by_node = {}
        for name in cluster.get_node_names():
            disks_by_node[name] = LoopDisk(get_data_directory(cluster, name), size)
            cleanup.callback(disks_by_node[name].close)
        cluster.start_all_nodes()
        yield disks_by_node


def get_allocated_bytes(directory: Path) -> int:
    # du fails if a file is deleted while it runs, but still prints the total.
    return int(run_command("du", "-sB1", directory, check=False).stdout.split()[0])


def erase_runtime_directories(cluster: Cluster, *names: str) -> None:
    """Does to stopped nodes what a reboot does."""
    statuses = cluster.get_statuses()
    for name in names:
        shutil.rmtree(statuses[name].runtime_directory)


def erase_disk(cluster: Cluster, name: str) -> None:
    shutil.rmtree(get_data_directory(cluster, name))


def save_disk(cluster: Cluster, name: str) -> None:
    """Copies the data directory of a stopped node, for restore_disk."""
    directory = get_data_directory(cluster, name)
    run_command("cp", "-a", directory, directory.with_suffix(".saved"))


def restore_disk(cluster: Cluster, name: str) -> None:
    erase_disk(cluster, name)
    directory = get_data_directory(cluster, name)
    directory.with_suffix(".saved").rename(directory)


def flip_bits(directory: Path, block_stride: int) -> None:
    """Flips one bit in every `block_stride`-th block of each file, unless that block is zero."""
    flip_count = 0
    for path in filter(Path.is_file, directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            stride = block_stride * BLOCK_SIZE
            for offset in range(stride - BLOCK_SIZE, path.stat().st_size, stride):
                block = os.pread(file.fileno(), BLOCK_SIZE, offset)
                if block != bytes(len(block)):
                    index = len(block.rstrip(b"\0")) // 2
                    os.pwrite(file.fileno(), bytes([block[index] ^ 1]), offset + index)
                    flip_count += 1
            os.fsync(file)
    assert flip_count > 0, f"no data to damage: directory={directory}"
