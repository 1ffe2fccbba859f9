"""Checks the calls of quiet_trees.py.

The edits of a tree have a known order, and version N is its Nth state. A path is resolved one step
at a time. So a probe is valid if its permission checks, its lookups and its final read can take
place in versions that never decrease, from the oldest that the promises allow to the newest that
had started.
"""

import bisect
import collections
import math
import os
from collections.abc import Callable, Iterator
from typing import Any

from harness.history.drivers import UNKNOWN_INODE
from harness.history.file_checkers import STRICT_VIEW, View
from harness.history.operation import Operation
from harness.history.tree_model import INITIAL_STATE, Node, State, apply_edit

CALLS_THAT_NEED_READ_ACCESS = ("list", "read", "xattr")


class TreeVersions:
    def __init__(self) -> None:
        self.states = [INITIAL_STATE]
        # Of the edit that made each version after the first.
        self.edits: list[Operation] = []
        self.start_times: list[float] = []
        self.end_times: list[float] = []

    def add_edit(self, edit: Operation) -> None:
        for state in apply_edit(self.states[-1], edit.call, edit.argument, edit.result):
            self.states.append(state)
            self.edits.append(edit)
            self.start_times.append(edit.start_time)
            self.end_times.append(edit.end_time if edit.is_acknowledged else math.inf)


def may_lack_entry(state: State, directory: Node, name: str) -> bool:
    if name not in directory.entries or directory.is_being_removed:
        return True
    child = state[directory.entries[name]]
    return child.is_directory and child.is_being_removed


def has_inode(node: Node, inode: int) -> bool:
    return node.inode in (UNKNOWN_INODE, inode)


def shows_node(state: State, node: Node, call: str, result: Any) -> bool:
    if call == "xattr":
        return bool(result == [node.xattr])
    if call in ("read", "readlink"):
        return bool(result == [node.value])
    if isinstance(result, str):
        return False
    if call == "list":
        return all(
            name in node.entries and has_inode(state[node.entries[name]], inode)
            for name, inode in result.items()
        ) and all(name in result or may_lack_entry(state, node, name) for name in node.entries)
    inode, mode, link_count, size = result
    if not has_inode(node, inode) or mode != node.mode:
        return False
    has_link_count = link_count == node.link_count or (
        node.is_being_removed and link_count < node.link_count
    )
    return node.is_directory or (size == node.size and has_link_count)


class Resolution:
    """All ways in which `probe` can have resolved its path in `states[first : last + 1]`."""

    def __init__(self, probe: Operation, states: list[State], first: int, last: int) -> None:
        self.probe, self.states, self.end = probe, states, last + 1
        self.versions_by_node = {0: first}  # The oldest in which it can have reached each.
        self.error_versions: list[int] = []  # In which it can have failed as recorded.

    def find_shown_version(self) -> int | None:
        """Returns the oldest version in which the probe can have ended."""
        for name in self.probe.argument[0].split("/"):
            self._check_access(os.X_OK)
            self._look_up_name(name)
        if self.probe.call in CALLS_THAT_NEED_READ_ACCESS:
            self._check_access(os.R_OK)
        versions = [
            version
            for index, version, node in self._list_candidates()
            if shows_node(self.states[version], node, self.probe.call, self.probe.result)
        ]
        return min(versions + self.error_versions, default=None)

    def _list_candidates(self) -> list[tuple[int, int, Node]]:
        return [
            (index, version, self.states[version][index])
            for index, first in self.versions_by_node.items()
            for version in range(first, self.end)
        ]

    def _check_access(self, bit: int) -> None:
        if self.probe.argument[1] == 0:
            return
        candidates, self.versions_by_node = self._list_candidates(), {}
        for index, version, node in candidates:
            if node.user_bits & bit:
                self.versions_by_node.setdefault(index, version)
            elif self.probe.result == "EACCES":
                self.error_versions.append(version)

    def _look_up_name(self, name: str) -> None:
        candidates, self.versions_by_node = self._list_candidates(), {}
        for _, version, node in candidates:
            if (child := node.entries.get(name)) is not None:
                oldest = self.versions_by_node.get(child, version)
                self.versions_by_node[child] = min(oldest, version)
            if self.probe.result == "ENOENT" and may_lack_entry(self.states[version], node, name):
                self.error_versions.append(version)


def describe_wrong_probe(probe: Operation, tree: TreeVersions, first: int, last: int) -> str:
    old_versions = [
        version
        for version in range(first)
        if Resolution(probe, tree.states, version, last).find_shown_version() is not None
    ]
    problem = f"the old version={old_versions[-1]}" if old_versions else "no version"
    lines = [f"{probe.call} shows {problem}, expected versions={first}..{last}: {probe}"]
    start = old_versions[-1] if old_versions else max(first - 1, 0)
    for version, edit in enumerate(tree.edits[start:last][:6], start + 1):
        lines.append(f"version={version} {edit}"[:500])
    return "\n  ".join(lines)


def check_probes(
    history: list[Operation], get_lower_bound: Callable[[Operation], float]
) -> Iterator[str]:
    """`get_lower_bound` returns a time that the view after any other operation is not before."""
    trees = collections.defaultdict[str, TreeVersions](TreeVersions)
    views = collections.defaultdict[str, View](View)
    for edit in (each for each in history if each.kind == "edit" and not each.is_refused):
        trees[edit.key].add_edit(edit)
        if edit.is_acknowledged and edit.is_lagging:
            version = len(trees[edit.key].edits)
            views[edit.client].add_observation(edit.end_time, edit.start_time, edit.key, version)
    for operation in history if trees else ():
        if not operation.has_result or operation.snapshot:
            continue
        view = views[operation.client if operation.is_lagging else STRICT_VIEW]
        if operation.kind != "probe":
            time = operation.start_time if operation.kind == "wait" else get_lower_bound(operation)
            view.add_observation(operation.end_time, time, "", 0)
            continue
        view.advance_to(operation.start_time)
        tree = trees[operation.key]
        time = view.time if operation.is_lagging else operation.start_time
        first = max(view.versions[operation.key], bisect.bisect_left(tree.end_times, time))
        last = bisect.bisect_right(tree.start_times, operation.end_time)
        shown_version = Resolution(operation, tree.states, first, last).find_shown_version()
        if shown_version is None:
            yield describe_wrong_probe(operation, tree, first, last)
        elif shown_version > first:
            time = tree.start_times[shown_version - 1]
            view.add_observation(operation.end_time, time, operation.key, shown_version)


def check_trees_are_audited(history: list[Operation]) -> Iterator[str]:
    unread_edits = {}
    for operation in history:
        if operation.kind == "edit" and operation.is_acknowledged:
            unread_edits[operation.key] = operation
        elif operation.kind == "walk" and operation.has_result:
            edit = unread_edits.get(operation.key)
            if edit and edit.end_time < operation.start_time:
                del unread_edits[operation.key]
    yield from (f"no audit follows {edit}"[:500] for edit in unread_edits.values())
