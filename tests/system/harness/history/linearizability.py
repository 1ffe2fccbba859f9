"""Searches for a sequential order of the operations on one key.

This is the search of Wing and Gong with memoization. Each worker's operations are already ordered,
so a set of linearized operations is one index per worker, plus the indeterminate ones in it.
"""

import collections
import heapq
import itertools
import math
from collections.abc import Hashable, Iterator
from typing import NamedTuple

from harness.history.models import apply_operation, get_initial_state
from harness.history.operation import Operation

MAX_DESCRIPTION_LINE_COUNT = 20


class Prefix(NamedTuple):
    """The start of a sequential order."""

    indexes: tuple[int, ...]  # Of each worker's next operation.
    state: Hashable
    indeterminate_mask: int


class Search:
    def __init__(self, operations: list[Operation]) -> None:
        """`operations` is not empty, and has each worker's operations in program order."""
        by_worker = collections.defaultdict(list)
        for operation in operations:
            if operation.has_result:
                by_worker[operation.worker].append(operation)
        self.sequences = list(by_worker.values())
        # A write that nobody read can be taken as never applied.
        read_values = {operation.result for operation in operations if operation.kind == "read"}
        self.indeterminate = [
            operation
            for operation in operations
            if operation.is_indeterminate
            and (operation.kind != "write" or operation.argument in read_values)
        ]
        self.empty_prefix = Prefix((0,) * len(self.sequences), get_initial_state(operations[0]), 0)

    def find_violation(self) -> str | None:
        """Describes where the longest sequential order ends, unless it has every operation."""
        longest = self.empty_prefix
        visited_masks = collections.defaultdict[Hashable, list[int]](list)
        serial_numbers = itertools.count(1)
        queue = [(0, 0, self.empty_prefix)]
        while queue:
            prefix = heapq.heappop(queue)[-1]
            # Unused indeterminate operations only add choices, so a subset makes this redundant.
            masks = visited_masks[prefix.indexes, prefix.state]
            if any(mask & ~prefix.indeterminate_mask == 0 for mask in masks):
                continue
            masks.append(prefix.indeterminate_mask)
            if sum(prefix.indexes) == sum(map(len, self.sequences)):
                return None
            longest = max(longest, prefix, key=lambda each: sum(each.indexes))
            for successor in self._extend_prefix(prefix):
                priority = successor.indeterminate_mask.bit_count()
                heapq.heappush(queue, (priority, -next(serial_numbers), successor))
        return self._describe_prefix(longest)

    def _describe_prefix(self, prefix: Prefix) -> str:
        remaining = (sequence[index:] for sequence, index in zip(self.sequences, prefix.indexes))
        blocked = min(itertools.chain(*remaining), key=lambda operation: operation.end_time)
        lines = [f"state={prefix.state} contradicts {blocked}", "concurrent mutations:"]
        for operation in itertools.chain(*self.sequences, self.indeterminate):
            is_finished = operation.has_result and operation.end_time < blocked.start_time
            may_change = operation.is_acknowledged or operation.is_indeterminate
            if may_change and not is_finished and operation.start_time <= blocked.end_time:
                lines.append(str(operation))
        return "\n  ".join(lines[:MAX_DESCRIPTION_LINE_COUNT])

    def _get_heads(self, prefix: Prefix) -> dict[int, Operation]:
        """Returns the operations that real time allows next, by the index of their worker."""
        heads = {
            worker_index: sequence[index]
            for worker_index, (sequence, index) in enumerate(zip(self.sequences, prefix.indexes))
            if index < len(sequence)
        }
        deadline = min(head.end_time for head in heads.values())
        return {index: head for index, head in heads.items() if head.start_time <= deadline}

    def _extend_prefix(self, prefix: Prefix) -> list[Prefix]:
        """The most likely successor comes last."""
        heads = self._get_heads(prefix)
        successors = []
        for worker_index, head in sorted(heads.items(), key=lambda item: -item[1].end_time):
            state = apply_operation(prefix.state, head)
            if state is None:
                continue
            indexes = list(prefix.indexes)
            indexes[worker_index] += 1
            successor = Prefix(tuple(indexes), state, prefix.indeterminate_mask)
            if state == prefix.state and not head.is_acknowledged:
                return [successor]  # Postponing a read that fits now cannot help.
            successors.append(successor)
        deadline = min((head.end_time for head in heads.values()), default=-math.inf)
        return [*self._apply_indeterminate(prefix, deadline), *successors]

    def _apply_indeterminate(self, prefix: Prefix, deadline: float) -> Iterator[Prefix]:
        calls = set()  # Equal calls that have both started are interchangeable.
        for index, operation in enumerate(self.indeterminate):
            call = operation.kind, str(operation.argument)
            mask = prefix.indeterminate_mask | 1 << index
            if mask == prefix.indeterminate_mask or operation.start_time > deadline:
                continue
            state = None if call in calls else apply_operation(prefix.state, operation)
            calls.add(call)
            if state is not None:
                yield Prefix(prefix.indexes, state, mask)
