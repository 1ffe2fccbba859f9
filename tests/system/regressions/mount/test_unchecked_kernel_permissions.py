"""A default strict mount on Linux 7.3 skips the permission checks that the kernel makes without
a FUSE request.

Uid 1002 acts on files that it may not read or search:
- inotify: it watches a 0700 directory of uid 1001, which then creates a file there.
- execute_only: it starts a 0711 program of root and reads the program's bytes from
  /proc/PID/mem.
- dot_dot: from a working directory below a 0700 directory of uid 1001, it reads ../../file.

Expected, as on ext4: each fails with EACCES. The control mounts with `-o default_permissions`.
"""

import ctypes
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any, Callable

import pytest

from regressions.support.programs import call_as_user
from regressions.support.cluster import Cluster, create_directory
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case

OWNER_UID, OTHER_UID, IN_CREATE, INOTIFY_EVENT_SIZE = 1001, 1002, 0x100, 16


def create_private_directory(path: Path) -> Path:
    path.mkdir(0o700)
    os.chown(path, OWNER_UID, OWNER_UID)
    return path


def watch_private_directory(root: Path) -> object:
    directory = create_private_directory(root / "private")
    descriptor = LIBC.inotify_init1(os.O_NONBLOCK)

    def add_watch() -> None:
        if LIBC.inotify_add_watch(descriptor, bytes(directory), IN_CREATE) < 0:
            raise OSError(ctypes.get_errno(), "inotify_add_watch failed")

    assert call_as_user(OTHER_UID, os.listdir, directory) == "EACCES"
    if error := call_as_user(OTHER_UID, add_watch):
        return error
    call_as_user(OWNER_UID, (directory / "private-name").touch)
    return os.read(descriptor, 4096)[INOTIFY_EVENT_SIZE:].rstrip(b"\0")


def read_execute_only_program(root: Path) -> object:
    program = Path(shutil.copy("/bin/sleep", root / "sleep"))
    program.chmod(0o711)

    def read_program_memory() -> bytes:
        with subprocess.Popen([program, "1"]) as process:
            mappings: list[Any] = []
            while not mappings:
                lines = Path(f"/proc/{process.pid}/maps").read_text().splitlines()
                mappings = [line for line in lines if line.endswith(str(program))]
            address = int(mappings[0].split("-")[0], 16)
            return os.pread(os.open(f"/proc/{process.pid}/mem", os.O_RDONLY), 4, address)

    assert call_as_user(OTHER_UID, program.read_bytes) == "EACCES"
    return call_as_user(OTHER_UID, read_program_memory)


def read_through_private_parent(root: Path) -> object:
    project = create_directory(create_private_directory(root / "home") / "project")
    (project / "file").write_bytes(b"private contents")
    os.chdir(create_directory(create_private_directory(project / "private") / "work"))
    assert call_as_user(OTHER_UID, (project / "file").read_bytes) == "EACCES"
    return call_as_user(OTHER_UID, Path("../../file").read_bytes)


def make_case(name: str, function: Callable[..., Any]) -> Case:
    def compare_with_local_filesystem(context: Context) -> str:
        expected = function(create_directory(context.directory / "local"))
        assert expected == "EACCES", expected
        cluster = Cluster(context).start_nodes("--masters", 3)
        mount_point = cluster.create_mount_point()
        options = ["-o", "default_permissions"] if context.is_control else []
        cluster.run_client("mount", "--node", "master-1", *options, mount_point)
        result = function(mount_point)
        return check_behavior(
            result == expected, f"uid={OTHER_UID} result={result!r} expected={expected}"
        )

    return Case(name, compare_with_local_filesystem)


@pytest.mark.parametrize(
    "case",
    [
        make_case("inotify", watch_private_directory),
        make_case("execute_only", read_execute_only_program),
        make_case("dot_dot", read_through_private_parent),
    ],
    ids=str,
)
def test_unchecked_kernel_permissions(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
