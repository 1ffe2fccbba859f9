"""`quorumfs sync --atomic` keeps what others write to its destination, and what they own there."""

import contextlib
import itertools
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from copy_support import expect_failure, run_as_user, run_sync
from harness import (
    BINARY,
    Cluster,
    ClusterFactory,
    mark_known_bug,
    report_wrong_behavior,
    run_command,
)
from permission_support import DEFAULT_ACL, encode_acl

pytestmark = pytest.mark.needs_root

# Each level takes a step of its own to copy and to remove, so both phases are long.
DEPTHS = {"cluster": 300, "mount": 60}


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=1, slaves=0, caches=0)


def write_files(root: Path, texts: dict[str, str]) -> Path:
    for name, text in texts.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    return root


def read_files(root: Path) -> dict[str, str]:
    paths = [Path(directory, name) for directory, _, names in os.walk(root) for name in names]
    return {str(path.relative_to(root)): path.read_text() for path in paths}


def step_until(process: "subprocess.Popen[bytes]", condition: Callable[[], bool]) -> None:
    """Runs the stopped `process` in short steps, and leaves it stopped."""
    while not condition():
        assert process.poll() is None
        process.send_signal(signal.SIGCONT)
        time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)


@dataclass
class Publication:
    cluster: Cluster
    destination: Path
    operand: str
    old_inode: int

    def list_arguments(self, *options: str) -> list[str]:
        return ["--atomic", *options, "quorumfs:/source", self.operand]

    @contextlib.contextmanager
    def pause_when(
        self, condition: Callable[[], bool], *options: str
    ) -> Iterator["subprocess.Popen[bytes]"]:
        command = [str(BINARY), "sync", f"--config={self.cluster.config_path}"]
        with subprocess.Popen(command + self.list_arguments(*options)) as process:
            try:
                process.send_signal(signal.SIGSTOP)
                step_until(process, condition)
                yield process
                process.send_signal(signal.SIGCONT)
                process.wait(timeout=120)
            finally:
                process.kill()

    def is_staged(self) -> bool:
        return len(os.listdir(self.destination.parent)) > 1

    def has_exchanged(self) -> bool:
        return self.destination.stat().st_ino != self.old_inode

    def is_removing_old_tree(self) -> bool:
        if not self.has_exchanged():
            return False
        # A kill within the removal of a kept link may leave it as another conflict file.
        entries = self.destination.parent.glob(".quorumfs-staging-*/*")
        return all(entry.name == "d" for entry in entries)


@pytest.fixture(params=list(DEPTHS))
def publication(cluster: Cluster, request: pytest.FixtureRequest) -> Publication:
    """With "mount", the command takes the destination for a local directory."""
    root = cluster.mount_node().path
    deep_path = Path(*["d"] * DEPTHS[request.param])
    write_files(root / "source", {"build": "new build", f"{deep_path}/build": "new build"})
    destination = root / "parent/current"
    for directory in [destination, destination / deep_path]:
        write_files(directory, {"build": "old", "log": "old", "notes": "old", "gone/file": "old"})
    operand = str(destination) if request.param == "mount" else "quorumfs:/parent/current"
    return Publication(cluster, destination, operand, destination.stat().st_ino)


@pytest.mark.parametrize("options", [[], ["--delete"]], ids=["merge", "delete"])
def test_writes_before_the_exchange_stay(publication: Publication, options: list[str]) -> None:
    expected = {"added": "added", "log": "rewritten", "gone/added": "added", "new/file": "added"}
    with publication.pause_when(publication.is_staged, *options) as process:
        write_files(publication.destination, expected)
    assert process.returncode == 0
    expected["build"] = "new build"
    assert expected.items() <= read_files(publication.destination).items()
    assert not publication.is_staged()


