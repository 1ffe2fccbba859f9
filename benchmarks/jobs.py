"""Times the jobs of users, with ordinary programs, on any mounted filesystem.

Run it as `scripts/benchmark jobs`. Without --writer, it starts a local cluster. It verifies the
outcome of each command, and prints one JSON line for it. With --writeback-metadata each line has
that label, and each time includes the wait until the command's changes are durable.
"""

import argparse
import collections
import contextlib
import json
import os
import resource
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness import BINARY, Cluster, run_command, wait_until
from harness.bench import add_mount_options_argument, create_argument_parser, open_cluster
from harness.command import Argument
from harness.process import get_cpu_seconds
from harness.program_trees import (
    GAME_COMMAND,
    GIT_COMMAND,
    create_game_tree,
    create_include_tree,
    create_repository_tree,
    get_compiler_command,
    is_game_installed,
)
from harness.source_tree import (
    SourceTree,
    create_header_tree,
    create_large_file_tree,
    create_uneven_tree,
)
from harness.upcalls import UpcallCounter

# The delay between writing a tree and the job that reads it, so that the tree counts as unchanging.
SETTLE_SECONDS = 3
COMMAND_TIMEOUT_SECONDS = 3600
RUNS = ("first", "again")


class Filesystem:
    """One directory as the writer's mount and the readers' mounts show it."""

    def __init__(self, writer: Path, readers: dict[str, Path], cluster: Cluster | None) -> None:
        self.writer = writer
        self.readers = readers
        self.cluster = cluster
        self.upcalls = UpcallCounter()
        self.stages_changes = False
        self.reader_prefix: list[Argument] = []  # Of each command that reads a published tree.

    def wait_for_changes(self) -> None:
        if self.stages_changes:
            descriptor = os.open(self.writer, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)

    def read_costs(self) -> collections.Counter[str]:
        """Returns the request counts and CPU milliseconds of the local cluster, if there is one."""
        costs: collections.Counter[str] = collections.Counter()
        if not self.cluster:
            return costs
        for node in self.cluster.get_statuses().values():
            assert node.pid is not None, f"node has stopped: name={node.name}"
            costs["queries"] += int(node.metrics.get("queries_total", 0))
            costs["commits"] += int(node.metrics.get("mutations_total", 0))
            costs["nodes"] += round(get_cpu_seconds(node.pid) * 1000)
        for mount in self.cluster.mounts:
            costs["mounts"] += round(get_cpu_seconds(mount.daemon.pid) * 1000)
        return costs


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


