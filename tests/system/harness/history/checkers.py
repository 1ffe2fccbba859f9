"""One checker for each promise. Each takes a history in start order and yields its violations."""

import bisect
import collections
import itertools
import math
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import replace

from harness.history.drivers import UNKNOWN_INODE
from harness.history.file_checkers import check_mapped_bytes, check_open_files
from harness.history.linearizability import Search
from harness.history.models import MODELED_KINDS
from harness.history.operation import Operation
from harness.history.tree_checker import check_probes, check_trees_are_audited

History = list[Operation]


def group_operations(
    operations: Iterable[Operation], get_key: Callable[[Operation], Hashable]
) -> dict[Hashable, History]:
    groups = collections.defaultdict(list)
    for operation in operations:
        groups[get_key(operation)].append(operation)
    return groups


def list_observed_values(operation: Operation) -> list[str | int]:
    """Returns the unique values and inode numbers that a read has shown."""
    if operation.is_mutation or operation.outcome != "ok" or operation.call:
        return []
    if operation.kind == "list":
        return list(operation.result.values())
    return list(operation.result) if operation.kind == "audit" else [operation.result]


class ViewBounds:
    """A view that shows a mutation is no older than the start of that mutation."""

    def __init__(self, history: History) -> None:
        self.start_times = {
            each.result if each.kind == "create" else each.argument: each.start_time
            for each in history
            if each.kind in ("create", "write") and each.result != UNKNOWN_INODE
        }

    def get_lower_bound(self, operation: Operation) -> float:
        if operation.is_acknowledged:
            return operation.start_time
        values = list_observed_values(operation)
        return max((self.start_times.get(value, -math.inf) for value in values), default=-math.inf)


def is_strict(operation: Operation) -> bool:
    """On a lagging client, even EEXIST and ENOENT may come from the lagging view."""
    is_change = operation.is_acknowledged or operation.is_indeterminate
    return is_change or not (operation.is_lagging or operation.snapshot)


def search_each_key(operations: Iterable[Operation]) -> Iterator[str]:
    modeled = (operation for operation in operations if operation.kind in MODELED_KINDS)
    for key, group in group_operations(modeled, lambda each: each.key).items():
        if violation := Search(group).find_violation():
            yield f"key={key}: {violation}"


def check_linearizability(history: History) -> Iterator[str]:
    """P2 and P3: each mutation and strict read takes effect at one instant during its call."""
    return search_each_key(filter(is_strict, history))


def check_lagging_views(history: History) -> Iterator[str]:
    """P4: a lagging read shows the state at an instant no earlier than all its client has seen."""
    bounds = ViewBounds(history)
    relaxed_history = []
    live_history = (operation for operation in history if not operation.snapshot)
    for operations in group_operations(live_history, lambda each: each.client).values():
        finished = sorted(operations, key=lambda each: each.end_time)
        end_times = [operation.end_time for operation in finished]
        view_times = [-math.inf, *itertools.accumulate(map(bounds.get_lower_bound, finished), max)]
        for operation in operations:
            if not is_strict(operation):
                finished_count = bisect.bisect_left(end_times, operation.start_time)
                operation = replace(operation, start_time=view_times[finished_count])
            relaxed_history.append(operation)
    return search_each_key(relaxed_history)


def check_file_data(history: History) -> Iterator[str]:
    """P1, P3, P4 and P5 for the calls of open_files.py and mapped_bytes.py."""
    yield from check_open_files(history, ViewBounds(history).get_lower_bound)
    yield from check_mapped_bytes(history)


def check_quiet_trees(history: History) -> Iterator[str]:
    """P1 to P5, and permissions, for the calls of quiet_trees.py."""
    yield from check_probes(history, ViewBounds(history).get_lower_bound)
    yield from check_trees_are_audited(history)


