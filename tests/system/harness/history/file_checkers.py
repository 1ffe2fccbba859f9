"""Checks the calls of open_files.py and mapped_bytes.py. Neither checker needs a search.

The changes of a sequence have a known order, and version N is the state after the first N. A read
must show a version between the oldest that the promises allow and the newest that has started.
"""

import bisect
import collections
import heapq
import itertools
import math
import sys
from collections.abc import Callable, Iterator
from typing import NamedTuple

from harness.history.contents import ZERO_VALUE
from harness.history.open_files import READ_RECORD_COUNT, get_record_size
from harness.history.operation import Operation

SENDING_CALLS = ("sendfile", "spliced_copy")  # Both use the kernel's splice_direct_to_actor.
SPLICING_CALLS = (*SENDING_CALLS, "splice")
# Their short count says nothing about the size. The recorder reads on until the result is empty.
COPYING_CALLS = (*SPLICING_CALLS, "copy_file_range")
PAGE_SIZE = 4096
STRICT_VIEW = ""  # All strict calls of pread share one view, which makes them linearizable.


class FileState(NamedTuple):
    version: int  # The first with this state.
    records: list[str]  # Shared with later states that only append.
    record_count: int

    def get_records(self, start: int) -> list[str]:
        return self.records[start : min(self.record_count, start + READ_RECORD_COUNT)]


class ChangeSequence:
    def __init__(self, changes: list[Operation]) -> None:
        """`changes` are in the order in which they took effect. The last may not have."""
        self.changes = changes
        self.states = collections.defaultdict[str, list[FileState]](lambda: [FileState(0, [], 0)])
        for version, change in enumerate(changes, 1):
            states = self.states[change.key]
            states.append(FileState(version, *apply_change(states[-1], change)))
        start_times = [each.start_time for each in changes]
        self.start_times: list[float] = list(itertools.accumulate(start_times, max))
        end_times = [each.end_time if each.is_acknowledged else math.inf for each in changes]
        self.end_times = list(itertools.accumulate(reversed(end_times), min))[::-1]

    def get_acknowledged_version(self, time: float) -> int:
        return bisect.bisect_left(self.end_times, time)

    def list_states(self, read: Operation, min_version: int) -> list[FileState]:
        """Returns the states of the file from `min_version` until the end of `read`."""
        states = self.states[read.key]
        versions = min_version, bisect.bisect_right(self.start_times, read.end_time)
        first, last = (bisect.bisect_right(states, each, key=get_version) for each in versions)
        return states[first - 1 : last]


def apply_change(state: FileState, change: Operation) -> tuple[list[str], int]:
    records, record_count = state.records, state.record_count
    if change.kind == "append":
        records.append(change.argument)
        return records, record_count + 1
    if change.call == "ftruncate":
        return records, change.argument
    start, values = change.argument
    records = records[:record_count]
    records[start : start + len(values)] = values
    return records, len(records)


def get_sequence_name(operation: Operation) -> str:
    return operation.key.rpartition("/")[0] or operation.key


def build_sequences(history: list[Operation]) -> dict[str, ChangeSequence]:
    """The last audit gives the order of the appends."""
    changes = collections.defaultdict(list)
    appends = {each.argument: each for each in history if each.kind == "append"}
    for operation in history:
        if operation.kind == "change" and not operation.is_refused:
            changes[get_sequence_name(operation)].append(operation)
        elif (operation.kind, operation.key, operation.outcome) == ("audit", "appends", "ok"):
            changes["appends"] = [appends[value] for value in operation.result if value in appends]
    sequences = {name: ChangeSequence(each) for name, each in changes.items()}
    return collections.defaultdict(lambda: ChangeSequence([]), sequences)


def shows_state(read: Operation, state: FileState) -> bool:
    if read.kind == "size":
        return bool(read.result == state.record_count * get_record_size(read.key))
    records = state.get_records(read.argument[0])
    if read.call in COPYING_CALLS and read.result:
        records = records[: len(read.result)]
    return bool(read.result == records)


