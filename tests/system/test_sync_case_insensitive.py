"""`quorumfs sync --delete` to a destination that ignores the letter case of names."""

import contextlib
import ctypes
import errno
import os
import select
import stat
import struct
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from harness import ClusterFactory, run_command

pytestmark = pytest.mark.needs_root

LOOKUP, FORGET, GETATTR, SETATTR, MKNOD, MKDIR, UNLINK, RMDIR, RENAME = 1, 2, 3, 4, 8, 9, 10, 11, 12
OPEN, WRITE, INIT, OPENDIR, READDIR, INTERRUPT, BATCH_FORGET = 14, 16, 26, 27, 28, 36, 42
SETS_MODE, SETS_MODIFY_TIME = 1 << 0, 1 << 5


@dataclass
class Inode:
    mode: int
    data: bytes = b""
    modify_seconds: int = 0
    entries: dict[bytes, int] = field(default_factory=dict)

    def find_spelling(self, name: bytes) -> bytes:
        return next((entry for entry in self.entries if entry.lower() == name.lower()), name)


class CaseInsensitiveFilesystem:
    """A FUSE server. As on ext4 with `casefold`, a replaced name keeps its spelling."""

    def __init__(self, has_stable_inodes: bool) -> None:
        self.has_stable_inodes = has_stable_inodes
        self.inodes = [Inode(0), Inode(stat.S_IFDIR | 0o755)]
        self.aliases: dict[int, int] = {}  # The inode numbers of the other spellings.
        self.listings: list[list[tuple[bytes, int]]] = []

    def read_files(self, number: int = 1, prefix: str = "") -> dict[str, bytes]:
        inode = self.inodes[number]
        files = {} if stat.S_ISDIR(inode.mode) else {prefix: inode.data}
        for name, child in inode.entries.items():
            files |= self.read_files(child, f"{prefix}/{name.decode()}")
        return files

    def add_inode(self, inode: Inode) -> int:
        self.inodes.append(inode)
        return len(self.inodes) - 1

    def encode_attributes(self, number: int) -> bytes:
        inode = self.inodes[number]
        values = number, len(inode.data), 1, inode.modify_seconds, inode.mode, 1
        return struct.pack("<QQQ8xQ20xII20x", *values)

    def encode_entry(self, number: int) -> bytes:
        return struct.pack("<Q32x", number) + self.encode_attributes(number)

    def execute_request(self, opcode: int, number: int, body: bytes) -> bytes:
        inode = self.inodes[number]
        if opcode == INIT:
            return struct.pack("<IIIIHHI40x", 7, 31, 0, 0, 0, 0, 4096)
        if opcode == LOOKUP:
            name = inode.find_spelling(body[:-1])
            child = inode.entries[name]
            if name != body[:-1] and not self.has_stable_inodes:
                if child not in self.aliases:
                    self.aliases[child] = self.add_inode(self.inodes[child])
                child = self.aliases[child]
            return self.encode_entry(child)
        if opcode == SETATTR:
            flags, modify_seconds, mode = struct.unpack_from("<I36xQ20xI", body)
            inode.mode = mode if flags & SETS_MODE else inode.mode
            if flags & SETS_MODIFY_TIME:
                inode.modify_seconds = modify_seconds
        if opcode in (GETATTR, SETATTR):
            return bytes(16) + self.encode_attributes(number)
        if opcode in (MKNOD, MKDIR):
            mode = struct.unpack_from("<I", body)[0] | (stat.S_IFDIR if opcode == MKDIR else 0)
            child = self.add_inode(Inode(mode))
            inode.entries[body[8 if opcode == MKDIR else 16 : -1]] = child
            return self.encode_entry(child)
        if opcode in (UNLINK, RMDIR):
            del inode.entries[inode.find_spelling(body[:-1])]
            return b""
        if opcode == RENAME:
            name, new_name, _ = body[8:].split(b"\0")
            inode.entries[inode.find_spelling(new_name)] = inode.entries.pop(name)
            return b""
        if opcode == WRITE:
            inode.data += body[40:]
            return struct.pack("<I4x", len(body) - 40)
        if opcode in (OPEN, OPENDIR):
            self.listings.append(list(inode.entries.items()))
            return struct.pack("<Q8x", len(self.listings) - 1)
        if opcode == READDIR:
            handle, offset = struct.unpack_from("<QQ", body)
            return b"".join(
                struct.pack("<QQII", child, index + 1, len(name), 0) + name + bytes(-len(name) % 8)
                for index, (name, child) in enumerate(self.listings[handle])
                if index >= offset
            )
        raise NotImplementedError

    def serve_requests(self, device: int, is_stopped: threading.Event) -> None:
        while not is_stopped.is_set():
            if not select.select([device], [], [], 0.1)[0]:
                continue
            with contextlib.suppress(OSError):  # The request was aborted, or the mount is gone.
                request = os.read(device, 1 << 17)
                opcode, request_id, number = struct.unpack_from("<IQQ", request, 4)
                if opcode in (FORGET, BATCH_FORGET, INTERRUPT):
                    continue
                try:
                    error, reply = 0, self.execute_request(opcode, number, request[40:])
                except KeyError:
                    error, reply = errno.ENOENT, b""
                except NotImplementedError:
                    error, reply = errno.ENOSYS, b""
                header = struct.pack("<IiQ", 16 + len(reply), -error, request_id)
                os.write(device, header + reply)

    @contextlib.contextmanager
    def mount_at(self, path: Path) -> Iterator[None]:
        with open("/dev/fuse", "r+b", buffering=0) as device:
            os.set_blocking(device.fileno(), False)
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
            assert ctypes.CDLL(None).mount(b"casefold", bytes(path), b"fuse", 0, options) == 0
            is_stopped = threading.Event()
            server = threading.Thread(
                target=self.serve_requests, args=(device.fileno(), is_stopped)
            )
            server.start()
            try:
                yield
            finally:
                try:
                    run_command("umount", "--lazy", path)
                finally:
                    is_stopped.set()
                    server.join()


@pytest.mark.parametrize("has_stable_inodes", [True, False])
@pytest.mark.parametrize("name", ["Readme", "Art"])
def test_delete_keeps_an_entry_whose_name_has_changed_its_case(
    start_cluster: ClusterFactory, scratch_directory: Path, name: str, has_stable_inodes: bool
) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0)
    source, destination = scratch_directory / "source", scratch_directory / "destination"
    (source / "Art").mkdir(parents=True)
    destination.mkdir()
    for path in ["Readme", "Art/logo", "extra"]:
        (source / path).write_text("data")

    def sync_trees() -> int:
        cluster.run_client_command("sync", "--delete", source, "quorumfs:/t")
        arguments = "sync", "--delete", "quorumfs:/t", str(destination)
        return cluster.run_client_command(*arguments, check=False).returncode

    filesystem = CaseInsensitiveFilesystem(has_stable_inodes)
    with filesystem.mount_at(destination):
        assert sync_trees() == 0
        (source / name).rename(source / name.lower())
        (source / "extra").unlink()
        exit_status = sync_trees()
    expected = {"/Readme": b"data", "/Art/logo": b"data"}
    if not has_stable_inodes:
        expected["/extra"] = b"data"
    assert (filesystem.read_files(), exit_status) == (expected, 0 if has_stable_inodes else 1)