class Job:
    """One job on one tree. `path`, on the writer's mount, and `local_path` do not exist yet."""

    def __init__(self, name: str, tree: SourceTree, filesystem: Filesystem) -> None:
        self.name = name
        self.tree = tree
        self.filesystem = filesystem
        self.path = filesystem.writer / f"{tree.path.name}-{name}"
        self.cluster_path = f"quorumfs:/{self.path.name}"
        self.local_path = tree.path.with_name(self.path.name)

    def publish_tree(
        self, finish_tree: Callable[[Path], object] = lambda path: None
    ) -> dict[str, Path]:
        """Writes the tree to `path`. Returns its path on each reader, which has not read it yet."""
        self.tree.copy_to(self.path)
        finish_tree(self.path)
        marker = self.path.with_suffix(".complete")
        marker.touch()
        time.sleep(SETTLE_SECONDS)
        for reader in self.filesystem.readers.values():
            wait_until((reader / marker.name).exists, f"{reader} shows {marker.name}")
        return {name: reader / self.path.name for name, reader in self.filesystem.readers.items()}

    def measure_command(self, *command: Argument, **labels: str) -> str:
        """Prints the time and the costs of `command`, with `labels`. Returns its output."""
        if "reader" in labels:
            command = (*self.filesystem.reader_prefix, *command)
        initial_costs = self.filesystem.read_costs()
        initial_upcalls = self.filesystem.upcalls.read_counts()
        initial_cpu_seconds = get_child_cpu_seconds()
        start_time = time.monotonic()
        output = run_command(*command, timeout=COMMAND_TIMEOUT_SECONDS).stdout
        self.filesystem.wait_for_changes()
        seconds = time.monotonic() - start_time
        cpu_seconds = {"program": round(get_child_cpu_seconds() - initial_cpu_seconds, 2)}
        upcalls = collections.Counter(self.filesystem.upcalls.read_counts())
        upcalls -= collections.Counter(initial_upcalls)
        costs = self.filesystem.read_costs() - initial_costs

        counts = {"upcalls": upcalls.total()} if initial_upcalls else {}
        if self.filesystem.cluster:
            counts |= {name: costs[name] for name in ("queries", "commits")}
            cpu_seconds |= {name: costs[name] / 1000 for name in ("mounts", "nodes")}
        result = {"tree": self.tree.path.name, "job": self.name} | labels
        if self.filesystem.stages_changes:
            result["mode"] = "writeback-metadata"
        measurements = {
            "seconds": round(seconds, 3),
            "per_file": self._divide_by_file_count(counts),
            "upcalls_per_file": self._divide_by_file_count(upcalls),
            "cpu_seconds": cpu_seconds,
        }
        print(json.dumps(result | measurements), flush=True)
        return output

    def _divide_by_file_count(self, counts: dict[str, int]) -> dict[str, float]:
        return {name: round(count / len(self.tree.sizes), 2) for name, count in counts.items()}


def copy_in(job: Job, *command: str) -> None:
    job.measure_command(*command, f"{job.tree.path}/", job.path)
    job.tree.verify_copy(job.path)


def extract_archive(job: Job) -> None:
    run_command("tar", "-cf", job.local_path, "-C", job.tree.path, ".")
    job.path.mkdir()
    job.measure_command("tar", "-xf", job.local_path, "-C", job.path)
    job.tree.verify_copy(job.path)


def extract_zip_archive(job: Job) -> None:
    archive = shutil.make_archive(str(job.local_path), "zip", job.tree.path)
    job.measure_command("unzip", "-q", archive, "-d", job.path)
    job.tree.verify_copy(job.path)


def clone_repository(job: Job) -> None:
    git = ["git", f"--git-dir={job.local_path}", f"--work-tree={job.tree.path}"]
    identity = ["-c", "user.name=benchmark", "-c", "user.email=benchmark@localhost"]
    run_command("git", "init", "--bare", job.local_path)
    run_command(*git, "add", "--all", timeout=COMMAND_TIMEOUT_SECONDS)
    run_command(*git, *identity, "commit", "--message=Add the tree")
    run_command(*git, "repack", "-ad", timeout=COMMAND_TIMEOUT_SECONDS)
    job.measure_command("git", "clone", "--no-local", job.local_path, job.path)
    shutil.rmtree(job.path / ".git")
    job.tree.verify_copy(job.path)


def copy_out(job: Job) -> None:
    for reader, path in job.publish_tree().items():
        # The verification comes after both passes, so that the second starts at once.
        copies = {name: job.local_path.with_suffix(f".{name}") for name in RUNS}
        for name, copy in copies.items():
            job.measure_command("cp", "-r", path, copy, reader=reader, run=name)
        for copy in copies.values():
            job.tree.verify_copy(copy)
            shutil.rmtree(copy)


def find_sizes(job: Job) -> None:
    for reader, path in job.publish_tree().items():
        output = job.measure_command("find", path, "-type", "f", "-printf", r"%s\n", reader=reader)
        assert sorted(map(int, output.split())) == job.tree.sizes, f"wrong sizes: path={path}"


def list_tree(job: Job) -> None:
    for reader, path in job.publish_tree().items():
        lines = job.measure_command("ls", "-lnR", path, reader=reader).splitlines()
        sizes = [int(line.split()[4]) for line in lines if line.startswith("-")]
        assert sorted(sizes) == job.tree.sizes, f"wrong sizes: path={path}"


