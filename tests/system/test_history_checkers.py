"""Each checker accepts valid histories and rejects planted violations."""

import itertools
import math
import random
from collections.abc import Hashable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from harness.history import checkers
from harness.history.checkers import History
from harness.history.contents import CORRUPT_PREFIX, ZERO_VALUE, decode_value, encode_value
from harness.history.models import apply_operation
from harness.history.open_files import RECORD_SIZE
from harness.history.operation import Operation, parse_history, record_call

KEYS = {"read": "x", "write": "x", "put": "files", "append": "appends", "snapshot": ""}


def make_call(client: str, kind: str, argument: object = None, **fields: Any) -> Operation:
    fields = {"key": KEYS.get(kind, "directory"), "outcome": "ok", "worker": client} | fields
    return Operation(client, kind=kind, argument=argument, is_lagging=client == "cache", **fields)


def make_history(*calls: Operation) -> History:
    """Call number N runs from time N to N + 0.5, unless it has an end time."""
    return [
        replace(
            call,
            start_time=index,
            end_time=index + 0.5 if math.isinf(call.end_time) else call.end_time,
        )
        for index, call in enumerate(calls)
    ]


WRITE = make_call("A", "write", "new")
WRITE_Y = make_call("A", "write", "later", key="y")
SLOW_WRITE = replace(WRITE, end_time=9)
READ_OLD = make_call("B", "read", result="initial")
READ_NEW = make_call("C", "read", result="new")
LAGGING_OLD = make_call("cache", "read", result="initial")
LAGGING_NEW = make_call("cache", "read", result="new")
LAGGING_Y = make_call("cache", "read", result="later", key="y", worker="other")
CREATE = make_call("A", "create", "a", result=7)
RENAME = make_call("A", "rename", ["a", "b"])
UNKNOWN_CREATE = make_call("A", "create", "a", outcome="EIO")
STAT = make_call("B", "stat", "a", result=7)
SNAPSHOT = make_call("S", "snapshot", "s")
SNAPSHOT_OLD = replace(READ_OLD, snapshot="s")
SNAPSHOT_NEW = replace(READ_NEW, snapshot="s")
SNAPSHOT_Y = replace(LAGGING_Y, snapshot="s")
PUT = make_call("A", "put", "1")
APPENDS = [make_call("A", "append", "1"), make_call("B", "append", "2")]


def make_audit(key: str, *values: str) -> Operation:
    return make_call("audit", "audit", key=key, result=list(values))


def make_change(argument: object, name: str = "f", client: str = "A", **fields: Any) -> Operation:
    call = "ftruncate" if isinstance(argument, int) else "pwrite"
    return make_call(client, "change", argument, key=f"{client}/{name}", call=call, **fields)


def make_read(client: str, call: str, *values: str, key: str = "A/f", start: int = 0) -> Operation:
    """The kernel can pad appends if `call` ends in a plus sign."""
    argument = [start, call.endswith("+")]
    return make_call(client, "data", argument, key=key, call=call.rstrip("+"), result=list(values))


def make_size(client: str, call: str, record_count: int) -> Operation:
    return make_call(client, "size", key="A/f", call=call, result=record_count * RECORD_SIZE)


def make_mask(client: str, call: str, mask: str) -> Operation:
    return make_call(client, "bytes", [0, 8], key="mapped", call=call, result=mask)


FIRST, OVERWRITE, EXTEND = (make_change(each) for each in ([0, ["a"]], [0, ["b"]], [1, ["c"]]))
SLOW_OVERWRITE, SLOW_EXTEND = (replace(each, end_time=4.9) for each in (OVERWRITE, EXTEND))
OTHER_FILE = make_change([0, ["g"]], "g")
OTHER_WRITER = make_change([0, ["g"]], client="B")
OLD_PAGES, NEW_PAGES = 16 * ["old"], 16 * ["new"]
TWO_PAGE_WRITES = [make_change([0, OLD_PAGES]), make_change([0, NEW_PAGES])]
READ_NEW_PAGES = make_read("B", "pread", *NEW_PAGES)
STORE = make_call("A", "set", 1, key="mapped", call="msync")
MAPPED_AUDIT = make_mask("audit", "read", "2")