def test_write_to_a_replaced_file_prevents_the_publication(publication: Publication) -> None:
    with publication.pause_when(publication.is_staged) as process:
        expected = read_files(write_files(publication.destination, {"build": "patched"}))
    assert (process.returncode, read_files(publication.destination)) == (1, expected)
    assert not publication.is_staged()


@pytest.mark.parametrize("is_killed", [False, True])
def test_writes_to_the_replaced_tree_stay(publication: Publication, is_killed: bool) -> None:
    destination = publication.destination
    expected = {"added": "added", "new/file": "added", "log": "rewritten"}
    with publication.pause_when(publication.is_removing_old_tree) as process:
        (old_tree,) = destination.parent.glob(".quorumfs-staging-*")
        write_files(old_tree, {"added": "added", "new/file": "added", "build": "patched"})
        write_files(destination, {"log": "rewritten"})
        if is_killed:
            process.kill()
    if is_killed:
        publication.cluster.run_client_command("sync", *publication.list_arguments(), check=False)
    else:
        assert process.returncode == 1
    expected["build"] = "new build"
    assert expected.items() <= read_files(destination).items()
    conflicts = destination.glob("*.quorumfs-conflict-*")
    assert [path.read_text() for path in conflicts] == ["patched"]
    assert not publication.is_staged()


@pytest.mark.parametrize("is_killed", [False, True])
def test_kept_file_that_is_renamed_after_the_exchange_loses_its_old_name(
    publication: Publication, is_killed: bool
) -> None:
    log = publication.destination / max(read_files(publication.destination), key=len)
    with publication.pause_when(publication.is_removing_old_tree) as process:
        log.write_text("rotated")
        log.rename(log.with_name("rotated"))
        if is_killed:
            process.kill()
    if is_killed:
        publication.cluster.run_client_command("sync", *publication.list_arguments(), check=False)
    else:
        assert process.returncode == 0
    assert (log.exists(), log.with_name("rotated").read_text()) == (False, "rotated")


def test_append_to_a_kept_file_prevents_its_replacement(
    cluster: Cluster, scratch_directory: Path
) -> None:
    names = [f"{index:04}" for index in range(1000)]  # More than the cleanup has in flight.
    deep_path = Path(*["d"] * 40)  # The cleanup reaches it well after the exchange.
    files = write_files(scratch_directory / "files", {"source/build": "new"})
    write_files(files / "rotated", dict.fromkeys(names, "new"))
    write_files(files / "parent/t" / deep_path, dict.fromkeys(names, "old"))
    run_sync(cluster, files, "quorumfs:/")
    root = cluster.mount_node().path
    destination = root / "parent/t"
    logs = destination / deep_path
    publication = Publication(cluster, destination, "quorumfs:/parent/t", destination.stat().st_ino)
    appended_names, rotated_count = set(), 0
    old_logs = os.open(logs, os.O_RDONLY)
    try:
        with publication.pause_when(publication.has_exchanged) as process:
            for name in names:
                with contextlib.suppress(OSError):  # The old directory may be removed.
                    os.rename(root / "rotated" / name, name, dst_dir_fd=old_logs)
                    rotated_count += 1
            first_log = logs / names[0]
            step_until(
                process, lambda: process.poll() is not None or first_log.read_text() == "new"
            )
            for name in names:
                with (logs / name).open("ab", buffering=0) as file:
                    file.write(f" {name}".encode())
                    # A rename that was in flight at the pause may have preceded the write.
                    if os.fstat(file.fileno()).st_nlink > 0:
                        appended_names.add(name)
    finally:
        os.close(old_logs)
    words = " ".join(read_files(logs).values()).split()
    assert appended_names <= set(words)
    assert words.count("new") == rotated_count