def check_repository(job: Job) -> None:
    def update_index(path: Path) -> None:
        time.sleep(1)  # Git reads each file that is not older than the index.
        run_command(*GIT_COMMAND, "-C", path, "status")

    for reader, path in job.publish_tree(update_index).items():
        for run in RUNS:
            command = *GIT_COMMAND, "--no-optional-locks", "-C", path, "status", "--porcelain"
            output = job.measure_command(*command, reader=reader, run=run)
            assert not output, f"files differ from the commit: path={path} output={output}"


def compile_sources(job: Job) -> None:
    expected = run_command(*get_compiler_command(job.tree.path)).stdout
    for reader, path in job.publish_tree().items():
        for run in RUNS:
            output = job.measure_command(*get_compiler_command(path), reader=reader, run=run)
            assert output == expected, f"the assembly differs: path={path}"


def start_game(job: Job) -> None:
    for reader, path in job.publish_tree().items():
        for run in RUNS:
            variables = f"HOME={job.local_path}", f"SUPERTUXKART_DATADIR={path}"
            job.local_path.mkdir()
            job.local_path.chmod(0o777)
            output = job.measure_command("env", *variables, *GAME_COMMAND, reader=reader, run=run)
            assert f"{path}/data" in output and "profile: " in output, f"no race ran: {output}"
            shutil.rmtree(job.local_path)


def remove_tree(job: Job) -> None:
    job.publish_tree()
    job.measure_command("rm", "-rf", job.path)
    assert not job.path.exists(), f"tree still exists: path={job.path}"


def upload_tree(job: Job) -> None:
    job.measure_command(BINARY, "cp", job.tree.path, job.cluster_path)
    job.tree.verify_copy(job.path)


def download_tree(job: Job) -> None:
    run_command(BINARY, "cp", job.tree.path, job.cluster_path)
    job.measure_command(BINARY, "cp", job.cluster_path, job.local_path)
    job.tree.verify_copy(job.local_path)


def clone_tree(job: Job) -> None:
    source = f"{job.cluster_path}-source"
    run_command(BINARY, "cp", job.tree.path, source)
    job.measure_command(BINARY, "clone", source, job.cluster_path)
    job.tree.verify_copy(job.path)


JobTable = dict[str, Callable[[Job], None]]
MOUNT_JOBS: JobTable = {
    "cp-in": lambda job: copy_in(job, "cp", "-r"),
    "cp-a-in": lambda job: copy_in(job, "cp", "-a"),
    "tar-in": extract_archive,
    "rsync-in": lambda job: copy_in(job, "rsync", "-a"),
    "unzip-in": extract_zip_archive,
    "git-clone-in": clone_repository,
    "cp-out": copy_out,
    "find": find_sizes,
    "ls": list_tree,
    "rm": remove_tree,
}
CLUSTER_JOBS: JobTable = {"upload": upload_tree, "download": download_tree, "clone": clone_tree}
# Each has a tree of its own, which has the job's name.
PROGRAM_JOBS: JobTable = {
    "git-status": check_repository,
    "compile": compile_sources,
    "game": start_game,
}
JOBS = MOUNT_JOBS | PROGRAM_JOBS | CLUSTER_JOBS
LARGE_FILE_JOBS = ["cp-in", "cp-out", "upload", "download"]
TREES = ["headers", "uneven", "large"]


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--jobs", nargs="+", choices=JOBS, help="default: all that apply")
    parser.add_argument("--trees", nargs="+", choices=TREES, default=TREES)
    parser.add_argument("--files", type=int, default=3000, help="in `headers` and in `uneven`")
    parser.add_argument("--large-file-mib", type=int, default=512)
    parser.add_argument("--reader-uid", type=int, help="runs the readers' commands as this user")
    add_mount_options_argument(parser)
    parser.add_argument(
        "--writeback-metadata", action="store_true", help="the writer's mount has that option"
    )
    parser.add_argument("--writer", type=Path, help="a directory of a mounted filesystem")
    parser.add_argument(
        "--readers", type=Path, nargs="+", help="that directory on other mounts; default: --writer"
    )
    arguments = parser.parse_args()
    if not arguments.jobs:
        arguments.jobs = list(MOUNT_JOBS | PROGRAM_JOBS if arguments.writer else JOBS)
        if not is_game_installed():
            arguments.jobs.remove("game")
    if "game" in arguments.jobs and not is_game_installed():
        parser.error("the job game needs the package supertuxkart")
    if arguments.writer and CLUSTER_JOBS.keys() & arguments.jobs:
        parser.error(f"--writer excludes the jobs {', '.join(CLUSTER_JOBS)}")
    if arguments.readers and not arguments.writer:
        parser.error("--readers needs --writer")
    return arguments


