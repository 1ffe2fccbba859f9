"""The sequential specification of the trees of quiet_trees.py.

A state is a list of nodes, in which a node keeps its index after it has lost its last name. Node 0
is the directory of all trees, and paths are relative to it.
"""

import dataclasses
import stat
from collections.abc import Iterator
from typing import Any

from harness.history.drivers import UNKNOWN_INODE

DIRECTORY_MODE = stat.S_IFDIR | 0o755
FILE_MODE = stat.S_IFREG | 0o755
LINK_MODE = stat.S_IFLNK | 0o777

# [mode, value, size] by path, parents first. The empty path is the top directory.
Layout = dict[str, list[Any]]


@dataclasses.dataclass(frozen=True, slots=True)
class Node:
    mode: int
    value: str = ""  # The argument of encode_value, or the target of a link.
    size: int = 0
    inode: int = UNKNOWN_INODE
    link_count: int = 1
    acl_bits: int | None = None  # Of the ACL entry for the unprivileged user.
    xattr: str | None = None
    entries: dict[str, int] = dataclasses.field(default_factory=dict)
    is_being_removed: bool = False  # By a command that takes several commits.

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.mode)

    @property
    def user_bits(self) -> int:
        return self.mode & 7 if self.acl_bits is None else self.acl_bits


State = list[Node]
INITIAL_STATE = [Node(DIRECTORY_MODE)]


def find_node(state: State, path: str) -> int | None:
    index: int | None = 0
    for name in filter(None, path.split("/")):
        index = None if index is None else state[index].entries.get(name)
    return index


def get_node(state: State, path: str) -> int:
    index = find_node(state, path)
    assert index is not None, f"the model lacks path={path}"
    return index


def list_nodes(state: State, index: int = 0, prefix: str = "") -> Iterator[tuple[str, int]]:
    """Yields the path and index of each entry below the node `index`."""
    for name, child in state[index].entries.items():
        yield prefix + name, child
        yield from list_nodes(state, child, f"{prefix}{name}/")


def update_node(state: State, index: int, **fields: Any) -> None:
    state[index] = dataclasses.replace(state[index], **fields)


def set_entry(state: State, path: str, index: int | None) -> None:
    """Makes `path` name the node `index`, or nothing, and adjusts both link counts."""
    directory, _, name = path.rpartition("/")
    parent = get_node(state, directory)
    entries = dict(state[parent].entries)
    if (old_index := entries.pop(name, None)) is not None:
        update_node(state, old_index, link_count=state[old_index].link_count - 1)
    if index is not None:
        entries[name] = index
        update_node(state, index, link_count=state[index].link_count + 1)
    update_node(state, parent, entries=entries)


def add_nodes(state: State, path: str, layout: Layout, inodes: dict[str, int]) -> None:
    for suffix, (mode, value, size) in layout.items():
        state.append(Node(mode, value, size, inodes.get(suffix, UNKNOWN_INODE), link_count=0))
        set_entry(state, path + suffix, len(state) - 1)


def list_removal_states(before: State, after: State, index: int) -> list[State]:
    """Returns the states during and after the removal of all below the directory `index`."""
    during, after = list(before), list(after)
    children = [child for _, child in list_nodes(before, index)]
    for each in (index, *children):
        update_node(during, each, is_being_removed=True)
        update_node(after, each, entries={})
    for child in children:
        update_node(after, child, link_count=after[child].link_count - 1)
    return [during, after]


def apply_edit(old_state: State, call: str, argument: list[Any], result: Any) -> list[State]:
    """Returns the states that the edit passes through. The last is its outcome."""
    state = list(old_state)
    path, *values = argument
    if call in ("create", "publish"):
        add_nodes(state, path, values[0], result or {})
        return [state]
    index = get_node(state, path)
    if call == "sync":
        add_nodes(state, path, values[0], {})
        return list_removal_states(state, state, index)
    if call == "remove_tree":
        set_entry(state, path, None)
        return list_removal_states(old_state, state, index)
    if call == "write":
        update_node(state, index, value=values[0], size=values[1])
    elif call == "truncate":
        update_node(state, index, value="", size=0)
    elif call == "chmod":
        update_node(state, index, mode=stat.S_IFMT(state[index].mode) | values[0])
    elif call == "acl":
        update_node(state, index, acl_bits=values[0])
    elif call == "xattr":
        update_node(state, index, xattr=values[0])
    elif call == "link":
        set_entry(state, values[0], index)
    elif call == "remove":
        set_entry(state, path, None)
    else:
        assert call in ("rename", "exchange"), f"unknown call={call}"
        other_index = find_node(state, values[0])
        set_entry(state, values[0], index)
        set_entry(state, path, other_index if call == "exchange" else None)
    return [state]
