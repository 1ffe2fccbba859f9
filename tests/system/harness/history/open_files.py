"""Reads files through descriptors that stay open, with every kind of call, while they change.

sequences/WRITER-N/F  One thread changes the files of a directory one after another, so its changes
                      have a known order. After a failed change, it moves to the next directory.
appends               The file of workload.py, to which all clients append at once.
"""

import concurrent.futures
import contextlib
import errno
import itertools
import os
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from harness.history import system_calls
from harness.history.contents import APPEND_SIZE, decode_records, encode_value
from harness.history.operation import Operation, record_call
from harness.history.workload import ROOT

RECORD_SIZE = 512
READ_RECORD_COUNT = 32  # The length of every read. It exceeds the files of a sequence.
# "cached" gets no pread or fstat, which could refresh the kernel's cache and so hide a stale one.
# "closed" is opened for each read.
MAX_RECORD_COUNTS = {"page": 8, "pages": 24, "cached": 24, "closed": 24}
FILE_WEIGHTS = {"page": 3, "pages": 3, "cached": 4, "closed": 1, "appends": 9}
# Asynchronous reads use the kernel's size only with O_DIRECT, and splices its pages only without.
READER_FLAGS = (os.O_RDONLY, os.O_RDONLY | os.O_DIRECT)
DESCRIPTOR_COUNT = 3 * len(READER_FLAGS)  # Of one file. Those that have failed stay in use.
# The flags of each kind of copy_file_range's destination. If it allows a writable shared mapping,
# the daemon leaves a copy of a partial page to the kernel, which splices it as sendfile does.
OUTPUT_FLAGS = {"copy_file_range": os.O_WRONLY, "spliced_copy": os.O_RDWR}
OUTPUT_FILE_COUNT = 8  # Of each kind.
REFRESH_INTERVAL = 0.2
FIRST_BLOCKED_CALL_INTERVAL = 0.25
MAX_THREAD_COUNT = 100


def get_record_size(key: str) -> int:
    return APPEND_SIZE if key == "appends" else RECORD_SIZE


def list_read_calls(is_read_only: bool) -> list[str]:
    """copy_file_range needs its destination on the same mount."""
    calls = [*system_calls.DATA_READS, *system_calls.SIZE_READS]
    if not system_calls.has_io_uring():
        calls.remove("io_uring")
    return calls if is_read_only else [*calls, *OUTPUT_FLAGS]


class Descriptor:
    """Stays open until no thread refers to it."""

    def __init__(self, path: Path, flags: int) -> None:
        self.number = -1
        self.has_failed = False
        self.is_direct = bool(flags & os.O_DIRECT)
        self.number = os.open(path, flags, 0o666)

    def __del__(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self.number)


class OutputFile:
    """A destination of copy_file_range."""

    def __init__(self, path: Path, flags: int) -> None:
        self.writer = Descriptor(path, flags | os.O_CREAT)
        self.reader = Descriptor(path, os.O_RDONLY)

    def read_with_copy(self, descriptor: int, size: int, offset: int) -> bytes:
        size = os.copy_file_range(descriptor, self.writer.number, size, offset, 0)
        return os.pread(self.reader.number, size, 0) if size else b""


