"""The entries and attributes that the kernel of a lagging mount caches."""

import contextlib
import errno
import functools
import multiprocessing
import os
import select
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, pause_daemon, run_command, wait_until
from harness.mount import Mount
from harness.upcalls import UpcallCounter
from mount_support import expect_errno, open_descriptor, run_in_processes, switch_user
from permission_support import ACCESS_ACL, encode_acl, get_outcome

USER = 1001
MOUNT_OPTIONS = pytest.mark.parametrize(
    "options", [(), ("--writable",)], ids=["read_only", "writable"]
)
STAT_PATHS = "import os, sys\nfor path in sys.argv[1:]: os.path.exists(path)"


def is_cached(mount: Mount, *paths: Path) -> bool:
    """Returns true if the kernel resolves `paths` and knows their attributes without the daemon."""
    for path in paths * 4:
        path.exists()
    # The timeout covers only the calls, and not the start and exit of the interpreter.
    source = f"print()\ninput()\n{STAT_PATHS}\nprint()"
    command = [sys.executable, "-u", "-c", source, *map(str, paths)]
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdin and reader.stdout and reader.stdout.readline()
        with pause_daemon(mount):
            reader.stdin.write(b"\n")
            has_finished = bool(select.select([reader.stdout], [], [], 1)[0])
        assert reader.stdout.readline()
    return has_finished


def wait_until_cached(mount: Mount, *paths: Path) -> None:
    wait_until(lambda: is_cached(mount, *paths), "the kernel has cached the paths")


def look_up_paths(mount: Mount, *paths: Path) -> None:
    """Lets the kernel cache all that it may of `paths`: only a read-only mount grants timeouts."""
    if os.statvfs(mount.path).f_flag & os.ST_RDONLY:
        wait_until_cached(mount, *paths)
    for path in paths * 4:
        path.exists()


def synchronize_view(writer: Path, reader: Path) -> None:
    """Makes `reader` show all changes so far, without touching the directories in its root."""
    (writer / "markers").mkdir(exist_ok=True)
    name = f"markers/{len(os.listdir(writer / 'markers'))}"
    (writer / name).touch()
    wait_until((reader / name).exists, f"{name} is visible")


def create_tree(root: Path) -> None:
    (root / "directory/inner").mkdir(parents=True)
    (root / "directory/inner/file").touch()
    (root / "directory/file").write_text("old")
    (root / "other").mkdir()


def describe_tree(root: Path) -> dict[str, object]:
    """Returns what an unprivileged user sees of the names that create_tree or a change may use."""

    def describe_file(name: str) -> object:
        status = os.stat(root / name)
        acl = get_outcome(lambda: os.getxattr(root / name, ACCESS_ACL))
        return status.st_ino, status.st_mode, status.st_nlink, status.st_size, status.st_ctime, acl

    names = ["", "/file", "/new", "/inner", "/inner/file"]
    with switch_user(USER):
        return {
            parent + name: get_outcome(functools.partial(describe_file, parent + name))
            for parent in ("directory", "other")
            for name in names
        }


def replace_file(root: Path) -> None:
    (root / "other/file").write_text("replaced")
    (root / "other/file").rename(root / "directory/file")


CHANGES: dict[str, Callable[[Path], object]] = {
    "create": lambda root: (root / "directory/new").touch(),
    "write": lambda root: (root / "directory/file").write_text("longer"),
    "unlink": lambda root: (root / "directory/file").unlink(),
    "link": lambda root: os.link(root / "directory/file", root / "other/file"),
    "rename_file": lambda root: (root / "directory/file").rename(root / "directory/new"),
    "replace_file": replace_file,
    "move_directory": lambda root: (root / "directory/inner").rename(root / "other/inner"),
    "remove_directory": lambda root: run_command("rm", "-r", root / "directory/inner"),
    "chmod": lambda root: (root / "directory").chmod(0o700),
    "acl": lambda root: os.setxattr(
        root / "directory", ACCESS_ACL, encode_acl(f"u::7,u:{USER}:4,g::5,m::5,o::5")
    ),
}


