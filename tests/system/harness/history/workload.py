"""Random operations on a few contended files and directories.

registers/N.SIZE  overwritten in place with unique values, and read
directories/N     create, unlink, rename, stat and list on the names in NAMES
files             gets new files, which are never changed
appends           gets unique records through O_APPEND
"""

import errno
import functools
import itertools
import os
import random
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from harness.command import run_quorumfs
from harness.history.contents import (
    APPEND_SIZE,
    INITIAL_VALUE,
    SIZES,
    decode_records,
    decode_value,
    encode_value,
    get_size,
)
from harness.history.drivers import Driver, MountDriver
from harness.history.operation import Operation, record_call
from harness.history.system_calls import has_io_uring, rename_with_io_uring

ROOT = "history"
SNAPSHOT_PREFIX = "history-"  # Other snapshots may predate ROOT, or be deleted at any time.
REGISTER_KEYS = [f"registers/{index}.{size}" for index in range(2) for size in SIZES]
DIRECTORY_KEYS = [f"directories/{index}" for index in range(6)]
NAMES = ("a", "b", "c")
MAPPED_FILE_SIZE = 4 * 2**20


def prepare_tree(mount_path: Path) -> None:
    """Creates the state in which every history starts."""
    root = mount_path / ROOT
    keys = "", "registers", "directories", "files", "sequences", "outputs", "trees", "drafts"
    for key in (*keys, *DIRECTORY_KEYS):
        (root / key).mkdir()
    (root / "appends").touch()
    (root / "mapped").touch()
    os.truncate(root / "mapped", MAPPED_FILE_SIZE)
    for key in REGISTER_KEYS:
        (root / key).write_bytes(encode_value(INITIAL_VALUE, get_size(key)))
    for path in root.rglob("*"):
        path.chmod(0o777)


class Worker:
    """Runs and records one operation at a time. `name` must be unique in the history."""

    def __init__(
        self, driver: Driver, output: BinaryIO, client: str, name: str, is_lagging: bool = False
    ) -> None:
        self.driver = driver
        self.output = output
        self.make_operation = functools.partial(Operation, client, name, is_lagging=is_lagging)
        self.values = (f"{name}-{index}" for index in itertools.count())

    def run_random_operation(self, is_read_only: bool) -> None:
        register, directory = random.choice(REGISTER_KEYS), random.choice(DIRECTORY_KEYS)
        weights: dict[Callable[[], None], int] = {
            lambda: self._read_register(register): 8,
            lambda: self._list_directory(directory): 4,
            lambda: self._look_up_name(directory): 2,
        }
        if isinstance(self.driver, MountDriver):
            weights[lambda: self._read_snapshot(register, directory)] = 1
        if not is_read_only:
            weights[lambda: self._write_register(register)] = 4
            weights[lambda: self._change_directory(directory)] = 8
            weights[self._put_file] = 1
            weights[self._append_record] = 2
        random.choices(list(weights), list(weights.values()))[0]()

    def run_contended_operation(self) -> None:
        """Makes the threads of a mount create in one directory at once."""
        directory = random.choice(DIRECTORY_KEYS[:2])
        weights: dict[Callable[[], None], int] = {
            lambda: self._change_directory(directory): 8,
            lambda: self._list_directory(directory): 1,
            lambda: self._look_up_name(directory): 1,
            self._put_file: 2,
        }
        random.choices(list(weights), list(weights.values()))[0]()

    def create_snapshot(self, config_path: Path) -> None:
        name = SNAPSHOT_PREFIX + next(self.values)

        def run_snapshot_command() -> None:
            result = run_quorumfs("snapshot", "create", name, "--config", config_path, check=False)
            if result.returncode != 0:
                raise OSError(errno.EIO, result.stderr)

        record_call(self.output, self.make_operation("snapshot", "", name), run_snapshot_command)

    def audit_tree(self) -> None:
        """Reads everything, which shows whether an acknowledged change was lost."""
        for key in REGISTER_KEYS:
            self._read_register(key)
        for key in DIRECTORY_KEYS:
            self._list_directory(key)
        self._record("audit", "files", None, self._read_files)
        self._record("audit", "appends", None, self._read_records)

    def _record(
        self,
        kind: str,
        key: str,
        argument: object,
        call: Callable[[str], object],
        snapshot: str = "",
    ) -> None:
        path = f".snapshots/{snapshot}/{ROOT}/{key}" if snapshot else f"{ROOT}/{key}"
        operation = self.make_operation(kind, key, argument, snapshot=snapshot)
        record_call(self.output, operation, lambda: call(path))

    def _read_register(self, key: str, snapshot: str = "") -> None:
        def read_value(path: str) -> str:
            return decode_value(self.driver.read_file(path), get_size(key))

        self._record("read", key, None, read_value, snapshot)

    def _write_register(self, key: str) -> None:
        value = next(self.values)
        data = encode_value(value, get_size(key))
        self._record("write", key, value, lambda path: self.driver.write_file(path, data))

    def _list_directory(self, key: str, snapshot: str = "") -> None:
        self._record("list", key, None, self.driver.list_directory, snapshot)

    def _look_up_name(self, key: str) -> None:
        name = random.choice(NAMES)
        self._record("stat", key, name, lambda path: self.driver.get_inode(f"{path}/{name}"))

    def _change_directory(self, key: str) -> None:
        name, new_name = random.sample(NAMES, 2)
        calls: dict[str, Callable[[str], object]] = {
            "create": lambda path: self.driver.create_file(f"{path}/{name}"),
            "unlink": lambda path: self.driver.unlink_file(f"{path}/{name}"),
            "rename": lambda path: self.driver.rename_file(f"{path}/{name}", f"{path}/{new_name}"),
        }
        kind = random.choice(list(calls))
        argument = [name, new_name] if kind == "rename" else name
        uses_io_uring = kind == "rename" and has_io_uring() and random.random() < 0.5
        if uses_io_uring and isinstance(self.driver, MountDriver):
            paths = [self.driver.root / ROOT / key / each for each in argument]
            operation = self.make_operation(kind, key, argument, call="io_uring")
            record_call(self.output, operation, lambda: rename_with_io_uring(*paths))
        else:
            self._record(kind, key, argument, calls[kind])

    def _put_file(self) -> None:
        name = f"{next(self.values)}.{random.choice(list(SIZES))}"
        data = encode_value(name, get_size(name))
        create_file = self.driver.create_file
        self._record("put", "files", name, lambda path: create_file(f"{path}/{name}", data))

    def _append_record(self) -> None:
        value = next(self.values)
        data = encode_value(value, APPEND_SIZE)
        write_file = self.driver.write_file
        self._record("append", "appends", value, lambda path: write_file(path, data, appends=True))

    def _read_snapshot(self, register_key: str, directory_key: str) -> None:
        try:
            names = list(self.driver.list_directory(f"{ROOT}/.snapshots"))
        except OSError:
            return
        if recorded_names := [name for name in names if name.startswith(SNAPSHOT_PREFIX)]:
            snapshot = random.choice(recorded_names)
            self._read_register(register_key, snapshot)
            self._list_directory(directory_key, snapshot)

    def _read_files(self, path: str) -> list[str]:
        """Leaves out empty files: a mount creates a file before it writes the value."""
        return [
            decode_value(data, get_size(name))
            for name in self.driver.list_directory(path)
            if (data := self.driver.read_file(f"{path}/{name}"))
        ]

    def _read_records(self, path: str) -> list[str]:
        return decode_records(self.driver.read_file(path), APPEND_SIZE)