class SequenceWriter:
    """The argument of a change is its first record's index and the new records, or a length."""

    def __init__(self, mount_path: Path, output: BinaryIO, template: Operation) -> None:
        self.root, self.output, self.template = mount_path / ROOT, output, template

    def run_changes(self, stopped: threading.Event, interval: float) -> None:
        for index in itertools.count():
            with contextlib.suppress(OSError):
                self._run_sequence(f"sequences/{self.template.worker}-{index}", stopped, interval)
            if stopped.wait(REFRESH_INTERVAL):
                return

    def _run_sequence(self, directory: str, stopped: threading.Event, interval: float) -> None:
        (self.root / directory).mkdir()
        descriptors = {
            name: [
                Descriptor(self.root / directory / name, flags)
                for flags in (os.O_RDWR | os.O_CREAT, os.O_WRONLY | os.O_APPEND)
            ]
            for name in MAX_RECORD_COUNTS
        }
        record_counts = dict.fromkeys(MAX_RECORD_COUNTS, 0)
        for version in itertools.count(1):
            if stopped.wait(interval):
                return
            name = random.choice(list(descriptors))
            key, record_count = f"{directory}/{name}", record_counts[name]
            record_counts[name] = self._change_file(key, descriptors[name], record_count, version)

    def _change_file(
        self, key: str, descriptors: list[Descriptor], record_count: int, version: int
    ) -> int:
        """Returns the new number of records. Raises OSError if the change has failed."""
        descriptor, appender = (each.number for each in descriptors)
        max_count = MAX_RECORD_COUNTS[Path(key).name]
        if record_count == max_count or (record_count and random.random() < 0.1):
            new_count = random.randrange(record_count)
            size = new_count * RECORD_SIZE
            self._record(key, "ftruncate", new_count, lambda: os.ftruncate(descriptor, size))
            return new_count
        start = random.choice([0, random.randint(0, record_count), record_count])
        end = random.randint(start + 1, min(max_count, record_count + 3))
        values = [f"{version}.{index}" for index in range(start, end)]
        data = b"".join(encode_value(value, RECORD_SIZE) for value in values)
        arguments = descriptor, data, start * RECORD_SIZE
        writes: dict[str, Callable[[], int]] = {"pwrite": lambda: os.pwrite(*arguments)}
        if system_calls.has_io_uring():
            writes["io_uring"] = lambda: system_calls.write_with_io_uring(*arguments)
        if start == record_count:
            writes["append"] = lambda: os.write(appender, data)
        call = random.choice(list(writes))
        assert self._record(key, call, [start, values], writes[call]) == len(data)
        return max(record_count, end)

    def _record(self, key: str, call: str, argument: object, run: Callable[[], object]) -> object:
        operation = self.template.derive_call("change", key, call, argument)
        operation = record_call(self.output, operation, run)
        if not operation.is_acknowledged:
            raise OSError(errno.EIO, f"the change has failed: {operation}")
        return operation.result


