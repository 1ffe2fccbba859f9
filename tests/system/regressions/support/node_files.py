"""Access to the files of a cluster's nodes."""

import contextlib
import os
import re
import struct
from pathlib import Path

from regressions.support.cluster import Cluster

TREE_PAGE_SIZE = 16384


def get_data_directory(cluster: Cluster, node: str) -> Path:
    return cluster.directory / "nodes" / node / "data"


def flip_bit(path: Path, offset: int) -> None:
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def find_offsets(path: Path, marker: bytes) -> list[int]:
    """Returns each offset at which the file `path` holds `marker`."""
    contents = path.read_bytes()
    offsets: list[int] = []
    while (offset := contents.find(marker, offsets[-1] + 1 if offsets else 0)) >= 0:
        offsets.append(offset)
    return offsets


def list_in_copy_order(directory: Path) -> list[str]:
    """Returns the names in the order in which `quorumfs cp` reads them. Their records have about
    that order in the tree, so the middle name is far from the first and the last leaf."""
    return os.listdir(directory)


def select_distant_markers(paths: list[Path], markers: list[bytes], count: int) -> list[bytes]:
    """Returns `count` of `markers` whose pages, in all the files `paths`, share no other marker."""
    pattern = re.compile(b"|".join(map(re.escape, markers)))
    neighbors: dict[bytes, set[bytes]] = {marker: set() for marker in markers}
    for contents in map(Path.read_bytes, paths):
        for offset in range(0, len(contents), TREE_PAGE_SIZE):
            page_markers = pattern.findall(contents, offset, offset + TREE_PAGE_SIZE)
            for marker in page_markers:
                neighbors[marker].update(page_markers)
    selected: list[bytes] = []
    for marker in markers:
        if all(neighbors[marker].isdisjoint(neighbors[other]) for other in selected):
            selected.append(marker)
    assert len(selected) >= count, f"too few distant markers: count={len(selected)}"
    return selected[(len(selected) - count) // 2 :][:count]


def damage_newest_page(path: Path, marker: bytes) -> None:
    """Flips one bit in the page of the highest generation that holds `marker`."""
    contents = path.read_bytes()

    def get_generation(offset: int) -> int:
        return int(struct.unpack_from("<Q", contents, offset - offset % TREE_PAGE_SIZE + 16)[0])

    flip_bit(path, max(find_offsets(path, marker), key=get_generation))


def repeat_contents(path: Path, size: int) -> None:
    """Doubles the file `path` by copy_file_range until it has `size` bytes, which multiplies
    its extents."""
    source, destination = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY)
    while (current_size := os.fstat(source).st_size) < size:
        offset = 0
        while offset < min(current_size, size - current_size):
            offset += os.copy_file_range(
                source,
                destination,
                min(current_size, size - current_size) - offset,
                offset,
                current_size + offset,
            )
    os.close(source)
    os.close(destination)


def get_allocated_size(cluster: Cluster, node: str) -> int:
    """Returns the disk space of the node's segment files."""
    size = 0
    for path in (get_data_directory(cluster, node) / "chunks").glob("*.segment"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_blocks * 512
    return size
