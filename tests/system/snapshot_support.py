"""Random changes of a tree, and descriptions of trees for comparing them."""

import errno
import os
import random
import stat
from collections.abc import Iterator
from pathlib import Path

from permission_support import ACCESS_ACL, DEFAULT_ACL, encode_acl

NAMES = ["a", "b", "c", "d", "e", "f", "g", "h"]
SIZES = [1, 100, 1500, 70_000, 1_200_000]
EXPECTED_ERRNOS = {errno.EEXIST, errno.EINVAL, errno.EISDIR, errno.ENOTDIR, errno.ENOTEMPTY}


def walk_tree(root: Path) -> Iterator[tuple[Path, os.stat_result]]:
    status = root.lstat()
    yield root, status
    if stat.S_ISDIR(status.st_mode):
        for child in sorted(root.iterdir()):
            yield from walk_tree(child)


def list_data_ranges(path: Path) -> list[tuple[int, bytes]]:
    """Returns the offset and contents of each range between two holes."""
    ranges = []
    with path.open("rb", buffering=0) as file:
        end = 0
        while True:
            try:
                begin = file.seek(end, os.SEEK_DATA)
            except OSError as error:
                assert error.errno == errno.ENXIO
                break
            end = file.seek(begin, os.SEEK_HOLE)
            ranges.append((begin, os.pread(file.fileno(), end - begin, begin)))
    return ranges


def read_xattrs(path: Path) -> dict[str, bytes]:
    names = os.listxattr(path, follow_symlinks=False)
    return {name: os.getxattr(path, name, follow_symlinks=False) for name in names}


def describe_file(path: Path, status: os.stat_result) -> dict[str, object]:
    """Returns everything but the identity, links and change time of the file."""
    fields = ["mode", "uid", "gid", "size", "rdev", "atime_ns", "mtime_ns"]
    return {field: getattr(status, f"st_{field}") for field in fields} | {
        "xattrs": read_xattrs(path),
        "target": os.readlink(path) if stat.S_ISLNK(status.st_mode) else None,
        "data": hash(tuple(list_data_ranges(path))) if stat.S_ISREG(status.st_mode) else None,
    }


def change_file(generator: random.Random, path: Path) -> None:
    status = path.stat()
    match generator.choice(["mode", "xattr", "acl"] + (["write", "truncate"] * 2) * path.is_file()):
        case "mode":
            if os.geteuid() == 0:
                os.chown(path, generator.randrange(3), generator.randrange(3))
            path.chmod(generator.choice([0o700, 0o755, 0o2775, 0o4711]))
        case "xattr":
            name = f"user.{generator.choice(NAMES[:2])}"
            if name in os.listxattr(path):
                os.removexattr(path, name)
            else:
                os.setxattr(path, name, generator.randbytes(generator.choice([0, 10, 5000])))
        case "acl":
            name = generator.choice([ACCESS_ACL, DEFAULT_ACL]) if path.is_dir() else ACCESS_ACL
            if name in os.listxattr(path):
                os.removexattr(path, name)
            else:
                os.setxattr(path, name, encode_acl("u::7,u:1001:6,g::0,m::7,o::5"))
        case "write":
            with path.open("r+b") as file:
                file.seek(generator.choice([0, 0, *SIZES, 1 << 33]))
                file.write(generator.randbytes(generator.choice(SIZES)))
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        case "truncate":
            os.truncate(path, generator.choice([0, *SIZES]))
            os.truncate(path, generator.choice([status.st_size, *SIZES]))


def change_tree_once(generator: random.Random, root: Path) -> None:
    modes = {path: status.st_mode for path, status in walk_tree(root)}
    path = generator.choice(list(modes))
    is_directory = stat.S_ISDIR(modes[path])
    directories = [each for each, mode in modes.items() if stat.S_ISDIR(mode)]
    new_path = generator.choice(directories) / generator.choice(NAMES)
    weights = {
        "create": 3,
        "mkdir": 2,
        "special": 1,
        "link": 2,
        "rename": 4,
        "remove": 2,
        "edit": 6,
    }
    match generator.choices(list(weights), list(weights.values()))[0]:
        case "create":
            with new_path.open("xb") as file:
                file.write(generator.randbytes(generator.choice([0, *SIZES])))
        case "mkdir":
            new_path.mkdir()
        case "special":
            os.mkfifo(new_path) if generator.randrange(2) else new_path.symlink_to("absent")
        case "link" if not is_directory:
            os.link(path, new_path, follow_symlinks=False)
        case "rename" if path != root:
            path.rename(new_path)
        case "remove" if path != root:
            for each, status in reversed(list(walk_tree(path))):
                each.rmdir() if stat.S_ISDIR(status.st_mode) else each.unlink()
        case "edit" if is_directory or stat.S_ISREG(modes[path]):
            change_file(generator, path)


def change_tree(generator: random.Random, root: Path, change_count: int) -> None:
    for _ in range(change_count):
        try:
            change_tree_once(generator, root)
        except OSError as error:
            if error.errno not in EXPECTED_ERRNOS:
                raise
