"""Times saving, listing and copying over SMB, on a mount and on a local directory in turn.

Run it as root with `scripts/benchmark smb`. It prints one JSON line for each job. The limit is
twice the median on the local directory, plus the commits that the job must wait for: one for each
SMB write, and three for each new file, whose DOS attributes and time Samba sets. Each counts with
the mean time that the masters took for a mutation during the job.
"""

import argparse
import contextlib
import dataclasses
import filecmp
import json
import os
import random
import statistics
import time
from collections.abc import Callable
from pathlib import Path

from harness.bench import add_mount_options_argument, create_argument_parser, open_temporary_cluster
from harness.cluster import Cluster
from harness.command import run_command
from harness.isolation import enter_private_namespaces
from harness.smb_client import SmbConnection
from harness.smb_server import format_example_share, run_smbd

KIB, MIB = 1 << 10, 1 << 20
LISTED_FILE_COUNT, COPIED_FILE_COUNT = 5000, 700
FILE_COMMIT_COUNT = 3
# What Samba stores with each file that it creates: the archive bit and the creation time.
DOS_ATTRIBUTES = bytes.fromhex("00000500050000001100000020000000311b727619a1dd01")
LOCAL_SHARE = """[local]
path = {path}
read only = no
vfs objects = fruit streams_xattr
oplocks = no
level2 oplocks = no
"""


@dataclasses.dataclass(frozen=True)
class Target:
    share: str
    path: Path
    client_directory: Path

    def run_client(self, commands: str) -> str:
        options = ["-s", "/dev/null", "-U", "guest%", "-c", commands]
        result = run_command(
            "smbclient", f"//127.0.0.1/{self.share}", *options, cwd=self.client_directory
        )
        assert "NT_STATUS" not in result.stdout + result.stderr, result
        return result.stdout


Check = Callable[[], bool]


@dataclasses.dataclass(frozen=True)
class Job:
    name: str
    commit_count: int
    run: Callable[[Target, str], Check]  # Takes an unused name. Its result checks the outcome.


