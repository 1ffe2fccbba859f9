"""Changes a record in a stopped node's tree, and keeps all checksums and digests consistent, as a
memory error during apply would. See docs/formats/tree.md. The tree must consist of one leaf.
"""

import ctypes
import struct
from collections.abc import Iterator
from pathlib import Path

SUPERBLOCK_OFFSETS, FIRST_PAGE_OFFSET, PAGE_HEADER_SIZE, KEY_HEAD_SIZE = (0, 16384), 32768, 40, 6


class Hash128(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


def compute_hash(data: bytes, bit_count: int) -> bytes:
    function = getattr(ctypes.CDLL("libxxhash.so.0"), f"XXH3_{bit_count}bits")
    function.restype = Hash128 if bit_count == 128 else ctypes.c_uint64
    result = function(data, ctypes.c_size_t(len(data)))
    return bytes(result) if bit_count == 128 else struct.pack("<Q", result)


def hash_records(leaf: bytes) -> Iterator[bytes]:
    entry_count, prefix_size = struct.unpack_from("<HH", leaf, 26)
    prefix = leaf[PAGE_HEADER_SIZE : PAGE_HEADER_SIZE + prefix_size]
    slots_offset = PAGE_HEADER_SIZE + (prefix_size + 7) // 8 * 8
    for slot in struct.unpack_from(f"<{entry_count}Q", leaf, slots_offset):
        cell = leaf[slot & 0xFFFF :]
        suffix_size, payload_size = divmod(int.from_bytes(cell[:3], "little"), 4096)
        payload_offset = 3 + max(suffix_size - KEY_HEAD_SIZE, 0)
        head = (slot >> 16).to_bytes(KEY_HEAD_SIZE, "big")[:suffix_size]
        key = prefix + head + cell[3:payload_offset]
        payload = cell[payload_offset : payload_offset + payload_size]
        txid_size = next(index for index, byte in enumerate(payload) if byte < 128) + 1
        txid = sum((byte & 127) << 7 * index for index, byte in enumerate(payload[:txid_size]))
        yield compute_hash(struct.pack("<QH", txid, len(key)) + key + payload[txid_size:], 128)


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_leaf_digest(leaf: bytes) -> bytes:
    total = sum(int.from_bytes(record_hash, "little") for record_hash in hash_records(leaf))
    return encode_varint(total % 2**64) + encode_varint((total >> 64) % 2**64)


def fork_tree(data_directory: Path, old_data: bytes, new_data: bytes) -> None:
    """Replaces `old_data` by `new_data` of the same size, in the live tree and all snapshots."""
    pages_path = data_directory / "tree/pages"
    pages = bytearray(pages_path.read_bytes())
    page_size, sequence, manifest_size = struct.unpack_from("<IQQ", pages, 12)
    manifest_path = data_directory / f"tree/manifest.{sequence % 2}"
    manifest = old_manifest = manifest_path.read_bytes()[:manifest_size]
    for offset in range(FIRST_PAGE_OFFSET, len(pages), page_size):
        leaf = bytes(pages[offset : offset + page_size])
        if old_data not in leaf:
            continue
        body = leaf[8:].replace(old_data, new_data)
        pages[offset : offset + page_size] = new_leaf = compute_hash(body, 64) + body
        manifest = manifest.replace(encode_leaf_digest(leaf), encode_leaf_digest(new_leaf))
    assert manifest != old_manifest, f"no root is a leaf that holds old_data={old_data!r}"
    header = bytes(pages[:24]) + struct.pack("<Q", len(manifest)) + compute_hash(manifest, 64)
    for offset in SUPERBLOCK_OFFSETS:
        pages[offset : offset + 48] = header + compute_hash(header, 64)
    manifest_path.write_bytes(manifest)
    pages_path.write_bytes(pages)
