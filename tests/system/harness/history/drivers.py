"""The two ways to reach a cluster. Paths are relative to its root, and failures raise OSError."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.command import BINARY

UNKNOWN_INODE = -1
MAX_ATOMIC_READ_SIZE = 512 * 1024


class MountDriver:
    """Makes system calls on a mount."""

    def __init__(self, mount_path: Path) -> None:
        self.root = mount_path

    def create_file(self, path: str, data: bytes = b"") -> int:
        """Fails if the file exists. Returns its inode number, or UNKNOWN_INODE."""
        with self._open_file(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL) as descriptor:
            if data:
                assert os.write(descriptor, data) == len(data)
            try:
                return os.fstat(descriptor).st_ino
            except OSError:
                return UNKNOWN_INODE

    def write_file(self, path: str, data: bytes, appends: bool = False) -> None:
        with self._open_file(path, os.O_WRONLY | (os.O_APPEND if appends else 0)) as descriptor:
            assert os.write(descriptor, data) == len(data)

    def read_file(self, path: str) -> bytes:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            pieces = [os.read(descriptor, MAX_ATOMIC_READ_SIZE)]
            while len(pieces[-1]) == MAX_ATOMIC_READ_SIZE:
                pieces.append(os.read(descriptor, MAX_ATOMIC_READ_SIZE))
        return b"".join(pieces)

    def rename_file(self, source: str, destination: str) -> None:
        os.rename(self.root / source, self.root / destination)

    def unlink_file(self, path: str) -> None:
        os.unlink(self.root / path)

    def get_inode(self, path: str) -> int:
        return os.stat(self.root / path).st_ino

    def list_directory(self, path: str) -> dict[str, int]:
        return {entry.name: entry.inode() for entry in os.scandir(self.root / path)}

    def close(self) -> None:
        """The mount belongs to the caller."""

    @contextlib.contextmanager
    def _open_file(self, path: str, flags: int) -> Iterator[int]:
        descriptor = os.open(self.root / path, flags, 0o666)
        try:
            yield descriptor
        finally:
            os.close(descriptor)


class LibraryDriver:
    """Has the methods of MountDriver, and calls the client library in library_driver.cc."""

    def __init__(self, config_path: Path, preferred_node: str) -> None:
        self.process = subprocess.Popen(
            [BINARY.with_name("library_driver"), config_path, preferred_node],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,  # Outlives a signal to the recorder's process group.
        )

    def create_file(self, path: str, data: bytes = b"") -> int:
        return int(self._send_request("create", path, data))

    def write_file(self, path: str, data: bytes, appends: bool = False) -> None:
        self._send_request("append" if appends else "write", path, data)

    def read_file(self, path: str) -> bytes:
        return self._send_request("read", path)

    def rename_file(self, source: str, destination: str) -> None:
        self._send_request("rename", source, destination.encode())

    def unlink_file(self, path: str) -> None:
        self._send_request("unlink", path)

    def get_inode(self, path: str) -> int:
        return int(self._send_request("stat", path))

    def list_directory(self, path: str) -> dict[str, int]:
        lines = self._send_request("list", path).decode().splitlines()
        return {name: int(inode) for name, inode in map(str.split, lines)}

    def close(self) -> None:
        self.process.communicate()

    def _send_request(self, verb: str, path: str, payload: bytes = b"") -> bytes:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(f"{verb} {path} {len(payload)}\n".encode() + payload)
        self.process.stdin.flush()
        header = self.process.stdout.readline()
        assert header, f"library_driver exited with status {self.process.wait()}"
        error_number, size = map(int, header.split())
        reply = self.process.stdout.read(size)
        if error_number != 0:
            raise OSError(error_number, reply.decode())
        return reply


Driver = MountDriver | LibraryDriver