def list_zero_ranges(read: Operation, states: list[FileState]) -> list[range]:
    """The one exception: a splice may show zeros for what a truncation removes. One that uses the
    kernel's pages may also show the zeros that pad the last page before an append."""
    uses_pages = read.argument[1]
    records_per_page = PAGE_SIZE // get_record_size(read.key)
    ranges = []
    for old, new in itertools.pairwise(each.record_count for each in states):
        if new < old:
            ranges.append(range(new, sys.maxsize))
        elif new > old and uses_pages:
            ranges.append(range(old, old + -old % records_per_page))
    return ranges


def explain_splice(
    read: Operation, sequence: ChangeSequence, states: list[FileState]
) -> FileState | None:
    """Returns the oldest state that the last request of `read` can have shown.

    A splice that uses the kernel's pages makes one request for each. sendfile makes another after a
    request that reached the end of the file, which the kernel reads after the page.
    """
    start, uses_pages = read.argument
    end = start + len(read.result)
    records_per_page = PAGE_SIZE // get_record_size(read.key)
    zero_ranges = list_zero_ranges(read, states)

    def is_shown(state: FileState, begin: int, stop: int) -> bool:
        return all(
            (index < state.record_count and value == state.records[index])
            or (value == ZERO_VALUE and any(index in each for each in zero_ranges))
            for index, value in enumerate(read.result[begin - start : stop - start], begin)
        )

    def list_later_states(state: FileState | None) -> list[FileState]:
        """A strict mount may still lack a change that is in progress, but no earlier one."""
        version = state.version if state else 0
        if version > 0 and not read.is_lagging:
            version = sequence.get_acknowledged_version(sequence.start_times[version - 1])
        return states[max(0, bisect.bisect_right(states, version, key=get_version) - 1) :]

    # The oldest state that the request which ends at each index can have shown.
    shown_states: dict[int, FileState | None] = {start: None}
    for begin in range(start, end):
        if begin not in shown_states:
            continue
        page_end = begin - begin % records_per_page + records_per_page if uses_pages else end
        for state in list_later_states(shown_states[begin]):
            requests = [(min(page_end, end), state)]
            if read.call in SENDING_CALLS:
                last_states = (each for each in states if each.version >= state.version)
                requests += [(each.record_count, each) for each in last_states]
            for stop, last_state in requests:
                if begin < stop <= min(page_end, end) and is_shown(state, begin, stop):
                    known_state = shown_states.get(stop) or last_state
                    shown_states[stop] = min(known_state, last_state, key=get_version)
    return shown_states.get(end)


def get_version(state: FileState) -> int:
    return state.version


def find_shown_version(
    read: Operation, sequence: ChangeSequence, states: list[FileState]
) -> int | None:
    """Returns the oldest version that explains `read`, or None if none of `states` does."""
    for state in states:
        if shows_state(read, state):
            return state.version
    if read.call not in SPLICING_CALLS or not read.result:
        return None
    last_state = explain_splice(read, sequence, states)
    return last_state.version if last_state else None


class View:
    """What a client has seen: these versions, and all that was acknowledged before `time`."""

    def __init__(self) -> None:
        self.time = -math.inf
        self.versions = collections.Counter[str]()
        self.pending: list[tuple[float, float, str, int]] = []

    def add_observation(self, end_time: float, time: float, name: str, version: int) -> None:
        heapq.heappush(self.pending, (end_time, time, name, version))

    def advance_to(self, start_time: float) -> None:
        """Includes the observations of the calls that ended before `start_time`."""
        while self.pending and self.pending[0][0] < start_time:
            _, time, name, version = heapq.heappop(self.pending)
            self.time = max(self.time, time)
            self.versions[name] = max(self.versions[name], version)