@pytest.mark.parametrize("is_killed", [False, True])
def test_exchange_restores_no_earlier_state_of_kept_entries(
    publication: Publication, is_killed: bool
) -> None:
    destination = publication.destination
    names = ["rotated", "saved", "deleted", "moved/file", "replaced/old"]
    kept = write_files(destination / "kept", dict.fromkeys(names, "old"))
    archive = write_files(destination.parent.parent / "archive", {"saved": "new", "tree/new": ""})
    kept.chmod(0o755)

    def has_linked_files() -> bool:
        """The copy of a kept directory gets its mode last."""
        if publication.has_exchanged():
            return True
        copies = destination.parent.glob(".quorumfs-staging-*/kept")
        return any(copy.stat().st_mode & 0o777 == 0o755 for copy in copies)

    with publication.pause_when(has_linked_files) as process:
        if publication.has_exchanged():
            pytest.skip("the command has passed the exchange in one step")
        (kept / "rotated").rename(archive / "rotated")
        (archive / "saved").rename(kept / "saved")
        (kept / "deleted").unlink()
        (kept / "moved").rename(kept / "renamed")
        (kept / "replaced").rename(archive / "replaced")
        (archive / "tree").rename(kept / "replaced")
        if any(destination.parent.glob(".quorumfs-manifest-*")):
            pytest.skip("the last check of the kept entries may have preceded the changes")
        step_until(process, publication.has_exchanged)
        expected = {"saved": "new", "renamed/file": "old", "replaced/new": ""}
        assert read_files(kept) == expected
        if is_killed:
            process.kill()
    if is_killed:
        publication.cluster.run_client_command("sync", *publication.list_arguments(), check=False)
    else:
        assert process.returncode == 0
    # A kill within the removal of a kept link may leave it under a temporary name.
    files = {path: text for path, text in read_files(kept).items() if ".quorumfs-" not in path}
    assert files == expected
    assert read_files(archive) == {"rotated": "old", "replaced/old": "old"}
    assert not publication.is_staged()


@pytest.mark.parametrize("kept_path", ["server/log", "server/shared/logs/log"])
def test_exchange_restores_no_kept_entries_of_a_moved_source_directory(
    publication: Publication, kept_path: str
) -> None:
    destination = publication.destination
    root = destination.parent.parent
    write_files(root / "source", {"server/shared/build": "new build"})
    write_files(destination, {kept_path: "old"})

    def has_linked_file() -> bool:
        return publication.has_exchanged() or (destination / kept_path).stat().st_nlink > 1

    with publication.pause_when(has_linked_file) as process:
        (destination / "server").rename(root / "server")
        if publication.has_exchanged() or any(destination.parent.glob(".quorumfs-manifest-*")):
            pytest.skip("the last check of the kept entries may have preceded the move")
    # A move during the walk of a local directory fails the command, which then publishes nothing.
    expected = {"shared/build": "new build"} if process.returncode == 0 else {}
    assert read_files(destination / "server") == expected
    assert (root / kept_path).read_text() == "old"


def test_exchange_publishes_a_name_that_is_replaced_after_each_link(
    publication: Publication,
) -> None:
    destination = publication.destination
    root = destination.parent.parent
    saved = write_files(destination, {"kept/saved": "old"}) / "kept/saved"

    def save_until_exchange() -> bool:
        is_linked = saved.exists() and saved.stat().st_nlink > 1
        if publication.has_exchanged():
            return True
        if is_linked:
            (write_files(root, {"temporary": "new"}) / "temporary").rename(saved)
        return False

    with publication.pause_when(save_until_exchange):
        assert saved.exists()


@pytest.mark.parametrize("is_atomic", [False, True], ids=["removed_parent", "atomic"])
def test_deletion_clears_the_marker_of_a_killed_run(cluster: Cluster, is_atomic: bool) -> None:
    files = {"source/build": "new", "t/a/b/main.o": "kept", "t/a/b/remainder": "old"}
    root = write_files(cluster.mount_node().path, files)
    os.setxattr(root / "t/a/b", "user.quorumfs.unfinished_removal", b"")
    options = ["--atomic"] if is_atomic else []
    run_sync(cluster, *options, "--delete", "--exclude=*.o", "quorumfs:/source", "quorumfs:/t")
    cluster.run_client_command("clone", "/t", "/copy")
    assert read_files(root / "copy") == {"build": "new", "a/b/main.o": "kept"}


