"""With a strict mount as the lower layer of overlayfs, permissions must be those that a local
lower layer gives.

Steps, with no fault; each case runs on the local filesystem first:
- acl_denies_user: a 0644 file has the ACL entry user:1002:---, and uid 1002 reads it through
  root's overlay.
- acl_denies_group: a 0600 file of group 1002 gets user:1001:r--, and a member of that group
  reads it.
- acl_allows_user: uid 1001 reads that file.
- rootless_owner: uid 1000 mounts the overlay in a user namespace, and a subordinate uid reads
  its own 0600 file.
Expected: denied, denied, allowed, allowed.
Control: the caller reads the lower layer directly, without overlayfs.
"""

import functools
import os
import struct
import subprocess
from pathlib import Path
from typing import Any, Callable

import pytest

from regressions.support.cluster import (
    Cluster,
    create_directory,
    get_access,
    get_user_prefix,
    run_command,
    wait_until,
)
from regressions.support.runner import Case, Context, check_behavior, run_case

ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, NO_ID = 1, 2, 4, 16, 32, 0xFFFFFFFF
MOUNTER_ID, FIRST_SUBORDINATE_ID = 1000, 100000


def encode_acl(uid: int, user_bits: int, other_bits: int) -> bytes:
    entries = [
        (ACL_USER_OBJ, 6, NO_ID),
        (ACL_USER, user_bits, uid),
        (ACL_GROUP_OBJ, other_bits, NO_ID),
        (ACL_MASK, 4, NO_ID),
        (ACL_OTHER, other_bits, NO_ID),
    ]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def mount_overlay(prefix: list[Any], lower: Path, scratch_directory: Path | None) -> Path:
    """Returns the overlay's root, or `lower` if `scratch_directory` is None."""
    if scratch_directory is None:
        return lower
    empty, merged = (create_directory(scratch_directory / name) for name in ("empty", "merged"))
    run_command(
        *prefix, "mount", "-t", "overlay", "-o", f"lowerdir={lower}:{empty}", "overlay", merged
    )
    return merged


def read_with_acl(lower: Path, scratch_directory: Path | None, acl: bytes, uid: int) -> str:
    os.chown(lower / "file", 0, 1002)
    os.setxattr(lower / "file", "system.posix_acl_access", acl)
    return get_access(
        get_user_prefix(uid, uid), "read", mount_overlay([], lower, scratch_directory) / "file"
    )


def read_in_rootless_container(lower: Path, scratch_directory: Path | None) -> str:
    os.chown(lower / "file", FIRST_SUBORDINATE_ID, FIRST_SUBORDINATE_ID)
    os.chmod(lower / "file", 0o600)
    command = [
        *get_user_prefix(MOUNTER_ID, MOUNTER_ID),
        "unshare",
        "--user",
        "--mount",
        "sleep",
        "60",
    ]
    pid = subprocess.Popen(list(map(str, command))).pid
    wait_until(
        lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", "the user namespace exists"
    )
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{pid}/{name}").write_text(
            f"0 {MOUNTER_ID} 1\n1 {FIRST_SUBORDINATE_ID} 65536\n"
        )
    prefix = ["nsenter", "--target", pid, "--user", "--mount"]
    return get_access(
        [*prefix, *get_user_prefix(1, 1)],
        "read",
        mount_overlay(prefix, lower, scratch_directory) / "file",
    )


def compare_access(context: Context, read_file: Callable[[Path, Path | None], str]) -> str:
    mount_point = Cluster(context).start_nodes().mount_node()
    results = []
    for index, root in enumerate([context.directory, mount_point]):
        (create_directory(root / "lower") / "file").write_text("contents")
        results.append(
            read_file(
                root / "lower",
                None if context.is_control else context.directory / f"overlay-{index}",
            )
        )
    return check_behavior(results[0] == results[1], f"local={results[0]} quorumfs={results[1]}")


READERS = {
    "acl_denies_user": functools.partial(
        read_with_acl, acl=encode_acl(1002, user_bits=0, other_bits=4), uid=1002
    ),
    "acl_denies_group": functools.partial(
        read_with_acl, acl=encode_acl(1001, user_bits=4, other_bits=0), uid=1002
    ),
    "acl_allows_user": functools.partial(
        read_with_acl, acl=encode_acl(1001, user_bits=4, other_bits=0), uid=1001
    ),
    "rootless_owner": read_in_rootless_container,
}


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(compare_access, read_file=reader))
        for name, reader in READERS.items()
    ],
    ids=str,
)
def test_overlay_permissions(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