@pytest.mark.needs_root
@pytest.mark.parametrize("author", ["remote", "remote_during_restart", "local"])
def test_each_change_ends_what_the_kernel_has_cached(cluster: Cluster, author: str) -> None:
    writer = cluster.mount_node("master-1").path
    mount = cluster.mount_node("cache-1", *(["--writable"] if author == "local" else []))
    for name in CHANGES:
        create_tree(writer / name)
    synchronize_view(writer, mount.path)
    for name in CHANGES:
        os.listdir(mount.path / name / "directory")
    paths = ["directory/file", "directory/new", "directory/inner/file", "other/inner"]
    look_up_paths(mount, *(mount.path / name / path for name in CHANGES for path in paths))
    for name in CHANGES:
        assert describe_tree(mount.path / name) == describe_tree(writer / name)

    if author == "remote_during_restart":
        os.kill(mount.get_daemon_pid(), signal.SIGSTOP)
    for name, change in CHANGES.items():
        change((mount.path if author == "local" else writer) / name)
    if author == "remote_during_restart":
        mount.kill_daemon()
    if author != "local":
        synchronize_view(writer, mount.path)
    for name in CHANGES:
        assert describe_tree(mount.path / name) == describe_tree(writer / name), name


def test_open_keeps_cached_attributes_and_updates_an_old_size(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    mount = cluster.mount_node("cache-1")
    (writer / "file").write_text("old")
    synchronize_view(writer, mount.path)
    path = mount.path / "file"
    wait_until_cached(mount, path)
    upcalls = UpcallCounter()
    with open_descriptor(path, os.O_RDONLY) as source:
        assert os.fstat(source).st_size == len("old")
    assert upcalls.read_counts().get("getattr", 0) == 0

    # Reopening makes no lookup, and sendfile ends at the kernel's size.
    with open_descriptor(path, os.O_PATH) as reference:
        (writer / "file").write_text("longer")
        synchronize_view(writer, mount.path)
        with (
            open_descriptor(Path(f"/proc/self/fd/{reference}"), os.O_RDONLY) as source,
            open_descriptor(Path(os.devnull), os.O_WRONLY) as destination,
        ):
            assert os.sendfile(destination, source, 0, 100) == len("longer")


def test_listing_caches_the_attributes_of_its_files(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    (writer / "directory").mkdir()
    for index in range(100):
        (writer / f"directory/{index}").write_text("x" * index)
    cluster.wait_for_equal_digests()
    mount = cluster.mount_node("cache-1")
    wait_until_cached(mount, mount.path / "directory")
    names = os.listdir(mount.path / "directory")
    daemon_pid = mount.get_daemon_pid()
    os.kill(daemon_pid, signal.SIGSTOP)
    try:
        paths = [mount.path / "directory" / name for name in names]
        sizes = run_command("timeout", "--signal=KILL", "20", "stat", "-c%s", *paths).stdout
    finally:
        os.kill(daemon_pid, signal.SIGCONT)
    assert sizes.split() == names


@MOUNT_OPTIONS
def test_view_never_goes_backward_for_starved_readers(
    cluster: Cluster, options: tuple[str, ...]
) -> None:
    """Each round changes names and sizes in one directory, where a writable mount creates too."""
    round_count, step_count = 12, 6
    writer = cluster.mount_node("master-1").path
    for index in range(round_count):
        (writer / f"{index}/directory-0").mkdir(parents=True)
        (writer / f"{index}/file-0").touch()
        (writer / f"{index}/log").touch()
    cluster.wait_for_equal_digests()
    reader = cluster.mount_node("cache-1", *options).path
    current_round = multiprocessing.RawValue("i", 0)
    seen_steps = multiprocessing.RawArray("i", round_count)  # By any reader, for each round.

    def read_names(index: int) -> None:
        directory, step = reader / str(index), seen_steps[index]
        for kind in ("directory", "file"):
            assert not (directory / f"{kind}-{step - 1}").exists()
            (directory / f"{kind}-{step}").exists()
        assert not step or (directory / f"new-{step}").exists()
        (directory / f"new-{step + 1}").exists()
        size = (directory / "log").stat().st_size
        assert size >= step
        seen_steps[index] = max(seen_steps[index], size)

    def read_repeatedly(is_starved: bool) -> None:
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        os.nice(10 if is_starved else 0)
        while (index := current_round.value) < round_count:
            read_names(index)
            if is_starved:
                os.listdir(reader / str(index))

    def create_repeatedly() -> None:
        while (index := current_round.value) < round_count:
            path = reader / f"{index}/own-{os.getpid()}"
            path.mkdir()
            path.rmdir()

    def change_names() -> None:
        try:
            for index in range(round_count):
                current_round.value = index
                directory = writer / str(index)
                for step in range(1, step_count):
                    read_names(index)
                    for kind in ("directory", "file"):
                        (directory / f"{kind}-{step - 1}").rename(directory / f"{kind}-{step}")
                    (directory / f"new-{step}").touch()
                    os.truncate(directory / "log", step)
                    wait_until(lambda: int(seen_steps[index]) == step, "a reader saw the step")
        finally:
            current_round.value = round_count

    readers = [functools.partial(read_repeatedly, index > 0) for index in range(4)]
    run_in_processes(change_names, *readers, *([create_repeatedly] * 4 if options else []))


def test_renames_between_busy_directories_never_fail(cluster: Cluster) -> None:
    """Other calls hold or await the locks of both directories."""
    mount = cluster.mount_node("cache-1", "--writable")

    def move_directories(root: Path, name: str) -> None:
        for _ in range(4):
            (root / "todo" / name).mkdir()
            for source, destination in (("todo", "doing"), ("doing", "done")):
                assert (root / source / name).is_dir()
                (root / source / name).rename(root / destination / name)
                assert not (root / source / name).exists()
            (root / "done" / name).rmdir()

    roots = [mount.path / str(index) for index in range(8)]
    directories = [root / name for root in roots for name in ("todo", "doing", "done")]
    for directory in directories:
        directory.mkdir(parents=True)
    look_up_paths(mount, *directories)
    for root in roots:
        run_in_processes(*(functools.partial(move_directories, root, name) for name in "abcdefgh"))


@pytest.mark.parametrize("kind", ["file", "directory"])
def test_rename_of_a_cached_name_that_was_already_renamed_fails(
    cluster: Cluster, kind: str
) -> None:
    """The view has the source, and the masters have the same inode at the destination."""
    writer = cluster.mount_node("master-1").path
    (writer / "source").mkdir() if kind == "directory" else (writer / "source").touch()
    cluster.wait_for_equal_digests()
    mount = cluster.mount_node("cache-1", "--writable")
    look_up_paths(mount, mount.path / "source")
    daemon_pid = mount.get_daemon_pid()
    os.kill(daemon_pid, signal.SIGSTOP)
    (writer / "source").rename(writer / "destination")
    cluster.wait_for_equal_digests()
    threading.Timer(0.2, os.kill, (daemon_pid, signal.SIGCONT)).start()
    with expect_errno(errno.ENOENT):
        (mount.path / "source").rename(mount.path / "destination")


def test_entry_that_an_own_rename_has_moved_still_ends(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    create_tree(writer)
    mount = cluster.mount_node("cache-1", "--writable")
    synchronize_view(writer, mount.path)
    look_up_paths(mount, mount.path / "directory/inner", mount.path / "other")
    (mount.path / "directory/inner").rename(mount.path / "other/inner")
    (writer / "other/inner").rename(writer / "other/new")
    synchronize_view(writer, mount.path)
    assert not (mount.path / "other/inner").exists()


@pytest.mark.needs_root
def test_squashed_root_cannot_use_the_entries_of_a_private_directory(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    create_tree(writer)
    os.chown(writer / "directory", USER, USER)
    config_path = cluster.directory / "clients/read-write/client.toml"
    mount = cluster.mount_node("cache-1", config_path=config_path)
    path = mount.path / "directory/file"
    synchronize_view(writer, mount.path)
    wait_until_cached(mount, path)
    (writer / "directory").chmod(0o700)
    synchronize_view(writer, mount.path)
    for _ in range(10):
        with switch_user(USER):
            os.listdir(path.parent)
            path.stat()
        with expect_errno(errno.EACCES):
            path.stat()


@MOUNT_OPTIONS
def test_working_directory_that_sent_no_request_is_followed(
    cluster: Cluster, options: tuple[str, ...]
) -> None:
    writer = cluster.mount_node("master-1").path
    create_tree(writer)
    mount = cluster.mount_node("cache-1", *options)
    synchronize_view(writer, mount.path)
    look_up_paths(mount, mount.path / "directory/inner/file")
    with contextlib.chdir(mount.path / "directory/inner"):
        (writer / "directory").rename(writer / "other/directory")
        synchronize_view(writer, mount.path)
        assert Path.cwd() == mount.path / "other/directory/inner"


@pytest.mark.slow
@pytest.mark.parametrize("is_granted", [False, True])
def test_fchdir_is_followed_after_the_grant_of_an_ancestor_has_ended(
    cluster: Cluster, is_granted: bool
) -> None:
    writer = cluster.mount_node("master-1").path
    create_tree(writer)
    mount = cluster.mount_node("cache-1")
    synchronize_view(writer, mount.path)
    inner = mount.path / "directory/inner"
    wait_until_cached(mount, inner)
    with open_descriptor(inner, os.O_RDONLY) as descriptor, contextlib.chdir("/"):
        (writer / "directory/first").touch()
        if not is_granted:
            (writer / "directory/inner/first").touch()  # The fchdir then sends a GETATTR.
        time.sleep(11)  # Exceeds kMaxUnusedTime, so the next change ends the hold of "directory".
        (writer / "directory/second").touch()
        synchronize_view(writer, mount.path)
        time.sleep(1)  # The resulting scan of the processes must precede the fchdir.
        os.fchdir(descriptor)
        (writer / "directory").rename(writer / "moved")
        synchronize_view(writer, mount.path)
        assert Path.cwd() == mount.path / "moved/inner"


@pytest.mark.slow
def test_directory_of_a_descriptor_is_cached_and_followed_without_a_lookup(
    cluster: Cluster,
) -> None:
    """A restarted daemon has had no lookup of the directory or of its ancestor."""
    writer = cluster.mount_node("master-1").path
    create_tree(writer)
    mount = cluster.mount_node("cache-1")
    synchronize_view(writer, mount.path)
    with open_descriptor(mount.path / "directory/inner", os.O_PATH) as descriptor:
        for old_name, new_name, delay in (("directory", "first", 1), ("first", "second", 22)):
            mount.kill_daemon()
            wait_until_cached(mount, Path(f"/proc/{os.getpid()}/fd/{descriptor}"))
            time.sleep(delay)  # The second exceeds the retention of a followed directory.
            with contextlib.chdir("/"):
                os.fchdir(descriptor)
                (writer / old_name).rename(writer / new_name)
                synchronize_view(writer, mount.path)
                assert Path.cwd() == mount.path / new_name / "inner"


@pytest.mark.needs_root
def test_submount_outlasts_changes_and_a_restart(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    create_tree(writer)
    mount = cluster.mount_node("cache-1")
    synchronize_view(writer, mount.path)
    mount_point = mount.path / "directory/inner"
    run_command("mount", "-t", "tmpfs", "tmpfs", mount_point)
    try:
        (mount_point / "local").touch()
        wait_until_cached(mount, mount_point / "local")
        for name in ("directory/inner", "directory", "."):
            (writer / name).chmod(0o775)
        synchronize_view(writer, mount.path)
        wait_until_cached(mount, mount_point / "local")
        mount.kill_daemon()
        synchronize_view(writer, mount.path)
        assert os.listdir(mount_point) == ["local"]
    finally:
        run_command("umount", mount_point)


def test_lock_shows_the_changes_of_its_previous_holder(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    create_tree(writer)
    mount = cluster.mount_node("cache-1", "--writable")
    with open_descriptor(mount.path / "lock") as lock:
        look_up_paths(mount, mount.path / "directory/file", mount.path / "directory/new")
        CHANGES["rename_file"](writer)
        os.lockf(lock, os.F_LOCK, 0)
        assert (mount.path / "directory/new").exists()
        assert not (mount.path / "directory/file").exists()


def test_names_beyond_the_limit_of_grants_stay_current(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    names = [f"{index % 20}/{index}" for index in range(6000)]  # The limit is about 5,500.
    source = cluster.directory.with_name("source")
    for name in names:
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).touch()
    cluster.run_client_command("cp", f"{source}/.", "quorumfs:/tree")
    config_path = cluster.config_path.with_name("limited.toml")
    config_path.write_text(f'memory_limit = "32MiB"\n{cluster.config_path.read_text()}')
    mount = cluster.mount_node("cache-1", config_path=config_path)
    synchronize_view(writer, mount.path)
    assert all((mount.path / "tree" / name).exists() for name in names)
    changed_names = names[:40] + names[-40:]
    for name in changed_names:
        (writer / "tree" / name).unlink()
    synchronize_view(writer, mount.path)
    assert not any((mount.path / "tree" / name).exists() for name in changed_names)