def check_open_files(
    history: list[Operation], get_lower_bound: Callable[[Operation], float]
) -> Iterator[str]:
    """`get_lower_bound` returns a time that the view after any other operation is not before."""
    sequences = build_sequences(history)
    views = collections.defaultdict[str, View](View)
    for name, sequence in sequences.items():
        for version, change in enumerate(sequence.changes, 1):
            if change.is_acknowledged and change.is_lagging:
                views[change.client].add_observation(change.end_time, -math.inf, name, version)
    for operation in history:
        if not operation.has_result or operation.snapshot:
            continue
        if operation.kind not in ("data", "size"):
            if operation.is_lagging:
                time = get_lower_bound(operation)
                views[operation.client].add_observation(operation.end_time, time, "", 0)
            continue
        view = View()
        if operation.is_lagging or operation.call == "pread":
            view = views[operation.client if operation.is_lagging else STRICT_VIEW]
        view.advance_to(operation.start_time)
        name = get_sequence_name(operation)
        sequence = sequences[name]
        time = view.time if operation.is_lagging else operation.start_time
        min_version = max(view.versions[name], sequence.get_acknowledged_version(time))
        states = sequence.list_states(operation, min_version)
        shown_version = find_shown_version(operation, sequence, states)
        if shown_version is None:
            yield describe_wrong_read(operation, sequence, states)
        elif shown_version > 0:
            time = sequence.start_times[shown_version - 1]
            view.add_observation(operation.end_time, time, name, shown_version)
    yield from check_sequences_are_audited(history)


def describe_wrong_read(read: Operation, sequence: ChangeSequence, states: list[FileState]) -> str:
    shown_states = [each for each in sequence.list_states(read, 0) if shows_state(read, each)]
    problem = f"the old version={shown_states[-1].version}" if shown_states else "no version"
    lines = [f"{read.call} shows {problem}: {read}", "allowed are the states after:"]
    for state in states[:4]:
        change = sequence.changes[state.version - 1] if state.version else "no change"
        lines.append(f"version={state.version} record_count={state.record_count} {change}")
    return "\n  ".join(lines)


def check_sequences_are_audited(history: list[Operation]) -> Iterator[str]:
    unread_changes = {}
    for operation in history:
        if operation.kind == "change" and operation.is_acknowledged:
            unread_changes[operation.key] = operation
        elif operation.kind == "data" and operation.has_result and not operation.is_lagging:
            change = unread_changes.get(operation.key)
            if change and change.end_time < operation.start_time and operation.argument[0] == 0:
                del unread_changes[operation.key]
    yield from (f"no strict read follows {change}" for change in unread_changes.values())


def check_mapped_bytes(history: list[Operation]) -> Iterator[str]:
    """A read shows each byte that it must have seen, and no byte that nobody has set."""
    writes = {each.argument: each for each in history if each.kind == "set"}
    offsets = sorted(writes)
    reads = [each for each in history if each.kind == "bytes" and each.has_result]
    seen_times = collections.defaultdict[tuple[str, int], float](lambda: math.inf)
    for read in reads:
        start, size = read.argument
        bits = f"{int(read.result, 16):b}"[::-1]
        set_offsets = {start + index for index, bit in enumerate(bits) if bit == "1"}
        for offset in set_offsets:
            write = writes.get(offset)
            # A mapping shows the stores of its own host before they are written.
            is_local = read.call == "mmap" and write and write.client == read.client
            if not write or write.start_time > read.end_time or (write.is_refused and not is_local):
                yield f"offset={offset} is set by {write}: {read}"[:1000]
            if not is_local:
                key = read.client, offset
                seen_times[key] = min(seen_times[key], read.end_time)
        first, last = (bisect.bisect_left(offsets, each) for each in (start, start + size))
        for write in (writes[each] for each in offsets[first:last] if each not in set_offsets):
            is_visible = not read.is_lagging or write.client == read.client
            is_due = write.is_acknowledged and is_visible and write.end_time < read.start_time
            was_seen = seen_times[read.client, write.argument] < read.start_time
            if is_due or (was_seen and read.is_lagging):
                yield f"{read.call} misses {write}: {read}"[:1000]
    audit_time = max((each.start_time for each in reads if each.call == "read"), default=-math.inf)
    if any(each.is_acknowledged and each.end_time >= audit_time for each in writes.values()):
        yield "key=mapped: no audit follows the last acknowledged write"