VALID_HISTORIES = {
    "sendfile during a write": [
        FIRST,
        SLOW_OVERWRITE,
        make_read("B", "pread", "b"),
        make_read("C", "sendfile", "a"),
        make_size("B", "lseek", 1),
        make_read("B", "pread", "b"),
    ],
    "zeros during a truncation": [
        FIRST,
        make_change(0, outcome="EIO"),
        make_read("B", "splice", ZERO_VALUE),
        make_read("B", "pread", "a"),
    ],
    "zeros during an append on some kernels": [
        FIRST,
        replace(EXTEND, outcome="EIO"),
        make_read("B", "sendfile+", "a", ZERO_VALUE),
    ],
    "view advances between two pages": [
        *TWO_PAGE_WRITES,
        make_read("cache", "splice+", *OLD_PAGES[:8], *NEW_PAGES[:8]),
        READ_NEW_PAGES,
    ],
    "second page lacks a write in progress": [
        TWO_PAGE_WRITES[0],
        replace(TWO_PAGE_WRITES[1], end_time=2.9),
        make_read("B", "splice+", *NEW_PAGES[:8], *OLD_PAGES[:8]),
        READ_NEW_PAGES,
    ],
    "sendfile reads on after the old end": [
        FIRST,
        make_change([0, ["b", "c"]]),
        make_read("cache", "sendfile", "a", "c"),
        make_read("B", "pread", "b", "c"),
    ],
    "a spliced copy reads on after the old end": [
        FIRST,
        make_change([0, ["b", "c"]]),
        make_read("cache", "spliced_copy", "a", "c"),
        make_read("B", "pread", "b", "c"),
    ],
    "lagging mapping": [STORE, make_mask("cache", "mmap", "0"), MAPPED_AUDIT],
    "concurrent read": [SLOW_WRITE, READ_OLD, READ_NEW],
    "late unknown write": [replace(WRITE, outcome="EIO"), READ_OLD, READ_NEW],
    "dropped unknown write": [replace(WRITE, outcome="pending"), READ_OLD],
    "unknown create": [UNKNOWN_CREATE, STAT, RENAME, make_call("B", "list", result={"b": 7})],
    "lag": [WRITE, LAGGING_OLD, LAGGING_NEW],
    "snapshot": [SNAPSHOT, WRITE, SNAPSHOT_OLD],
    "dropped unknown file": [replace(PUT, outcome="EIO"), make_audit("files")],
    "appends": [*APPENDS, make_audit("appends", "1", "2")],
}

INVALID_HISTORIES = {
    "linearizability: stale read": [WRITE, READ_OLD],
    "linearizability: future read": [READ_NEW, WRITE],
    "linearizability: reverted write": [SLOW_WRITE, READ_NEW, READ_OLD],
    "linearizability: two creates": [CREATE, make_call("B", "create", "a", result=8)],
    "linearizability: two renames": [CREATE, RENAME, replace(RENAME, worker="B")],
    "linearizability: two inodes": [UNKNOWN_CREATE, STAT, replace(STAT, result=8)],
    "linearizability: applied twice": [UNKNOWN_CREATE, make_call("B", "unlink", "a"), STAT],
    "linearizability: refused create": [replace(CREATE, outcome="EROFS"), STAT],
    "linearizability: lost create": [CREATE, replace(STAT, outcome="ENOENT")],
    "lagging_views: backward step": [WRITE, LAGGING_NEW, LAGGING_OLD],
    "lagging_views: reordered keys": [WRITE, WRITE_Y, LAGGING_Y, LAGGING_OLD],
    "lagging_views: own write": [make_call("cache", "write", "new"), LAGGING_OLD],
    "lagging_views: uncommitted value": [LAGGING_NEW],
    "lagging_views: half a rename": [
        CREATE,
        RENAME,
        make_call("cache", "list", result={"a": 7, "b": 7}),
    ],
    "snapshots: missing write": [WRITE, SNAPSHOT, SNAPSHOT_OLD],
    "snapshots: later write": [SNAPSHOT, WRITE, SNAPSHOT_NEW],
    "snapshots: change": [SLOW_WRITE, SNAPSHOT, SNAPSHOT_OLD, SNAPSHOT_NEW],
    "snapshots: missing file": [SNAPSHOT, replace(SNAPSHOT_OLD, outcome="ENOENT")],
    "snapshots: two instants": [
        replace(SNAPSHOT, end_time=2.9),
        WRITE,
        WRITE_Y,
        SNAPSHOT_Y,
        SNAPSHOT_OLD,
    ],
    "durability: lost file": [PUT, make_audit("files")],
    "durability: no audit": [PUT],
    "durability: corrupt file": [make_audit("files", CORRUPT_PREFIX)],
    "durability: duplicate": [*APPENDS, make_audit("appends", "1", "2", "2")],
    "durability: order": [*APPENDS, make_audit("appends", "2", "1")],
    "file_data: no audit of a sequence": [FIRST],
    "file_data: no audit of a store": [STORE],
    "refusals: register": [replace(WRITE, outcome="EROFS"), LAGGING_NEW],
    "refusals: file": [replace(PUT, outcome="EROFS"), make_audit("files", "1")],
}


