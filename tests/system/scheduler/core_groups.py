"""Assigns tests to disjoint groups of cores."""

import dataclasses

from scheduler.costs import GROUP_SIZE, Cost


@dataclasses.dataclass
class CoreGroup:
    cores: list[int]
    reserved_cores: float = 0

    def get_free_cores(self) -> float:
        return len(self.cores) - self.reserved_cores

    def get_reservation(self, cost: Cost) -> float:
        cores = cost.get_reserved_cores()
        return len(self.cores) if cores == GROUP_SIZE else min(cores, len(self.cores))


def create_groups(cores: set[int]) -> list[CoreGroup]:
    """Each group has at least GROUP_SIZE cores, unless there are fewer in all."""
    ordered_cores, count = sorted(cores), max(1, len(cores) // GROUP_SIZE)
    return [
        CoreGroup(ordered_cores[index * len(cores) // count : (index + 1) * len(cores) // count])
        for index in range(count)
    ]


def get_priority(cost: Cost) -> tuple[float, float]:
    """Larger reservations start first, so that no test waits for a group to drain."""
    return cost.get_reserved_cores(), cost.duration


def find_group(groups: list[CoreGroup], cost: Cost) -> CoreGroup | None:
    """Returns the least loaded group if it has room for a test with `cost`."""
    group = max(groups, key=CoreGroup.get_free_cores)
    return group if group.get_free_cores() >= group.get_reservation(cost) else None
