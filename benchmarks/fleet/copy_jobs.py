"""The jobs that run `cp`, `dd` and `rm` on the mounts."""

import dataclasses
import os
import random
import shlex
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path

from fleet.machine import Machine, Outcome, map_in_parallel, time_command
from harness.source_tree import SourceTree

MIB = 1 << 20
PUBLISH_COMMAND = "cp -r {0} {1}.staging && mv {1}.staging {1}"


@dataclasses.dataclass(frozen=True)
class Command:
    """A shell command, and the least work that it needs."""

    template: str
    paths: Sequence[Path]
    commit_count: int = 0  # Durable calls, which the command makes one after another.
    written_bytes: int = 0
    read_bytes: int = 0

    def run_timed(self, timeout: float) -> Outcome:
        text = self.template.format(*(shlex.quote(str(path)) for path in self.paths))
        return time_command(text, timeout) | {
            "commit_count": self.commit_count,
            "written_bytes": self.written_bytes,
            "read_bytes": self.read_bytes,
        }


def run_commands(
    machine: Machine,
    name: str,
    timeout: float,
    commands: list[Command],
    verify_outcome: Callable[[], None] = lambda: None,
) -> None:
    def run_all() -> Outcome:
        return {"commands": map_in_parallel(lambda each: each.run_timed(timeout), commands)}

    machine.run_phase(name, timeout, run_all, verify_outcome)


class Build(SourceTree):
    """Small files and one archive, whose incompressible contents depend only on `seed`."""

    def __init__(self, path: Path, seed: str, file_count: int, archive_mib: int) -> None:
        generator = random.Random(seed)
        path.mkdir()
        (path / "archive").write_bytes(generator.randbytes(archive_mib * MIB))
        for index in range(file_count):
            directory = path / str(index // 100) / str(index // 25)
            directory.mkdir(parents=True, exist_ok=True)
            size = min(int(generator.lognormvariate(8.3, 1.2)) + 1, MIB)
            (directory / str(index)).write_bytes(generator.randbytes(size))
        super().__init__(path)
        self.entry_count = 1 + sum(1 for _ in path.rglob("*"))

    def make_publish_command(self, destination: Path) -> Command:
        """Each entry is created, each file is written, and the root is renamed."""
        commit_count = self.entry_count + len(self.sizes) + 1
        return Command(PUBLISH_COMMAND, (self.path, destination), commit_count, sum(self.sizes))

    def make_fetch_command(self, source: Path, destination: Path) -> Command:
        return Command("cp -r {0} {1}", (source, destination), read_bytes=sum(self.sizes))

    def make_delete_command(self, path: Path) -> Command:
        return Command("rm -rf {0}", (path,), self.entry_count)


Placement = tuple[Build, Path]  # A build, and its path on one of the mounts.


def run_build_phases(
    machine: Machine, timeout: float, published: list[Placement], fetched: list[Placement]
) -> None:
    commands = [build.make_publish_command(path) for build, path in published]
    run_commands(machine, "publish", timeout, commands)

    copies = [machine.scratch_directory / f"copy-{index}" for index in range(len(fetched))]

    def verify_copies() -> None:
        for (build, _), copy in zip(fetched, copies):
            build.verify_copy(copy)

    commands = [
        build.make_fetch_command(path, copy) for (build, path), copy in zip(fetched, copies)
    ]
    run_commands(machine, "fetch", timeout, commands, verify_copies)

    commands = [build.make_delete_command(path) for build, path in published]
    run_commands(machine, "delete", timeout, commands)
    for path in machine.scratch_directory.iterdir():
        shutil.rmtree(path)


def get_other_mount(machine: Machine, index: int) -> Path:
    """Returns the successor of a mount, whose caches do not hold what that mount wrote."""
    return machine.mounts[(index + 1) % len(machine.mounts)].path


@dataclasses.dataclass
class BuildJob:
    """One mount publishes a build, all mounts fetch it, and the first deletes it."""

    files: int = 1000
    archive_mib: int = 16
    timeout: float = 60

    def run_phases(self, machine: Machine) -> None:
        name = machine.make_unique_name()
        fetched: list[Placement] = []
        if machine.mounts:
            build = Build(machine.scratch_directory / name, name, self.files, self.archive_mib)
            fetched = [(build, mount.path / name) for mount in machine.mounts]
        run_build_phases(machine, self.timeout, fetched[: len(machine.select_mounts(1))], fetched)


@dataclasses.dataclass
class PublishersJob:
    """`count` mounts each publish a build of their own. Another mount fetches each."""

    count: int = 1260
    files: int = 100
    archive_mib: int = 1
    timeout: float = 60

    def run_phases(self, machine: Machine) -> None:
        published, fetched = [], []
        for index, mount_path in enumerate(machine.select_mounts(self.count)):
            name = f"{machine.make_unique_name()}-{mount_path.name}"
            build = Build(machine.scratch_directory / name, name, self.files, self.archive_mib)
            published.append((build, mount_path / name))
            fetched.append((build, get_other_mount(machine, index) / name))
        run_build_phases(machine, self.timeout, published, fetched)


@dataclasses.dataclass
class StreamsJob:
    """`count` mounts each write a file in calls of 1 MiB. Another mount compares each."""

    count: int = 1
    mib: int = 64
    timeout: float = 60

    def run_phases(self, machine: Machine) -> None:
        size = self.mib * MIB
        writes, reads, deletions = [], [], []
        for index, mount_path in enumerate(machine.select_mounts(self.count)):
            name = f"{machine.make_unique_name()}-{mount_path.name}"
            source, path = machine.scratch_directory / name, mount_path / name
            source.write_bytes(os.urandom(size))
            writes.append(Command("dd status=none bs=1M if={0} of={1}", (source, path), 1, size))
            other_path = get_other_mount(machine, index) / name
            reads.append(Command("cmp {0} {1} >&2", (source, other_path), read_bytes=size))
            deletions.append(Command("rm {0} {1}", (source, path), 1))
        for name, commands in (("write", writes), ("read", reads), ("delete", deletions)):
            run_commands(machine, name, self.timeout, commands)