# The last read of each history is wrong.
WRONG_FILE_READS = {
    **{
        f"stale {call}": [FIRST, OVERWRITE, make_read("B", call, "a")]
        for call in ("pread", "io_uring", "aio", "sendfile", "splice+", "copy_file_range")
    },
    "stale fstat": [FIRST, EXTEND, make_size("B", "fstat", 1)],
    "stale lseek": [FIRST, make_change(0), make_size("B", "lseek", 1)],
    "early end": [FIRST, EXTEND, make_read("B", "copy_file_range", start=1)],
    "short asynchronous read": [FIRST, EXTEND, make_read("B", "io_uring", "a")],
    "reverted pread": [
        FIRST,
        SLOW_OVERWRITE,
        make_read("B", "pread", "b"),
        make_read("C", "pread", "a"),
    ],
    "refused change": [replace(FIRST, outcome="EROFS"), make_read("cache", "pread", "a")],
    "zeros without a change": [FIRST, make_read("B", "sendfile+", ZERO_VALUE)],
    "zeros during an overwrite": [FIRST, SLOW_OVERWRITE, make_read("B", "sendfile+", ZERO_VALUE)],
    "zeros during an append": [FIRST, SLOW_EXTEND, make_read("B", "sendfile", "a", ZERO_VALUE)],
    "zeros from pread": [FIRST, SLOW_EXTEND, make_read("B", "pread+", "a", ZERO_VALUE)],
    "backward across calls": [
        FIRST,
        EXTEND,
        make_size("cache", "fstat", 2),
        make_read("cache", "sendfile", start=1),
    ],
    "backward across files": [
        FIRST,
        OTHER_FILE,
        make_read("cache", "aio", "g", key="A/g"),
        make_read("cache", "splice"),
    ],
    "backward across writers": [
        FIRST,
        OTHER_WRITER,
        make_read("cache", "aio", "g", key="B/f"),
        make_size("cache", "lseek", 0),
    ],
    "backward across workloads": [FIRST, WRITE, LAGGING_NEW, make_read("cache", "sendfile")],
    "own change": [
        make_change([0, ["a"]], client="cache"),
        make_read("cache", "sendfile", key="cache/f"),
    ],
    "new data at an old size": [
        FIRST,
        make_change([0, ["b", "c"]]),
        make_read("cache", "sendfile", "b"),
        make_read("cache", "sendfile", start=1),
    ],
    "half a write": [*TWO_PAGE_WRITES, make_read("cache", "aio", *OLD_PAGES[:8], *NEW_PAGES[:8])],
    "clone of two versions": [
        FIRST,
        make_change([0, ["b", "c"]]),
        make_read("cache", "copy_file_range", "a", "c"),
    ],
    "torn page": [*TWO_PAGE_WRITES, make_read("cache", "sendfile", "old", "new")],
    "backward between two pages": [
        *TWO_PAGE_WRITES,
        make_read("cache", "splice+", *NEW_PAGES[:8], *OLD_PAGES[:8]),
    ],
    "half a write in a splice without pages": [
        *TWO_PAGE_WRITES,
        make_read("cache", "splice", *OLD_PAGES[:8], *NEW_PAGES[:8]),
    ],
    "second page lacks a write that ended before the first page's": [
        TWO_PAGE_WRITES[0],
        replace(make_read("B", "splice+", *8 * ["last"], *OLD_PAGES[:8]), end_time=9),
        TWO_PAGE_WRITES[1],
        make_change([0, 16 * ["last"]]),
    ],
    "page torn at an earlier end of the file": [
        FIRST,
        make_change([0, ["b", "c"]]),
        make_change([0, ["d", "e"]]),
        make_read("cache", "sendfile+", "b", "e"),
    ],
    "zeros below a truncation": [
        make_change([0, ["a", "b"]]),
        make_change(1),
        make_read("cache", "splice+", ZERO_VALUE, "b"),
    ],
    "zeros beyond the last page before an append": [
        FIRST,
        make_change([1, NEW_PAGES]),
        make_read("cache", "splice+", ZERO_VALUE, start=8),
    ],
    "missed append": [
        *APPENDS,
        make_audit("appends", "1", "2"),
        make_read("B", "io_uring", "1", key="appends"),
    ],
    "lost store": [STORE, make_mask("audit", "read", "0")],
    "stale mapping after an open": [STORE, make_mask("B", "mmap", "0")],
    "byte that nobody set": [make_mask("B", "pread", "1")],
    "reverted byte": [STORE, make_mask("cache", "pread", "2"), make_mask("cache", "mmap", "0")],
}


