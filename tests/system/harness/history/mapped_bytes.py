"""Every mount sets bytes of the same page, through a shared mapping and with pwrite.

Each byte of the file `mapped` is set at most once. The time selects a row of bytes, in which each
writer has its own column. The result of a read is a hexadecimal bit mask of the set bytes.
"""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from harness.history.open_files import REFRESH_INTERVAL, Descriptor
from harness.history.operation import Operation, record_call
from harness.history.system_calls import SharedMapping
from harness.history.workload import MAPPED_FILE_SIZE, ROOT

KEY = "mapped"
WRITE_CALLS = ("msync", "pwrite")
READ_CALLS = ("mmap", "pread")
ROW_SIZE = 16
MAX_WRITER_COUNT = ROW_SIZE // len(WRITE_CALLS)
ROWS_PER_SECOND = 25  # The rows repeat after almost three hours.
READ_SIZE = 1024


def get_row_offset() -> int:
    return int(time.time() * ROWS_PER_SECOND) * ROW_SIZE % MAPPED_FILE_SIZE


def encode_mask(data: bytes) -> str:
    return f"{int(data[::-1].translate(b'0' + 255 * b'1') or b'0', 2):x}"


class MappedFileUser:
    def __init__(self, mount_path: Path, output: BinaryIO, template: Operation) -> None:
        self.path, self.output, self.template = mount_path / ROOT / KEY, output, template

    def run_calls(self, call: str, writer_index: int | None, stopped: threading.Event) -> None:
        """Repeats one of WRITE_CALLS, or of READ_CALLS if `writer_index` is None."""
        is_writer = writer_index is not None
        while not stopped.wait(REFRESH_INTERVAL):
            with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
                descriptor = Descriptor(self.path, os.O_RDWR if is_writer else os.O_RDONLY)
                mapping = SharedMapping(descriptor.number, MAPPED_FILE_SIZE, is_writer)
                cleanup.callback(mapping.close)
                has_result = True
                while has_result and not stopped.wait((1.1 if is_writer else 4) / ROWS_PER_SECOND):
                    if writer_index is None:
                        has_result = self._read_rows(call, descriptor.number, mapping)
                    else:
                        has_result = self._set_byte(call, descriptor.number, mapping, writer_index)

    def audit_file(self) -> None:
        self._record("bytes", "read", [0, MAPPED_FILE_SIZE], self._read_mask)

    def _read_mask(self) -> str:
        return encode_mask(self.path.read_bytes())

    def _set_byte(
        self, call: str, descriptor: int, mapping: SharedMapping, writer_index: int
    ) -> bool:
        offset = get_row_offset() + writer_index * len(WRITE_CALLS) + WRITE_CALLS.index(call)

        def write_byte() -> None:
            if call == "pwrite":
                assert os.pwrite(descriptor, b"\xff", offset) == 1
            else:
                mapping.store_bytes(b"\xff", offset)
                mapping.sync_pages()

        return self._record("set", call, offset, write_byte)

    def _read_rows(self, call: str, descriptor: int, mapping: SharedMapping) -> bool:
        offset = max(0, get_row_offset() + ROW_SIZE - READ_SIZE)

        def read_mask() -> str:
            if call == "pread":
                return encode_mask(os.pread(descriptor, READ_SIZE, offset))
            Descriptor(self.path, os.O_RDONLY)  # An existing mapping is current after an open.
            return encode_mask(mapping.load_bytes(READ_SIZE, offset))

        return self._record("bytes", call, [offset, READ_SIZE], read_mask)

    def _record(self, kind: str, call: str, argument: object, run: Callable[[], object]) -> bool:
        operation = self.template.derive_call(kind, KEY, call, argument)
        return record_call(self.output, operation, run).has_result
