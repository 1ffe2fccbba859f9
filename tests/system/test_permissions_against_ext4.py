"""Random callers make the same random calls on a mount and on ext4."""

import contextlib
import dataclasses
import os
import random
import stat
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, run_command
from mount_support import mount_in_pid_namespace, open_descriptor
from permission_support import (
    ACCESS_ACL,
    ALL_CAPABILITIES,
    DEFAULT_ACL,
    Capability,
    Credentials,
    encode_acl,
    get_outcome,
    run_with_credentials,
)
from snapshot_support import read_xattrs, walk_tree

pytestmark = pytest.mark.needs_root

IDS = (0, 1001, 1002, 1003)  # Of users and of groups.
MAPPED_IDS = range(1001, 1003)
CALLER_COUNT = 40
CALLS_PER_CALLER = 10


@dataclasses.dataclass(frozen=True)
class Call:
    function: Callable[..., object]
    arguments: tuple[object, ...]  # A Path is relative to the root of the tree.
    umask: int

    def run_in_tree(self, root: Path) -> object:
        os.umask(self.umask)
        arguments = (root / each if isinstance(each, Path) else each for each in self.arguments)
        return get_outcome(partial(self.function, *arguments))


def open_file(path: Path, flags: int, mode: int = 0) -> None:
    os.close(os.open(path, flags | os.O_NONBLOCK | os.O_NOFOLLOW, mode))


def write_byte(path: Path) -> None:
    with open_descriptor(path, os.O_WRONLY | os.O_NONBLOCK | os.O_NOFOLLOW) as descriptor:
        os.write(descriptor, b"x")


def list_names(path: Path) -> list[str]:
    return sorted(os.listdir(path))


def list_xattrs(path: Path) -> list[str]:
    return sorted(os.listxattr(path))


def get_mode(path: Path) -> int:
    return path.lstat().st_mode


def has_access(path: Path, access_mask: int) -> bool:
    return os.access(path, access_mask, effective_ids=True)


def draw_credentials(generator: random.Random) -> Credentials:
    some_capabilities = sum(each for each in Capability if generator.random() < 0.3)
    is_in_namespace = generator.random() < 0.15
    ids = MAPPED_IDS if is_in_namespace else IDS
    return Credentials(
        uid=generator.choice(ids),
        gid=generator.choice(ids),
        groups=tuple(generator.sample(IDS, generator.randrange(3))),
        capabilities=generator.choice([0, 0, some_capabilities, ALL_CAPABILITIES]),
        mapped_ids=MAPPED_IDS if is_in_namespace else None,
    )


def draw_access(generator: random.Random) -> int:
    return generator.choice([7, 7, 5, generator.randrange(8), generator.randrange(8)])


def draw_mode(generator: random.Random, has_set_ids: bool) -> int:
    special_bits = generator.choice([0, generator.randrange(8 if has_set_ids else 2) << 9])
    return special_bits | sum(draw_access(generator) << shift for shift in (6, 3, 0))


def draw_acl(generator: random.Random) -> bytes:
    def draw_named_entries(kind: str) -> list[str]:
        return [f"{kind}:{each}" for each in generator.sample(IDS, generator.randrange(3))]

    entries = ["u:", *draw_named_entries("u"), "g:", *draw_named_entries("g"), "m:", "o:"]
    match generator.randrange(12):
        case 0:
            entries.remove(generator.choice(entries))
        case 1:
            generator.shuffle(entries)
        case 2:
            entries = ["u:", "g:", "o:"]
    return encode_acl(",".join(f"{entry}:{draw_access(generator)}" for entry in entries))