def mount_cluster(cluster: Cluster, options: list[str], stages_changes: bool) -> Filesystem:
    """Gives each mount a node of its own, so that no reader warms a cache for another."""
    cluster.start_all_nodes(caches=2)
    # Both strict mounts use followers, as most clients do, whichever master was elected.
    _, writer_node, reader_node, *_ = cluster.rank_masters()
    writer_options = ["--writeback-metadata"] if stages_changes else []
    writer = cluster.mount_node(writer_node, *options, *writer_options).path
    readers = {
        "strict": cluster.mount_node(reader_node, *options).path,
        "default": cluster.mount_node("slave-1", "--strict", *options).path,
        "lagging": cluster.mount_node("cache-1", *options).path,
        "writable": cluster.mount_node("cache-2", "--writable", *options).path,
    }
    os.environ["QUORUMFS_CONFIG"] = str(cluster.config_path)
    return Filesystem(writer, readers, cluster)


def create_tree(root: Path, arguments: argparse.Namespace) -> SourceTree:
    if root.name == "large":
        return create_large_file_tree(root, arguments.large_file_mib)
    if root.name == "git-status":
        return create_repository_tree(root, arguments.files)
    if root.name in ("compile", "game"):
        return create_include_tree(root) if root.name == "compile" else create_game_tree(root)
    create = create_header_tree if root.name == "headers" else create_uneven_tree
    return create(root, arguments.files)


def uses_tree(job_name: str, tree_name: str) -> bool:
    if job_name in PROGRAM_JOBS or tree_name in PROGRAM_JOBS:
        return job_name == tree_name
    return tree_name != "large" or job_name in LARGE_FILE_JOBS


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as cleanup:

        def create_directory(parent: Path) -> Path:
            path = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            if arguments.reader_uid is not None:
                path.chmod(0o1777)
            return path

        scratch = create_directory(arguments.scratch_directory)
        if arguments.writer:
            writer = create_directory(arguments.writer)
            paths = arguments.readers or [arguments.writer]
            filesystem = Filesystem(writer, {str(path): path / writer.name for path in paths}, None)
        else:
            cluster = cleanup.enter_context(open_cluster(scratch / "cluster"))
            filesystem = mount_cluster(
                cluster, arguments.mount_options, arguments.writeback_metadata
            )
        filesystem.stages_changes = arguments.writeback_metadata
        if (uid := arguments.reader_uid) is not None:
            filesystem.reader_prefix = ["setpriv", "--reuid", uid, "--regid", uid, "--clear-groups"]
        for tree_name in dict.fromkeys([*arguments.trees, *PROGRAM_JOBS]):
            for name in dict.fromkeys(arguments.jobs):
                if uses_tree(name, tree_name):
                    # The masters would match an earlier job's data instead of storing it.
                    tree = create_tree(scratch / tree_name, arguments)
                    JOBS[name](Job(name, tree, filesystem))
                    shutil.rmtree(tree.path)


if __name__ == "__main__":
    main()
