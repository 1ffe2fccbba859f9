"""Walks trees until the mounts have cached and leased them, and only then edits them.

trees/WRITER-N          One thread publishes it, leaves it unchanged for QUIET_TIME, makes a series
                        of edits and moves to the next tree, as it does after a failed edit.
trees/WRITER-N.outside  The other end of renames and hard links, which is seldom walked.
drafts                  Trees before their publication.

The first letter of a name is the type of its file: directory, file or link.
"""

import contextlib
import ctypes
import dataclasses
import errno
import itertools
import os
import random
import stat
import struct
import tempfile
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

from harness.command import run_quorumfs
from harness.history import tree_model
from harness.history.contents import SIZES, decode_value, encode_value
from harness.history.operation import Operation, record_call
from harness.history.system_calls import AT_FDCWD, make_system_call
from harness.history.tree_model import DIRECTORY_MODE, FILE_MODE, LINK_MODE, Layout, State
from harness.history.workload import ROOT

USER = 1001
QUIET_TIME = 0.5
PIPELINED_SIZE = 1_000_000  # Still one request, from any buffer.
MAX_FILE_SIZE = 1020 * 1024
XATTR = "user.value"
OUTSIDE_SUFFIX = ".outside"
NAMES = {"d": ("d0", "d1", "d2", "d3"), "f": ("f0", "f1", "f2", "f3"), "l": ("l0",)}
PROBE_CALLS = {
    "d": ("stat", "xattr", "list"),
    "f": ("stat", "xattr", "read"),
    "l": ("stat", "readlink"),
}
EDIT_WEIGHTS = {"create": 4, "write": 4, "rename": 6, "remove": 3, "link": 2, "chmod": 3, "acl": 2}
EDIT_WEIGHTS |= {"exchange": 2, "xattr": 1, "truncate": 1, "publish": 1}
COMMAND_WEIGHTS = {"remove_tree": 1, "sync": 1}
SYS_SETGROUPS, SYS_SETRESUID, SYS_SETRESGID, SYS_RENAMEAT2 = 116, 117, 119, 316
RENAME_EXCHANGE = 2


def get_type(path: str) -> str:
    return path.rpartition("/")[2][0] if "/" in path else "d"


def switch_thread_to_user() -> None:
    """The functions of libc would change all threads."""
    make_system_call(SYS_SETGROUPS, 0, 0)
    make_system_call(SYS_SETRESGID, USER, USER, USER)
    make_system_call(SYS_SETRESUID, USER, USER, USER)


def exchange_paths(*paths: Path) -> None:
    buffers = [ctypes.create_string_buffer(bytes(path)) for path in paths]
    first, second = map(ctypes.addressof, buffers)
    make_system_call(SYS_RENAMEAT2, AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE)


