"""The recorded cost of each test, and the cores that it reserves because of it."""

import dataclasses
from pathlib import Path

COSTS_PATH = Path(__file__).with_name("costs.tsv")
HEADER = "duration\tcpu_time\tsets_affinity\ttest"
# Each test sees this many cores, because a node starts its threads only from four.
GROUP_SIZE = 4
RESERVATIONS = (0.5, 1, 2, GROUP_SIZE)
# A test reserves at least this multiple of the cores that it used on average. A loaded machine
# records less than the test needs. See journal/test-queue.md.
HEADROOM = 3


@dataclasses.dataclass(frozen=True)
class Cost:
    duration: float
    cpu_time: float
    sets_affinity: bool

    def get_reserved_cores(self) -> float:
        if self.sets_affinity:
            return GROUP_SIZE
        needed_cores = HEADROOM * self.cpu_time / max(self.duration, 1)
        return next((cores for cores in RESERVATIONS if cores >= needed_cores), GROUP_SIZE)


# A test without a record starts early, and has its cores to itself.
UNKNOWN_COST = Cost(duration=60, cpu_time=60 * GROUP_SIZE, sets_affinity=True)


def read_costs() -> dict[str, Cost]:
    rows = (line.split("\t") for line in COSTS_PATH.read_text().splitlines()[1:])
    return {
        test_id: Cost(float(duration), float(cpu_time), sets_affinity == "1")
        for duration, cpu_time, sets_affinity, test_id in rows
    }


def write_costs(costs: dict[str, Cost]) -> None:
    rows = [
        f"{cost.duration:.1f}\t{cost.cpu_time:.1f}\t{cost.sets_affinity:d}\t{test_id}"
        for test_id, cost in sorted(costs.items())
    ]
    COSTS_PATH.write_text("\n".join([HEADER, *rows, ""]))