def test_excluded_file_prevents_the_replacement_of_its_directory(cluster: Cluster) -> None:
    files = {"tool/main.c": "old", "tool/objects/main.o": "kept"}
    root = write_files(cluster.mount_node().path, {"source/tool": "new"})
    write_files(root / "t", files)
    arguments = ["--atomic", "--delete", "--exclude=*.o", "quorumfs:/source", "quorumfs:/t"]
    expect_failure(cluster, "main.o", "sync", *arguments)
    assert read_files(root / "t") == files


@pytest.mark.parametrize("is_mount", [False, True], ids=["cluster", "mount"])
def test_killed_deletion_blocks_copies_until_it_is_repeated(
    cluster: Cluster, is_mount: bool
) -> None:
    root = write_files(cluster.mount_node().path, {"source/build": "new", "t/12/main.o": "kept"})
    build = write_files(root / "t/12", {f"{index:03}": "old" for index in range(200)})
    operand = str(root / "t") if is_mount else "quorumfs:/t"
    arguments = ["--delete", "--exclude=*.o", "quorumfs:/source", operand]
    command = [str(BINARY), "sync", f"--config={cluster.config_path}", *arguments]
    with subprocess.Popen(command) as process:
        try:
            step_until(process, lambda: len(os.listdir(build)) <= 200)
        finally:
            process.kill()
    if len(os.listdir(build)) > 2:  # One unlink may be in flight.
        expect_failure(cluster, "has removed a part", "clone", "/t/12", "/refused")
    run_sync(cluster, *arguments)
    cluster.run_client_command("clone", "/t", "/copy")
    assert read_files(root / "copy") == {"build": "new", "12/main.o": "kept"}


@pytest.mark.parametrize("name", ["extra", "both"])
def test_user_deletes_an_own_unreadable_directory(
    cluster: Cluster, scratch_directory: Path, name: str
) -> None:
    home, root = scratch_directory / "home", cluster.mount_node().path
    write_files(root, {"1/extra/old": "", "1/both/old": "", "2/both/new": ""})
    run_as_user(cluster, home, "sync", "quorumfs:/1", "quorumfs:/t")
    (root / "t" / name).chmod(0)
    run_as_user(cluster, home, "sync", "--atomic", "--delete", "quorumfs:/2", "quorumfs:/t")
    assert read_files(root / "t") == {"both/new": ""}


def test_old_file_that_moves_into_the_tree_of_a_killed_run_stays(publication: Publication) -> None:
    destination = publication.destination
    with publication.pause_when(publication.is_removing_old_tree) as process:
        (old_tree,) = destination.parent.glob(".quorumfs-staging-*")
        os.utime(write_files(old_tree, {"restored": "restored"}) / "restored", (1, 1))
        process.kill()
    publication.cluster.run_client_command("sync", *publication.list_arguments())
    assert (destination / "restored").exists()
    assert not publication.is_staged()


@pytest.mark.parametrize(
    "damage", [Path.unlink, lambda path: os.truncate(path, 9)], ids=["missing", "truncated"]
)
def test_tree_of_a_killed_run_stays_without_its_manifest(
    publication: Publication, damage: Callable[[Path], None]
) -> None:
    destination = publication.destination
    with publication.pause_when(publication.is_removing_old_tree) as process:
        process.kill()
    (manifest,) = destination.parent.glob(".quorumfs-manifest-*")
    (old_tree,) = destination.parent.glob(".quorumfs-staging-*")
    damage(manifest)
    expected = read_files(destination)
    result = publication.cluster.run_client_command("sync", *publication.list_arguments())
    assert old_tree.name in result.stderr and old_tree.exists()
    assert read_files(destination) == expected