@pytest.mark.parametrize("name", WRONG_FILE_READS)
def test_wrong_file_read_is_reported(name: str) -> None:
    history = make_history(*WRONG_FILE_READS[name])
    *others, wrong_read = (each for each in history if not each.is_mutation)
    violations = list(checkers.check_file_data(history))
    assert any(str(wrong_read) in each for each in violations)
    assert not any(str(read) in each for read in others if read.result for each in violations)


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name: str) -> None:
    assert checkers.check_history(make_history(*VALID_HISTORIES[name])) == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_planted_violation_is_reported_by_its_checker(name: str) -> None:
    violations = checkers.check_history(make_history(*INVALID_HISTORIES[name]))
    assert any(each.startswith(f"check_{name.partition(':')[0]}") for each in violations)


def test_clock_uncertainty_excuses_only_a_read_within_it() -> None:
    history = make_history(WRITE, READ_OLD)
    assert checkers.check_history(history, clock_uncertainty=0.4)
    assert not checkers.check_history(history, clock_uncertainty=0.6)


def test_damaged_contents_are_detected() -> None:
    data = encode_value("a", 600)
    assert decode_value(data, 600) == "a"
    for damaged in (b"", data[:-1], bytes(600), data[:300] + encode_value("b", 600)[300:]):
        assert decode_value(damaged, 600).startswith(CORRUPT_PREFIX)


def test_call_of_a_killed_recorder_is_indeterminate(tmp_path: Path) -> None:
    with (tmp_path / "history").open("ab", buffering=0) as output:
        record_call(output, Operation("A", "A", "write", "x", "new"), lambda: None)
    invocation, completion = (tmp_path / "history").read_bytes().splitlines(True)
    assert [each.is_acknowledged for each in parse_history([invocation, completion])] == [True]
    assert parse_history([invocation, completion[:20]])[0].is_indeterminate


def is_valid_order(order: tuple[Operation, ...]) -> bool:
    """Indeterminate operations after the last result count as never applied."""
    state: Hashable | None = frozenset()
    for index, operation in enumerate(order):
        end_times = [each.end_time for each in order[index:] if each.has_result]
        if not end_times:
            break
        state = apply_operation(state, operation)
        if state is None or operation.start_time > min(end_times):
            return False
    return True


def test_search_agrees_with_trying_every_order() -> None:
    generator = random.Random(0)
    unlink = make_call("A", "unlink", "a")
    calls = [CREATE, UNKNOWN_CREATE, RENAME, STAT, unlink, replace(unlink, outcome="EIO")]
    calls += [replace(STAT, outcome="ENOENT"), replace(CREATE, outcome="EEXIST")]
    valid_count = 0
    for _ in range(500):
        history = [
            replace(call, worker=str(index), start_time=index, end_time=generator.uniform(index, 6))
            for index, call in enumerate(generator.choices(calls, k=6))
        ]
        is_valid = any(map(is_valid_order, itertools.permutations(history)))
        assert is_valid == (not list(checkers.check_linearizability(history))), history
        valid_count += is_valid
    assert 100 < valid_count < 400