def check_snapshots(history: History) -> Iterator[str]:
    """P6: a snapshot never changes, and shows the state at an instant during its creation."""
    bounds = ViewBounds(history)
    snapshot_reads = [operation for operation in history if operation.snapshot]
    yield from (f"missing file: {read}" for read in snapshot_reads if read.outcome == "ENOENT")
    reads_by_snapshot = group_operations(snapshot_reads, lambda each: each.snapshot)
    backdated_reads = []
    for creation in (operation for operation in history if operation.kind == "snapshot"):
        reads = [read for read in reads_by_snapshot[creation.argument] if read.has_result]
        start_time = max([creation.start_time, *map(bounds.get_lower_bound, reads)])
        worker, end_time = creation.worker, creation.end_time
        if creation.is_indeterminate:
            worker, end_time = creation.argument, math.inf
        for first, *others in group_operations(reads, lambda each: each.key).values():
            if changed := [read for read in others if read.result != first.result]:
                yield f"the snapshot changed:\n  {first}\n  {changed[0]}"
            backdated_reads.append(
                replace(first, worker=worker, start_time=start_time, end_time=end_time)
            )
    yield from search_each_key([*filter(is_strict, history), *backdated_reads])


def check_durability(history: History) -> Iterator[str]:
    """P1: an audit finds each file and record that was acknowledged before it, intact and once."""
    for key in ("files", "appends"):
        operations = [operation for operation in history if operation.key == key]
        writes = {each.argument: each for each in operations if each.is_mutation}
        acknowledged = [write for write in writes.values() if write.is_acknowledged]
        audits = [each for each in operations if each.kind == "audit" and each.has_result]
        audit_time = max((audit.start_time for audit in audits), default=-math.inf)
        if any(write.end_time >= audit_time for write in acknowledged):
            yield f"key={key}: no audit follows the last acknowledged write"
        for audit in audits:
            counts = collections.Counter(audit.result)
            for write in acknowledged:
                if write.end_time < audit.start_time and write.argument not in counts:
                    yield f"lost, as seen by client={audit.client}: {write}"
            for value, count in counts.items():
                if value not in writes or count > 1:
                    yield f"key={key}: unexpected value={value!r} count={count}"
            if key == "appends":
                yield from check_append_order(writes[each] for each in counts if each in writes)


def check_append_order(appends: Iterable[Operation]) -> Iterator[str]:
    latest_start_time = -math.inf
    for append in appends:
        if append.is_acknowledged and append.end_time < latest_start_time:
            yield f"stored after an append that started later: {append}"
        latest_start_time = max(latest_start_time, append.start_time)


def check_refusals(history: History) -> Iterator[str]:
    """P5: data refused with EROFS never appears. The searches cover refused namespace changes."""
    observed_values = {value for each in history for value in list_observed_values(each)}
    for operation in history:
        has_data = operation.kind in ("write", "put", "append")
        if operation.is_refused and has_data and operation.argument in observed_values:
            yield f"a refused write appeared: {operation}"


def check_history(history: History, clock_uncertainty: float = 0) -> list[str]:
    """`clock_uncertainty` bounds the difference between any two recorders' clocks, in seconds."""
    history = [replace(each, end_time=each.end_time + clock_uncertainty) for each in history]
    checkers = (
        check_durability,
        check_refusals,
        check_linearizability,
        check_lagging_views,
        check_file_data,
        check_quiet_trees,
        check_snapshots,
    )
    return [f"{check.__name__}: {violation}" for check in checkers for violation in check(history)]


def summarize_history(history: History) -> str:
    outcomes = collections.Counter(operation.outcome for operation in history)
    summary = f"operation_count={len(history)} outcomes={dict(outcomes)}"
    modeled = (operation for operation in history if operation.kind in MODELED_KINDS)
    for is_lagging, group in group_operations(modeled, lambda each: each.is_lagging).items():
        latency = max(operation.end_time - operation.start_time for operation in group)
        summary += f" max_{'lagging' if is_lagging else 'strict'}_latency={latency:.3f}s"
    results = (operation for operation in history if operation.call and operation.has_result)
    counts = collections.Counter(f"{each.kind}:{each.call}" for each in results)
    return f"{summary} successful_calls={dict(sorted(counts.items()))}"