def set_user_acl(path: Path, user_bits: int, mode: int) -> None:
    """Keeps `mode`, whose group bits become the mask."""
    entries = [(1, 7, -1), (2, user_bits, USER), (4, 5, -1), (16, 5, -1), (32, mode & 7, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(path, "system.posix_acl_access", acl)


def write_value(path: Path, value: str, size: int) -> None:
    with open(os.open(path, os.O_WRONLY), "wb", buffering=0) as file:
        assert file.write(encode_value(value, size)) == size


def create_layout(path: Path, layout: Layout) -> dict[str, int]:
    """Returns the inode numbers, unless a fault hides them."""
    for suffix, (mode, value, size) in layout.items():
        each = Path(f"{path}{suffix}")
        if mode == DIRECTORY_MODE:
            each.mkdir(0o755)
        elif mode == LINK_MODE:
            each.symlink_to(value)
        else:
            each.touch(0o755, exist_ok=False)
            if size:
                write_value(each, value, size)
    try:
        return {suffix: os.lstat(f"{path}{suffix}").st_ino for suffix in layout}
    except OSError as error:
        if error.errno not in (errno.EIO, errno.EROFS):
            raise
        return {}


def read_path(path: str, call: str) -> object:
    """Returns the name of an error that is a result, or else a list or dictionary."""
    try:
        if call == "stat":
            status = os.lstat(path)
            return [status.st_ino, status.st_mode, status.st_nlink, status.st_size]
        if call == "list":
            with os.scandir(path) as entries:  # `quorumfs sync` stages under a hidden name.
                return {each.name: each.inode() for each in entries if each.name[0] != "."}
        if call == "read":
            with open(path, "rb", buffering=0) as file:
                data = file.read(MAX_FILE_SIZE)
            return [decode_value(data, len(data)) if data else ""]
        return [os.readlink(path) if call == "readlink" else os.getxattr(path, XATTR).decode()]
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.EACCES, errno.ENODATA):
            raise
        return [None] if error.errno == errno.ENODATA else errno.errorcode[error.errno]


@dataclasses.dataclass(frozen=True)
class TreeClient:
    """Records calls on one mount."""

    mount_path: Path
    output: BinaryIO
    template: Operation

    @property
    def root(self) -> Path:
        return self.mount_path / ROOT / "trees"

    def record(
        self, kind: str, tree: str, call: str, argument: object, function: Callable[[], object]
    ) -> Operation:
        operation = self.template.derive_call(kind, tree, call, argument)
        return record_call(self.output, operation, function)

    def probe_path(self, tree: str, path: str, call: str) -> Operation:
        argument, full_path = [path, os.geteuid()], f"{self.root}/{path}"
        return self.record("probe", tree, call, argument, lambda: read_path(full_path, call))

    def wait_for_view(self) -> Operation:
        """Makes the call of `quorumfs wait`."""
        name = "quorumfs.newest_txid"
        return self.record("wait", "", "xattr", None, lambda: int(os.getxattr(self.root, name)))

    def walk_directory(self, tree: str, path: str) -> Iterator[Operation]:
        listing = self.probe_path(tree, path, "list")
        yield listing
        for name in listing.result if isinstance(listing.result, dict) else ():
            for call in PROBE_CALLS[name[0]]:
                if call == "list":
                    yield from self.walk_directory(tree, f"{path}/{name}")
                else:
                    yield self.probe_path(tree, f"{path}/{name}", call)

    def audit_trees(self) -> None:
        """Reads everything, and fails at the first error."""

        def walk_tree(tree: str) -> None:
            for top in (tree, tree + OUTSIDE_SUFFIX):
                for probe in self.walk_directory(tree, top):
                    assert probe.has_result, probe

        for tree in {name.removesuffix(OUTSIDE_SUFFIX) for name in os.listdir(self.root)}:
            self.record("walk", tree, "audit", None, lambda: walk_tree(tree))

    def run_probes(self, stopped: threading.Event, interval: float, is_user: bool) -> None:
        """Alternates between walks and probes without a listing, which also meet absent names."""
        if is_user:
            switch_thread_to_user()
        known_paths: dict[str, set[str]] = {}
        while not stopped.wait(interval):
            if not (tree := self._choose_tree()):
                continue
            paths = known_paths.setdefault(tree, set())
            if not paths or random.random() < 0.4:
                top = tree + OUTSIDE_SUFFIX if random.random() < 0.1 else tree
                paths.update(probe.argument[0] for probe in self.walk_directory(tree, top))
                continue
            if random.random() < 0.2:
                self.wait_for_view()
            calls = random.choice([("stat",), None])  # The kernel may answer all of the first.
            for path in random.choices(list(paths), k=40):
                if get_type(path) == "d" and random.random() < 0.5:
                    path += "/" + random.choice(random.choice(list(NAMES.values())))
                self.probe_path(tree, path, random.choice(calls or PROBE_CALLS[get_type(path)]))

    def _choose_tree(self) -> str | None:
        """Prefers the current tree of each writer."""
        try:
            names = sorted(name for name in os.listdir(self.root) if "." not in name)
        except OSError:
            return None
        if random.random() < 0.9:
            names = list({name.rpartition("-")[0]: name for name in names}.values())
        return random.choice(names) if names else None


class TreeWriter:
    """Publishes through the first of `clients` and edits through any, or with `quorumfs`."""

    def __init__(self, clients: list[TreeClient], config_path: Path | None) -> None:
        self.clients, self.config_path = clients, config_path
        self.name = clients[0].template.worker
        self.values = (f"{self.name}-{index}" for index in itertools.count())
        self.weights = EDIT_WEIGHTS | (COMMAND_WEIGHTS if config_path else {})
        self.tree = ""
        self.state: State = []

    def run_edits(self, stopped: threading.Event) -> None:
        for index in itertools.count():
            self.tree, self.state = f"{self.name}-{index:05}", tree_model.INITIAL_STATE
            with contextlib.suppress(OSError):
                self._edit_tree(stopped)
            if stopped.wait(0.05):
                return

    def _edit_tree(self, stopped: threading.Event) -> None:
        for path, depth in ((self.tree + OUTSIDE_SUFFIX, 0), (self.tree, 2)):
            self._run_edit(self.clients[0], "publish", [path, self._make_layout(depth)])
        stopped.wait(QUIET_TIME)
        edit_count, max_delay = random.choice([(4, 0.1), (4, 0.1), (12, 0.05), (40, 0)])
        writes_large_files = random.random() < 0.2
        for _ in range(edit_count):
            client = random.choice(self.clients)
            if client.template.is_lagging and not client.wait_for_view().has_result:
                return
            if writes_large_files and random.random() < 0.5:
                self._run_edit(client, *self._choose_edit({"write": 9, "create": 1}, True))
            else:
                self._run_edit(client, *self._choose_edit(self.weights, False))
            if stopped.wait(random.uniform(0, max_delay)):
                return

    def _make_node(self, file_type: str, has_data: bool) -> list[Any]:
        value = next(self.values)
        if file_type == "f" and has_data:
            return [FILE_MODE, value, random.choices(list(SIZES.values()), (6, 2, 1))[0]]
        if file_type == "l":
            return [LINK_MODE, value, len(value)]
        return [FILE_MODE if file_type == "f" else DIRECTORY_MODE, "", 0]

    def _make_layout(self, depth: int, prefix: str = "") -> Layout:
        layout = {prefix: self._make_node("d", False)}
        for name in random.sample((*NAMES["f"], *NAMES["l"]), 1 if depth else 3):
            layout[f"{prefix}/{name}"] = self._make_node(name[0], True)
        for name in NAMES["d"][: depth + 1] if depth else ():
            layout |= self._make_layout(depth - 1, f"{prefix}/{name}")
        return layout

    def _choose_edit(self, weights: dict[str, int], is_large: bool) -> tuple[str, list[Any]]:
        nodes = dict(tree_model.list_nodes(self.state))
        directories = [path for path in nodes if get_type(path) == "d"]
        while True:
            call = random.choices(list(weights), list(weights.values()))[0]
            path = random.choice(list(nodes))
            parent = random.choice([random.choice(directories)] * 3 + [self.tree + OUTSIDE_SUFFIX])
            target = f"{parent}/{random.choice(NAMES[get_type(path)])}"
            if argument := self._make_argument(call, path, target, is_large):
                return call, argument

    def _make_argument(self, call: str, path: str, target: str, is_large: bool) -> list[Any] | None:
        """Returns None unless the edit must succeed. `target` has the type of `path`."""
        index, other = (tree_model.find_node(self.state, each) for each in (path, target))
        assert index is not None
        node, file_type = self.state[index], get_type(path)
        if call in ("create", "publish"):
            has_subtree = call == "publish" and file_type == "d"
            node_layout = {"": self._make_node(file_type, call == "publish")}
            layout = self._make_layout(1) if has_subtree else node_layout
            return [target, layout] if other is None else None
        if call in ("chmod", "acl", "xattr"):
            values = {"chmod": (0o755, 0o755, 0o754, 0o751, 0o750), "acl": (5, 5, 4, 1, 0)}
            value = random.choice(values[call]) if call in values else next(self.values)
            return [path, value] if file_type != "l" else None
        if call in ("write", "truncate"):
            size = PIPELINED_SIZE if is_large else random.choice(list(SIZES.values()))
            return [path, next(self.values), max(size, node.size + 1)] if file_type == "f" else None
        if "/" not in path:
            return None
        if call == "remove":
            return None if node.entries else [path]
        if call in COMMAND_WEIGHTS:
            return [path, self._make_layout(1) if call == "sync" else {}] if node.entries else None
        is_nested = target.startswith(f"{path}/") or path.startswith(f"{target}/")
        is_allowed = {
            "link": other is None and file_type == "f",
            "rename": other is None or not self.state[other].entries,
            "exchange": other is not None,
        }[call]
        return [path, target] if is_allowed and other != index and not is_nested else None

    def _run_edit(self, client: TreeClient, call: str, argument: list[Any]) -> None:
        """Raises OSError if it fails. Afterwards each client reads the path at once."""
        with self._prepare_edit(client, call, argument) as function:
            if call in COMMAND_WEIGHTS:
                template = dataclasses.replace(client.template, client=self.name, is_lagging=False)
                client = dataclasses.replace(client, template=template)
            edit = client.record("edit", self.tree, call, argument, function)
        if not edit.is_acknowledged:
            raise OSError(edit.outcome)
        self.state = tree_model.apply_edit(self.state, call, argument, edit.result)[-1]
        for each in random.sample(self.clients, len(self.clients)):
            path = argument[0]
            each.probe_path(self.tree, path, random.choice(PROBE_CALLS[get_type(path)]))

    @contextlib.contextmanager
    def _prepare_edit(
        self, client: TreeClient, call: str, argument: list[Any]
    ) -> Iterator[Callable[[], object]]:
        """Yields the function that makes the edit."""
        path, values = client.root / argument[0], argument[1:]
        cluster_path = f"quorumfs:/{ROOT}/trees/{argument[0]}"
        if call == "publish":
            draft = client.mount_path / ROOT / "drafts" / next(self.values)
            inodes = create_layout(draft, values[0])
            yield lambda: draft.rename(path) and inodes
        elif call == "sync":
            with tempfile.TemporaryDirectory() as directory:
                create_layout(source := Path(directory, "source"), values[0])
                yield lambda: self._run_command(
                    "sync", "--atomic", "--delete", source, cluster_path
                )
        elif call == "acl":
            mode = self.state[tree_model.get_node(self.state, argument[0])].mode
            yield lambda: set_user_acl(path, values[0], stat.S_IMODE(mode))
        else:
            yield {
                "create": lambda: create_layout(path, values[0]),
                "write": lambda: write_value(path, *values),
                "truncate": lambda: os.truncate(path, 0),
                "chmod": lambda: os.chmod(path, values[0]),
                "xattr": lambda: os.setxattr(path, XATTR, values[0].encode()),
                "link": lambda: os.link(path, client.root / values[0]),
                "rename": lambda: os.rename(path, client.root / values[0]),
                "exchange": lambda: exchange_paths(path, client.root / values[0]),
                "remove": path.rmdir if get_type(argument[0]) == "d" else path.unlink,
                "remove_tree": lambda: self._run_command("rm", "--recursive", cluster_path),
            }[call]

    def _run_command(self, *arguments: str | Path) -> None:
        result = run_quorumfs(*arguments, f"--config={self.config_path}", check=False)
        if result.returncode != 0:
            print(f"quorumfs {arguments} failed: {result.stderr}")
            raise OSError(errno.EIO, result.stderr)
