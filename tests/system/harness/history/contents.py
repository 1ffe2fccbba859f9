"""File contents that name the write that made them, so that a reader can verify every byte."""

import hashlib

# One size for each path that data takes: in the tree, in the log entry, and as a chunk.
SIZES = {"inline": 600, "log": 20_000, "chunk": 100_000}
APPEND_SIZE = 64
INITIAL_VALUE = "initial"
ZERO_VALUE = "zeros"
CORRUPT_PREFIX = "corrupt:"


def encode_value(value: str, size: int) -> bytes:
    header = value.encode() + b"\n"
    return header + hashlib.shake_128(header).digest(size - len(header))


def decode_value(data: bytes, size: int) -> str:
    """Returns the argument of encode_value, or a description that starts with CORRUPT_PREFIX."""
    value = data[: APPEND_SIZE - 1].partition(b"\n")[0].decode("ascii", "ignore")
    if data == encode_value(value, size):
        return value
    return f"{CORRUPT_PREFIX} size={len(data)} expected_size={size} header={value!r}"


def decode_records(data: bytes, record_size: int) -> list[str]:
    records = (data[offset : offset + record_size] for offset in range(0, len(data), record_size))
    zeros = bytes(record_size)
    return [ZERO_VALUE if each == zeros else decode_value(each, record_size) for each in records]


def get_size(name: str) -> int:
    """Returns the size of a file, whose name ends in a dot and a key of SIZES."""
    return SIZES[name.rpartition(".")[2]]
