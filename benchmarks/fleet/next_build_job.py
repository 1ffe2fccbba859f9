"""The job that compares the delivery of a build with that of its successor."""

import dataclasses
import random
from pathlib import Path

from fleet.copy_jobs import MIB, Command, run_commands
from fleet.machine import Machine

MAX_MEMBER_SIZE = 512 * 1024


@dataclasses.dataclass
class NextBuildJob:
    """One mount publishes an archive and all read it; then again with `percent` of it changed."""

    archive_mib: int = 256
    percent: float = 2
    timeout: float = 300

    def write_archive(self, path: Path, seed: str, is_changed: bool) -> int:
        """Returns the size of the new bytes. A changed member has another size too."""
        selector = random.Random(seed)
        new_size = index = 0
        with path.open("wb") as archive:
            while archive.tell() < self.archive_mib * MIB:
                is_replaced = is_changed and selector.uniform(0, 100) < self.percent
                generator = random.Random(f"{seed}-{index}-{is_replaced}")
                size = archive.write(generator.randbytes(generator.randint(1, MAX_MEMBER_SIZE)))
                new_size += size if is_replaced or not is_changed else 0
                index += 1
        return new_size

    def run_phases(self, machine: Machine) -> None:
        name = machine.make_unique_name()
        source, publishers = machine.scratch_directory / name, machine.select_mounts(1)
        builds = ("first", "second")
        for build in builds:
            new_size = self.write_archive(source, name, build == "second") if machine.mounts else 0
            writes = [
                Command("cp {0} {1}", (source, path / f"{name}-{build}"), 1, source.stat().st_size)
                for path in publishers
            ]
            run_commands(machine, f"publish-{build}", self.timeout, writes)
            reads = [
                Command("cmp {0} {1} >&2", (source, each.path / f"{name}-{build}"), 0, 0, new_size)
                for each in machine.mounts
            ]
            run_commands(machine, f"fetch-{build}", self.timeout, reads)
        deletions = [
            Command("rm {0} {1}", [path / f"{name}-{build}" for build in builds], len(builds))
            for path in publishers
        ]
        run_commands(machine, "delete", self.timeout, deletions)
        source.unlink(missing_ok=True)