def make_save_job(size: int, write_size: int) -> Job:
    contents = [os.urandom(size)]

    def check_file(path: Path) -> bool:
        is_equal = path.read_bytes() == contents[0]
        contents[0] = os.urandom(size)  # The cluster would store repeated bytes as references.
        return is_equal

    def save_file(target: Target, name: str) -> Check:
        data = contents[0]
        connection = SmbConnection("127.0.0.1", "guest", "", share=target.share)
        handle = connection.open_exclusively(name)
        for offset in range(0, size, write_size):
            connection.write_data(handle, data[offset : offset + write_size], offset)
        connection.close_file(handle)
        return lambda: check_file(target.path / name)

    name = f"save {size // MIB} MiB in writes of {write_size // KIB} KiB"
    return Job(name, FILE_COMMIT_COUNT + size // write_size, save_file)


def has_source_files(target: Target, directory: Path) -> bool:
    source = target.client_directory / "source"
    equal_names = filecmp.cmpfiles(source, directory, os.listdir(source), shallow=False)[0]
    return len(equal_names) == COPIED_FILE_COUNT


def make_list_job(directory_name: str) -> Job:
    def list_files(target: Target, _: str) -> Check:
        output = target.run_client(f"ls {directory_name}/*")
        return lambda: output.count("frame-") == LISTED_FILE_COUNT

    return Job(f"list {LISTED_FILE_COUNT} files from {directory_name}", 0, list_files)


def upload_files(target: Target, name: str) -> Check:
    target.run_client(f"mkdir {name}; cd {name}; lcd source; prompt; mput *")
    return lambda: has_source_files(target, target.path / name)


def download_files(target: Target, name: str) -> Check:
    directory = target.client_directory / f"{target.share}-{name}"
    directory.mkdir()
    target.run_client(f"cd source; lcd {directory.name}; prompt; mget *")
    return lambda: has_source_files(target, directory)


def create_inputs(cluster: Cluster, targets: list[Target]) -> None:
    directory = targets[0].client_directory
    for name in ("source", "linux", "windows"):
        (directory / name).mkdir()
    for index in range(COPIED_FILE_COUNT):
        size = min(int(random.lognormvariate(10, 1.5)) + 1, MIB)
        (directory / f"source/asset-{index}").write_bytes(os.urandom(size))
    for index in range(LISTED_FILE_COUNT):
        (directory / f"linux/frame-{index}").touch()
        (directory / f"windows/frame-{index}").touch()
        os.setxattr(directory / f"windows/frame-{index}", "user.DOSATTRIB", DOS_ATTRIBUTES)
    for name in ("source", "linux", "windows"):
        cluster.run_client_command("sync", directory / name, f"quorumfs:/{name}")
        run_command("cp", "-a", directory / name, targets[0].path)


def sum_metrics(cluster: Cluster) -> list[float]:
    nodes = [node for node in cluster.get_statuses().values() if node.role == "master"]
    names = ("mutations_total", "mutation_seconds_total", "queries_total")
    return [sum(node.metrics.get(name, 0) for node in nodes) for name in names]


def measure_job(cluster: Cluster, targets: list[Target], job: Job, names: list[str]) -> None:
    seconds: dict[str, list[float]] = {target.share: [] for target in targets}
    totals = [0.0] * 3
    for name in names:
        for target in targets:
            before, start_time = sum_metrics(cluster), time.monotonic()
            is_correct = job.run(target, name)
            seconds[target.share].append(round(time.monotonic() - start_time, 3))
            if target.share == "studio":
                totals = [a + b - c for a, b, c in zip(totals, sum_metrics(cluster), before)]
            assert is_correct(), f"wrong result: job={job.name} share={target.share}"
    mutation_count, mutation_seconds, query_count = totals
    commit_seconds = job.commit_count * mutation_seconds / max(mutation_count, 1)
    summary = {
        "job": job.name,
        "local_seconds": seconds["local"],
        "mount_seconds": seconds["studio"],
        "limit_seconds": round(2 * statistics.median(seconds["local"]) + commit_seconds, 3),
        "required_commits": job.commit_count,
        "mutations": round(mutation_count / len(names)),
        "master_queries": round(query_count / len(names)),
    }
    print(json.dumps(summary), flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--setting", action="append", default=[], help="a line for both shares")
    add_mount_options_argument(parser)
    parser.set_defaults(mount_options=["--exact-names", "--local-lock-tests"])
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    enter_private_namespaces(arguments.scratch_directory)
    jobs = [
        make_save_job(16 * MIB, 4 * KIB),
        make_save_job(64 * MIB, 64 * KIB),
        make_save_job(64 * MIB, MIB),
        make_list_job("linux"),
        make_list_job("windows"),
        Job(
            f"upload {COPIED_FILE_COUNT} files",
            (FILE_COMMIT_COUNT + 1) * COPIED_FILE_COUNT,
            upload_files,
        ),
        Job(f"download {COPIED_FILE_COUNT} files", 0, download_files),
    ]
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(open_temporary_cluster(arguments.scratch_directory))
        directory = cluster.directory.parent
        directory.chmod(0o755)
        cluster.start_all_nodes(slaves=0, caches=1)
        mount = cluster.mount_node(None, "--hard", *arguments.mount_options)
        targets = [Target("local", directory / "local", directory)]
        targets.append(Target("studio", mount.path, directory))
        targets[0].path.mkdir()
        targets[0].path.chmod(0o777)
        create_inputs(cluster, targets)
        sections = [LOCAL_SHARE.format(path=targets[0].path), format_example_share(mount.path)]
        shares = "".join("\n".join([section, *arguments.setting, ""]) for section in sections)
        cleanup.enter_context(run_smbd(shares, directory / "samba", 445))
        for index, job in enumerate(jobs):
            names = [f"output-{index}-{repeat}" for repeat in range(arguments.repeats)]
            measure_job(cluster, targets, job, names)


if __name__ == "__main__":
    main()
