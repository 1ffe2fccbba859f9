"""Separate disks for the nodes of a local cluster, and faults on those disks."""

import errno
import json
import mmap
import multiprocessing
import os
import random
import re
import select
import shutil
import struct
import time
import tomllib
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from regressions.support.nodes import get_node_directory
from regressions.support.cluster import (
    MIB,
    Cluster,
    create_directory,
    run_command,
    try_call,
)
from regressions.support.runner import LIBC, Context

(
    LOOKUP,
    FORGET,
    GETATTR,
    OPEN,
    READ,
    WRITE,
    STATFS,
    RELEASE,
    FSYNC,
    FLUSH,
    INIT,
    INTERRUPT,
    BATCH_FORGET,
) = (1, 2, 3, 14, 15, 16, 17, 18, 20, 25, 26, 36, 42)
SECTOR_SIZE = 512


def remove_runtime_directory(cluster: Cluster, name: str) -> None:
    config = tomllib.loads((get_node_directory(cluster, name) / "node.toml").read_text())
    shutil.rmtree(config["runtime_directory"], ignore_errors=True)


def erase_directory(path: Path) -> None:
    run_command("find", path, "-mindepth", 1, "-delete")


def find_sequencer(cluster: Cluster) -> str | None:
    return next(
        (name for name, node in cluster.get_nodes().items() if node.get("is_sequencer")), None
    )


def get_metrics(cluster: Cluster, name: str) -> dict[str, float]:
    nodes = json.loads(cluster.run_client("status", "--json", check=False).stdout)["nodes"]
    return next(node.get("metrics") or {} for node in nodes if node["name"] == name)


def separate_log_directory(cluster: Cluster, name: str) -> Path:
    """Gives the stopped master `name` its own `log_directory`, and returns that."""
    node_directory = get_node_directory(cluster, name)
    log_directory = create_directory(node_directory / "log-disk")
    shutil.move(node_directory / "data/log", log_directory / "log")
    config_path = node_directory / "node.toml"
    config_path.write_text(
        f'log_directory = "{log_directory}"\n'
        + re.sub(r"(?m)^log_directory.*\n", "", config_path.read_text())
    )
    return log_directory


def move_to_filesystem(directory: Path, *mount_arguments: object) -> None:
    """Mounts a filesystem at `directory`, and moves the contents of `directory` into it."""
    old_directory = directory.rename(directory.with_name("old"))
    directory.mkdir()
    run_command("mount", *mount_arguments, directory)
    run_command("cp", "-aT", old_directory, directory)
    run_command("sync", "--file-system", directory)
    shutil.rmtree(old_directory)


def move_to_tmpfs(directory: Path, size: int) -> None:
    move_to_filesystem(directory, "-t", "tmpfs", "-o", f"size={size}", "tmpfs")


def fill_filesystem(path: Path) -> None:
    """Appends to the file `path` until its filesystem is full."""
    with open(path, "ab", buffering=0) as file:
        for size in (MIB, 4096):
            while try_call(file.write, bytes(size)) != "ENOSPC":
                pass


class DiskImage:
    """A disk in memory with a volatile write cache."""

    def __init__(self, size: int) -> None:
        self.contents = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        self.unflushed_writes: list[tuple[int, bytes, bytes]] = []
        self.pending_requests: list[tuple[float, bytes]] = []
        self.set_fault()

    def set_fault(self, delay: float = 0, failing_opcodes: tuple[int, ...] = ()) -> None:
        self.delay, self.failing_opcodes = delay, failing_opcodes

    def cut_power(self) -> int:
        """Fails all further I/O, and keeps a random subset of the unflushed sectors. Returns
        the write count."""
        self.set_fault(failing_opcodes=(READ, WRITE, FSYNC))
        writes, self.unflushed_writes = self.unflushed_writes, []
        for offset, old_data, _ in reversed(writes):
            self.contents[offset : offset + len(old_data)] = old_data
        for offset, _, data in writes:
            probability = random.choice((0, 0, 0.5, 0.95, 1, 1))
            for start in range(0, len(data), SECTOR_SIZE):
                if random.random() < probability:
                    self.contents[offset + start : offset + start + SECTOR_SIZE] = data[
                        start : start + SECTOR_SIZE
                    ]
        return len(writes)

    def execute_request(self, request: bytes) -> tuple[int, bytes]:
        opcode = struct.unpack_from("<I", request, 4)[0]
        if opcode in self.failing_opcodes:
            return errno.EIO, b""
        if opcode == FSYNC:
            self.unflushed_writes.clear()
            return 0, b""
        offset, size = struct.unpack_from("<QI", request, 48)
        old_data = self.contents[offset : offset + size]
        if opcode == READ:
            return 0, old_data
        self.contents[offset : offset + size] = data = request[80 : 80 + size]
        self.unflushed_writes.append((offset, old_data, data))
        return 0, struct.pack("<II", size, 0)