class OpenFileReader:
    """The argument of a data read is its first record's index, and can_splice_pad_appends."""

    def __init__(
        self, mount_path: Path, output: BinaryIO, template: Operation, is_read_only: bool
    ) -> None:
        self.root, self.output, self.template = mount_path / ROOT, output, template
        self.calls = list_read_calls(is_read_only)
        self.can_pad_appends = system_calls.can_splice_pad_appends()
        self.descriptors: dict[str, list[Descriptor]] = {}  # Replaced, never changed.
        self.record_counts: dict[str, int] = {}  # As last seen, to aim reads at the end of a file.
        self.output_files: dict[str, list[OutputFile]] = {
            call: [] for call in OUTPUT_FLAGS if call in self.calls
        }

    def refresh_descriptors(self, stopped: threading.Event) -> None:
        """Opens the newest sequence of each writer, and the destinations of copy_file_range."""
        output_names = (f"{self.template.worker}-{index}" for index in itertools.count())
        while not stopped.is_set():
            with contextlib.suppress(OSError):
                self.descriptors = {key: self._renew_descriptors(key) for key in self._list_keys()}
                for call, files in self.output_files.items():
                    while len(files) < OUTPUT_FILE_COUNT:
                        path = self.root / "outputs" / next(output_names)
                        files.append(OutputFile(path, OUTPUT_FLAGS[call]))
            stopped.wait(REFRESH_INTERVAL)

    def run_reads(self, stopped: threading.Event, interval: float) -> None:
        """Also starts calls while others wait, because only a late one can miss a late change."""
        pending: dict[str, list[concurrent.futures.Future[None]]] = {}
        start_times: dict[str, float] = {}
        with concurrent.futures.ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
            while not stopped.wait(interval):
                call = random.choice(self.calls)
                futures = pending.setdefault(call, [])
                for future in [each for each in futures if each.done()]:
                    futures.remove(future)
                    future.result()
                delay = FIRST_BLOCKED_CALL_INTERVAL * 1.6 ** len(futures)
                if not futures or time.monotonic() > start_times[call] + delay:
                    start_times[call] = time.monotonic()
                    futures.append(executor.submit(self._read_random_file, call))

    def audit_sequences(self) -> None:
        for path in sorted(self.root.glob("sequences/*/*")):
            self._read_records(str(path.relative_to(self.root)), "pread", None, 0)

    def _list_keys(self) -> list[str]:
        names = sorted(os.listdir(self.root / "sequences"), key=lambda each: (len(each), each))
        newest_names = {name.rpartition("-")[0]: name for name in names}
        keys = ["appends"]
        for name in newest_names.values():
            directory = f"sequences/{name}"
            keys += [f"{directory}/{each}" for each in os.listdir(self.root / directory)]
        return keys

    def _renew_descriptors(self, key: str) -> list[Descriptor]:
        descriptors = self.descriptors.get(key, [])
        newest = descriptors[-len(READER_FLAGS) :]
        if key.endswith("closed") or (newest and not any(each.has_failed for each in newest)):
            return descriptors
        opened = [Descriptor(self.root / key, flags) for flags in READER_FLAGS]
        return [*descriptors, *opened][-DESCRIPTOR_COUNT:]

    def _read_random_file(self, call: str) -> None:
        files = self.descriptors
        keys = [key for key in files if call not in ("pread", "fstat") or "cached" not in key]
        if not keys:
            return
        key = random.choices(keys, [FILE_WEIGHTS[Path(each).name] for each in keys])[0]
        descriptor = None
        if files[key]:
            count = DESCRIPTOR_COUNT if random.random() < 0.3 else len(READER_FLAGS)
            descriptor = random.choice(files[key][-count:])
        if call in system_calls.SIZE_READS:
            size = self._record("size", key, call, None, descriptor, system_calls.SIZE_READS[call])
            if isinstance(size, int):
                self.record_counts[key] = size // get_record_size(key)
            return
        end = self.record_counts.get(key, 0)
        start = random.choice([end, max(0, end - 4) if key == "appends" else 0])
        # A short count is not an error, so a program reads on until the result is empty.
        for _ in range(3):
            values = self._read_records(key, call, descriptor, start)
            if not values:
                break
            start += len(values)
            self.record_counts[key] = start

    def _read_records(
        self, key: str, call: str, descriptor: Descriptor | None, start: int
    ) -> list[str]:
        record_size = get_record_size(key)
        if call in system_calls.DATA_READS:
            read = system_calls.DATA_READS[call]
        else:
            try:
                output_file = self.output_files[call].pop()
            except IndexError:
                return []
            read = output_file.read_with_copy

        def read_values(number: int) -> list[str]:
            data = read(number, READ_RECORD_COUNT * record_size, start * record_size)
            return decode_records(data, record_size)

        can_pad_appends = self.can_pad_appends and not (descriptor and descriptor.is_direct)
        values = self._record("data", key, call, [start, can_pad_appends], descriptor, read_values)
        # A copy that has failed may still change its destination.
        if call in OUTPUT_FLAGS and values is not None:
            self.output_files[call].append(output_file)
        return values if isinstance(values, list) else []

    def _record(
        self,
        kind: str,
        key: str,
        call: str,
        argument: object,
        descriptor: Descriptor | None,
        read: Callable[[int], object],
    ) -> object:
        """Opens the file first if `descriptor` is None. Returns None if the call has failed."""

        def run_read() -> object:
            file = descriptor or Descriptor(self.root / key, os.O_RDONLY)
            return read(file.number)

        operation = self.template.derive_call(kind, key, call, argument)
        operation = record_call(self.output, operation, run_read)
        if descriptor and not operation.has_result:
            descriptor.has_failed = True
        return operation.result