@pytest.mark.parametrize("options", [[], ["--delete"]], ids=["merge", "delete"])
def test_old_tree_may_be_deeper_than_path_max(
    cluster: Cluster, scratch_directory: Path, options: list[str]
) -> None:
    run_sync(cluster, write_files(scratch_directory / "source", {"build": "new"}), "quorumfs:/t")
    destination = write_files(scratch_directory / "parent/copy", {"build": "older"})
    deep_path = Path(*["d" * 200] * 50)
    run_command("mkdir", "-p", str(deep_path), cwd=destination)
    run_command(
        "find",
        "-type",
        "d",
        "-empty",
        "-execdir",
        "touch",
        "{}/file",
        ";",
        cwd=destination,
        env={"PATH": "/usr/bin:/bin"},
    )
    try:
        run_sync(cluster, "--atomic", *options, "quorumfs:/t", destination)
        names = run_command("find", "-type", "f", "-printf", "%f ", cwd=destination.parent).stdout
        assert sorted(names.split()) == (["build"] if options else ["build", "file"])
    finally:
        run_command("rm", "-r", str(destination.parent))


@pytest.mark.parametrize("options", [[], ["--atomic"]], ids=["in_place", "atomic"])
def test_file_with_the_name_of_an_excluded_source_directory_stays(
    cluster: Cluster, options: list[str]
) -> None:
    files = {"source/b/file": "", "source/a/file": "new", "t/b": "kept", "t/a/b": "extra"}
    root = write_files(cluster.mount_node().path, files)
    run_sync(cluster, *options, "--delete", "--exclude=b/", "quorumfs:/source", "quorumfs:/t")
    assert read_files(root / "t") == {"a/file": "new", "b": "kept"}


@pytest.mark.parametrize("name", ["log", "build"])
def test_file_that_is_removed_from_the_staged_tree_stays(cluster: Cluster, name: str) -> None:
    root = cluster.mount_node().path
    deep_file = str(Path(*["d"] * DEPTHS["cluster"], "log"))
    write_files(root / "source", {"build": "new"})
    destination = write_files(root / "parent/t", {"build": "old", "log": "old", deep_file: "old"})
    publication = Publication(cluster, destination, "quorumfs:/parent/t", destination.stat().st_ino)

    def find_staged_links() -> list[Path]:
        return [
            path / "log"
            for path in destination.parent.glob(".quorumfs-staging-*")
            if (path / "log").exists()
        ]

    with publication.pause_when(lambda: bool(find_staged_links())):
        (link,) = find_staged_links()
        if destination.stat().st_ino == publication.old_inode:
            link.with_name(name).unlink()
    assert (destination / name).exists()


@pytest.mark.parametrize("options", [[], ["--delete"]], ids=["merge", "delete"])
def test_staged_tree_that_lacks_a_source_file_is_not_published(
    publication: Publication, options: list[str]
) -> None:
    destination = publication.destination
    pattern = ".quorumfs-staging-*/build"
    with publication.pause_when(lambda: any(destination.parent.glob(pattern)), *options) as process:
        (staged_file,) = destination.parent.glob(pattern)
        staged_file.unlink()
    assert (process.returncode, (destination / "build").read_text()) == (1, "old")
    assert not publication.is_staged()


def test_removal_just_before_the_exchange_is_reported(publication: Publication) -> None:
    destination = publication.destination
    step_numbers = itertools.count()

    def has_checked_root() -> bool:
        """The check of the staged tree follows the manifest, and begins at the root."""
        has_manifest = any(destination.parent.glob(".quorumfs-manifest-*"))
        is_published = destination.stat().st_ino != publication.old_inode
        return is_published or (has_manifest and next(step_numbers) == 3)

    with publication.pause_when(has_checked_root) as process:
        (staged_tree,) = destination.parent.glob(".quorumfs-staging-*")
        (staged_tree / "build").unlink(missing_ok=True)
        precedes_exchange = destination.stat().st_ino == publication.old_inode
    if precedes_exchange:
        assert process.returncode == 1
        assert [path.read_text() for path in destination.parent.glob("*/build")] == ["old"]
    publication.cluster.run_client_command("sync", *publication.list_arguments())
    assert (destination / "build").read_text() == "new build"
    assert not publication.is_staged()