def draw_call(
    generator: random.Random, paths: list[Path], directories: list[Path], is_caller_visible: bool
) -> Call:
    path = generator.choice(paths)
    directory = generator.choice(directories)
    new_path = directory / generator.choice("abc")
    mode = draw_mode(generator, has_set_ids=is_caller_visible)
    acl_name = generator.choice([ACCESS_ACL, DEFAULT_ACL])
    xattr_names = ["user.a", "security.a", acl_name] + ["trusted.a"] * is_caller_visible
    xattr_name = generator.choice(xattr_names)
    access_flags = generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_TRUNC])
    calls: list[tuple[Callable[..., object], tuple[object, ...]]] = [
        (open_file, (path, access_flags)),
        (open_file, (new_path, access_flags | os.O_CREAT, mode)),
        (write_byte, (path,)),
        (os.truncate, (path, generator.randrange(3))),
        (os.mkdir, (new_path, mode)),
        (os.mknod, (new_path, generator.choice([stat.S_IFREG, stat.S_IFIFO]) | mode)),
        (os.link, (path, new_path)),
        (generator.choice([os.unlink, os.rmdir]), (new_path,)),
        (os.rename, (generator.choice(directories) / generator.choice("abc"), new_path)),
        (os.chmod, (path, mode)),
        (os.chown, (path, generator.choice([-1, *IDS]), generator.choice(IDS))),
        (os.utime, (path, generator.choice([None, (1, 1)]))),
        (os.setxattr, (path, ACCESS_ACL, draw_acl(generator))),
        (os.setxattr, (directory, acl_name, draw_acl(generator))),
        (os.setxattr, (path, xattr_name, draw_acl(generator))),
        (os.getxattr, (path, xattr_name)),
        (os.removexattr, (path, xattr_name)),
        (generator.choice([list_names, list_xattrs, get_mode, os.chdir]), (path,)),
        *[(has_access, (generator.choice(paths), generator.randrange(1, 8)))] * 4,
    ]
    return Call(*generator.choice(calls), umask=generator.choice([0, 0o022, 0o027]))


def describe_tree(root: Path) -> dict[Path, tuple[object, ...]]:
    return {
        path.relative_to(root): (
            oct(status.st_mode),
            status.st_uid,
            status.st_gid,
            read_xattrs(path),
        )
        for path, status in walk_tree(root)
    }


def run_calls(calls: list[Call], *roots: Path) -> list[list[object]]:
    return [[call.run_in_tree(root) for root in roots] for call in calls]


def compare_random_calls(seed: int, root: Path, ext4_root: Path, is_caller_visible: bool) -> None:
    """Unless `is_caller_visible`, it omits what docs/posix.md exempts for such callers."""
    generator = random.Random(seed)
    for each in (root, ext4_root):
        each.mkdir()
        each.chmod(0o777)
    for _ in range(CALLER_COUNT):
        paths = sorted(path.relative_to(ext4_root) for path, _ in walk_tree(ext4_root))
        directories = [path for path in paths if (ext4_root / path).is_dir()]
        calls = [
            draw_call(generator, paths, directories, is_caller_visible)
            for _ in range(CALLS_PER_CALLER)
        ]
        credentials = draw_credentials(generator)
        outcomes = run_with_credentials(credentials, partial(run_calls, calls, root, ext4_root))
        for call, (actual, expected) in zip(calls, outcomes):
            assert actual == expected, f"seed={seed} {credentials} {call}"
        assert describe_tree(root) == describe_tree(ext4_root), f"seed={seed} {credentials}"


@pytest.fixture
def ext4_directory(scratch_directory: Path) -> Iterator[Path]:
    image, directory = scratch_directory / "ext4.image", scratch_directory / "ext4"
    directory.mkdir()
    if "ext4" in run_command("findmnt", "--output=FSTYPE", "--target", directory).stdout:
        yield directory
        return
    if not Path("/dev/loop-control").exists():
        pytest.skip("an ext4 image needs loop devices")
    run_command("mkfs.ext4", "-q", "-b", "4096", image, "32M")
    run_command("mount", "-o", "loop", image, directory)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(run_command, "umount", directory)
        yield directory


@pytest.mark.parametrize("kind", ["strict", "lagging", "pid_namespace"])
def test_results_modes_and_acls_equal_those_of_ext4(
    cluster: Cluster, ext4_directory: Path, kind: str, is_full_size: bool
) -> None:
    if kind == "pid_namespace":
        root = mount_in_pid_namespace(cluster, "master-1")
    elif kind == "lagging":
        root = cluster.mount_node("cache-1", "--writable").path
    else:
        root = cluster.mount_node("master-1").path
    for seed in range(100 if is_full_size else 3):
        compare_random_calls(
            seed, root / str(seed), ext4_directory / str(seed), kind != "pid_namespace"
        )
