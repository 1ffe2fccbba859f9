"""Local trees that a benchmark copies, and the verification of their copies."""

import hashlib
import math
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

THREAD_COUNT = 16
HEADER_DIRECTORY = Path("/usr/include")
FILES_PER_DIRECTORY = 10
MEDIAN_FILE_SIZE = 8_000
FILE_SIZE_SIGMA = 2
MAX_FILE_SIZE = 32 << 20


def list_files(root: Path) -> list[Path]:
    """Returns the regular files below `root`, relative to it and sorted."""
    paths = [Path(parent, name) for parent, _, names in os.walk(root) for name in names]
    return sorted(path.relative_to(root) for path in paths if not path.is_symlink())


def compute_digests(root: Path) -> dict[Path, bytes]:
    def compute_digest(path: Path) -> bytes:
        digest = hashlib.sha256()
        with (root / path).open("rb") as file:
            while block := file.read(1 << 20):
                digest.update(block)
        return digest.digest()

    paths = list_files(root)
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        return dict(zip(paths, pool.map(compute_digest, paths)))


def copy_files(source: Path, paths: list[Path], destination: Path) -> None:
    for directory in {path.parent for path in paths}:
        (destination / directory).mkdir(parents=True, exist_ok=True)

    def copy_file(path: Path) -> None:
        shutil.copyfile(source / path, destination / path)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(copy_file, paths))


class SourceTree:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.digests = compute_digests(path)
        self.sizes = sorted((path / name).stat().st_size for name in self.digests)

    def copy_to(self, destination: Path) -> None:
        copy_files(self.path, list(self.digests), destination)

    def verify_copy(self, root: Path) -> None:
        differences = compute_digests(root).items() ^ self.digests.items()
        paths = sorted({str(path) for path, _ in differences})
        assert not paths, f"copy differs from its source: root={root} paths={paths[:10]}"


def create_header_tree(root: Path, file_count: int) -> SourceTree:
    copy_files(HEADER_DIRECTORY, list_files(HEADER_DIRECTORY)[:file_count], root)
    return SourceTree(root)


def create_uneven_tree(root: Path, file_count: int) -> SourceTree:
    """The names and sizes depend only on `file_count`. The data is new and incompressible."""
    generator = random.Random(file_count)
    directories = [root]
    for index in range(file_count // FILES_PER_DIRECTORY):
        directories.append(generator.choice(directories) / f"directory-{index}")
    zipf_weights = [1 / rank for rank in range(1, len(directories) + 1)]
    generator.shuffle(directories)
    for index, directory in enumerate(generator.choices(directories, zipf_weights, k=file_count)):
        size = generator.lognormvariate(math.log(MEDIAN_FILE_SIZE), FILE_SIZE_SIGMA)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"file-{index}").write_bytes(os.urandom(min(int(size), MAX_FILE_SIZE)))
    return SourceTree(root)


def create_large_file_tree(root: Path, size_mib: int) -> SourceTree:
    root.mkdir()
    with (root / "file").open("wb") as file:
        for _ in range(size_mib):
            file.write(os.urandom(1 << 20))
    return SourceTree(root)