def test_quota_needs_no_room_for_the_manifest(cluster: Cluster) -> None:
    root = write_files(cluster.mount_node().path, {"source/build": "new!", "team/t/build": "old"})
    cluster.run_client_command("quota", "set", "/team", "--size", len("old") + len("new!"))
    run_sync(cluster, "--atomic", "quorumfs:/source", "quorumfs:/team/t")
    assert read_files(root / "team") == {"t/build": "new!"}


def test_user_copies_an_unreadable_empty_file(cluster: Cluster, scratch_directory: Path) -> None:
    home, root = scratch_directory / "home", cluster.mount_node().path
    run_as_user(cluster, home, "du")
    (write_files(home / "source", {"lock": ""}) / "lock").chmod(0o600)
    run_as_user(cluster, home, "sync", "source", "quorumfs:/t")
    assert read_files(root / "t") == {"lock": ""}
    # Its size is 0 too, but it has data.
    result = run_as_user(
        cluster, home, "cp", f"/proc/{os.getpid()}/environ", "quorumfs:/t", check=False
    )
    assert (result.returncode, os.listdir(root / "t")) == (1, ["lock"])


@mark_known_bug("atomic_refuses_foreign_group", is_deterministic=True)
def test_user_keeps_an_own_directory_of_a_foreign_group(
    cluster: Cluster, scratch_directory: Path
) -> None:
    home, root = scratch_directory / "home", cluster.mount_node().path
    write_files(root, {"1/extra/old": "", "2/new": ""})
    run_as_user(cluster, home, "sync", "quorumfs:/1", "quorumfs:/t")
    os.chown(root / "t/extra", 1000, 4242)
    result = run_as_user(
        cluster, home, "sync", "--atomic", "quorumfs:/2", "quorumfs:/t", check=False
    )
    with report_wrong_behavior():
        assert (result.returncode, (root / "t/extra").stat().st_gid) == (0, 4242)


def test_local_file_of_another_user_keeps_its_owner(
    cluster: Cluster, scratch_directory: Path
) -> None:
    run_sync(cluster, write_files(scratch_directory / "source", {"build": "new"}), "quorumfs:/t")
    home = scratch_directory / "home"
    run_as_user(cluster, home, "sync", "quorumfs:/t", "copy")
    notes = write_files(home / "copy", {"notes": "notes"}) / "notes"
    # It fails if fs.protected_hardlinks is set.
    run_as_user(cluster, home, "sync", "--atomic", "quorumfs:/t", "copy", check=False)
    assert (notes.read_text(), notes.stat().st_uid) == ("notes", 0)
    assert not list(home.glob(".quorumfs-*"))


def test_wildcard_protects_a_name_in_utf8(cluster: Cluster) -> None:
    root = write_files(cluster.mount_node().path, {"source/build": "new", "t/café.psd": "art"})
    run_sync(cluster, "--delete", "--exclude=caf?.psd", "quorumfs:/source", "quorumfs:/t")
    assert read_files(root / "t") == {"build": "new", "café.psd": "art"}


def test_created_parents_follow_the_default_acl(cluster: Cluster) -> None:
    root = write_files(cluster.mount_node().path, {"source/build": "new", "team/file": ""})
    os.setxattr(root / "team", DEFAULT_ACL, encode_acl("u::7,u:1000:7,g::7,m::7,o::0"))
    run_sync(cluster, "quorumfs:/source", "quorumfs:/team/builds/42")
    assert (root / "team/builds").stat().st_mode & 0o777 == 0o770
