"""The checker of quiet trees accepts valid histories and blames the right probe in invalid ones."""

from dataclasses import replace
from typing import Any

import pytest

from harness.history.operation import Operation
from harness.history.quiet_trees import USER
from harness.history.tree_checker import check_probes, check_trees_are_audited
from harness.history.tree_model import DIRECTORY_MODE, FILE_MODE
from test_history_checkers import make_call, make_history


def make_edit(call: str, *argument: object, client: str = "A", **fields: Any) -> Operation:
    return make_call(client, "edit", list(argument), **{"key": "t", "call": call} | fields)


def make_probe(client: str, call: str, path: str, result: object, uid: int = 0) -> Operation:
    return make_call(client, "probe", [path, uid], key=path[0], call=call, result=result)


LAYOUT = {"": [DIRECTORY_MODE, "", 0], "/d": [DIRECTORY_MODE, "", 0], "/d/f": [FILE_MODE, "old", 9]}
PUBLISH = make_edit("publish", "t", LAYOUT, result={"": 2, "/d": 3, "/d/f": 4})
WRITE = make_edit("write", "t/d/f", "new", 10)
RENAME = make_edit("rename", "t/d", "t/e")
REMOVE_TREE = make_edit("remove_tree", "t/d", {})
WAIT = make_call("cache", "wait", call="xattr")
READ_OLD, READ_NEW = (make_probe("B", "read", "t/d/f", [value]) for value in ("old", "new"))
LAGGING_OLD = make_probe("cache", "read", "t/d/f", ["old"])
LAGGING_NEW = make_probe("cache", "read", "t/d/f", ["new"])
EMPTY_LISTING = make_probe("B", "list", "t/d", {})

# Each follows PUBLISH.
VALID_HISTORIES = {
    "lag": [WRITE, READ_NEW, LAGGING_OLD, WAIT, LAGGING_NEW],
    "concurrent write": [replace(WRITE, end_time=9), READ_OLD, READ_NEW],
    "unknown outcome": [replace(WRITE, outcome="EIO"), READ_OLD, READ_NEW],
    "removal in progress": [replace(REMOVE_TREE, end_time=9), READ_OLD, EMPTY_LISTING],
    "root ignores modes": [make_edit("chmod", "t", 0o750), READ_OLD],
}

# The last call of each is wrong.
INVALID_HISTORIES = {
    "stale contents": [WRITE, READ_OLD],
    "stale name": [RENAME, READ_OLD],
    "stale absence": [RENAME, make_probe("B", "stat", "t/e", "ENOENT")],
    "stale listing": [RENAME, make_probe("B", "list", "t", {"d": 3})],
    "incomplete listing": [EMPTY_LISTING],
    "half of a rename": [replace(RENAME, end_time=9), make_probe("cache", "list", "t", {})],
    "wrong inode": [make_probe("B", "stat", "t/d/f", [5, FILE_MODE, 1, 9])],
    "stale link count": [
        make_edit("link", "t/d/f", "t/f"),
        make_probe("B", "stat", "t/d/f", [4, FILE_MODE, 1, 9]),
    ],
    "stale mode": [make_edit("chmod", "t", 0o754), make_probe("B", "read", "t/d/f", ["old"], USER)],
    "stale ACL": [make_edit("acl", "t/d", 4), make_probe("B", "read", "t/d/f", ["old"], USER)],
    "wrong denial": [make_probe("B", "read", "t/d/f", "EACCES", USER)],
    "refused edit appears": [replace(WRITE, outcome="EROFS"), READ_NEW],
    "strict reads go backward": [replace(WRITE, end_time=9), READ_NEW, READ_OLD],
    "view goes backward": [WRITE, LAGGING_NEW, LAGGING_OLD],
    "view lacks an own edit": [replace(WRITE, client="cache", is_lagging=True), LAGGING_OLD],
    "view lags after a wait": [WRITE, WAIT, LAGGING_OLD],
    "view lags in one tree": [
        WRITE,
        make_edit("publish", "u", LAYOUT, key="u"),
        make_probe("cache", "read", "u/d/f", ["old"]),
        LAGGING_OLD,
    ],
    "removed tree stays": [REMOVE_TREE, EMPTY_LISTING],
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name: str) -> None:
    assert not list(check_probes(make_history(PUBLISH, *VALID_HISTORIES[name]), lambda _: 0))


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_wrong_probe_is_reported(name: str) -> None:
    history = make_history(PUBLISH, *INVALID_HISTORIES[name])
    (violation,) = check_probes(history, lambda _: 0)
    assert str(history[-1]) in violation


def test_audit_must_follow_the_last_edit() -> None:
    audit = make_call("B", "walk", key="t", call="audit")
    assert not list(check_trees_are_audited(make_history(PUBLISH, WRITE, audit)))
    assert list(check_trees_are_audited(make_history(PUBLISH, audit, WRITE)))