def serve_images(device: int, connection: Connection, images: list[DiskImage]) -> None:
    """Serves a FUSE directory in which the file named N is images[N], and runs the calls from
    `connection`."""

    def send_reply(request: bytes, error: int, body: bytes) -> None:
        os.write(device, struct.pack("<Ii", 16 + len(body), -error) + request[8:16] + body)

    def encode_attributes(inode: int) -> bytes:
        size = 0 if inode == 1 else len(images[inode - 2].contents)
        return struct.pack(
            "<QQQ36xII20x", inode, size, size // 512, 0o40700 if inode == 1 else 0o100600, 1
        )

    while True:
        timeout = 1.0
        for image in images:
            while image.pending_requests:
                if (delay := image.pending_requests[0][0] + image.delay - time.monotonic()) > 0:
                    timeout = min(timeout, delay)
                    break
                request = image.pending_requests.pop(0)[1]
                send_reply(request, *image.execute_request(request))
        readable = select.select([device, connection], [], [], timeout)[0]
        if connection in readable:
            indexes, method, arguments = connection.recv()
            connection.send([getattr(images[index], method)(**arguments) for index in indexes])
        if device not in readable:
            continue
        request = os.read(device, 132 << 10)
        opcode, _, inode = struct.unpack_from("<IQQ", request, 4)
        if opcode in (READ, WRITE, FSYNC):
            images[inode - 2].pending_requests.append((time.monotonic(), request))
        elif opcode == INIT:  # The flags are ASYNC_READ, BIG_WRITES and ASYNC_DIO.
            send_reply(
                request,
                0,
                struct.pack("<IIIIHHI40x", 7, 31, 0, 1 | 1 << 5 | 1 << 15, 60000, 60000, 128 << 10),
            )
        elif opcode == LOOKUP and (name := request[40:].rstrip(b"\0")).isdigit():
            inode = int(name) + 2
            send_reply(
                request, 0, struct.pack("<QQQQ8x", inode, 0, 3600, 3600) + encode_attributes(inode)
            )
        elif opcode == GETATTR:
            send_reply(request, 0, struct.pack("<Q8x", 3600) + encode_attributes(inode))
        elif opcode == OPEN:  # The flag is FOPEN_DIRECT_IO.
            send_reply(request, 0, struct.pack("<QII", 0, 1, 0))
        elif opcode == STATFS:
            send_reply(request, 0, struct.pack("<40xII32x", 4096, 255))
        elif opcode not in (INTERRUPT, FORGET, BATCH_FORGET):
            send_reply(request, 0 if opcode in (RELEASE, FLUSH) else errno.ENOSYS, b"")


class FaultyDisks:
    """Moves each of `directories` to its own filesystem, on a loop device whose I/O can be
    delayed or failed."""

    def __init__(
        self,
        context: Context,
        directories: list[Path],
        size: int = 1024 * MIB,
        filesystem: str = "ext4",
    ) -> None:
        self.directories, self.image_directory = directories, create_directory(
            context.directory / "images"
        )
        device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        if LIBC.mount(b"images", bytes(self.image_directory), b"fuse", 0, options) != 0:
            raise RuntimeError(f"cannot mount image_directory={self.image_directory}")
        self.connection, server_connection = multiprocessing.Pipe()
        if os.fork() == 0:
            try:
                serve_images(device, server_connection, [DiskImage(size) for _ in directories])
            finally:
                os._exit(0)
        os.close(device)
        mkfs_options: dict[str, Any] = {
            "ext4": ["-b", 4096, "-m", 0, "-N", 4096, "-E", "nodiscard,lazy_itable_init=0"],
            "xfs": ["-K"],
        }
        for directory in directories:
            loop_device = self.attach_loop_device(directory)
            try:
                run_command(f"mkfs.{filesystem}", "-q", *mkfs_options[filesystem], loop_device)
                move_to_filesystem(directory, loop_device)
            finally:
                run_command("losetup", "--detach", loop_device)  # Takes effect at the unmount.

    def attach_loop_device(self, directory: Path) -> str:
        image_path = self.image_directory / str(self.directories.index(directory))
        return run_command(
            "losetup", "--find", "--show", "--direct-io=on", image_path
        ).stdout.strip()

    def call_images(self, directories: list[Path], method: str, **arguments: object) -> list[Any]:
        self.connection.send((list(map(self.directories.index, directories)), method, arguments))
        return list(self.connection.recv())

    def set_fault(self, directory: Path, **fault: object) -> None:
        """Takes the arguments of DiskImage.set_fault. Without any, it ends the fault."""
        self.call_images([directory], "set_fault", **fault)

    def remount_filesystem(self, directory: Path) -> None:
        run_command("umount", directory)
        self.set_fault(directory)
        loop_device = self.attach_loop_device(directory)
        try:
            run_command("mount", loop_device, directory)
        finally:
            run_command("losetup", "--detach", loop_device)
