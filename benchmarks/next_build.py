"""Publishes generations of an archive of game assets, and measures what each costs.

Run it as root with `scripts/benchmark next_build`, after `apt-get install supertuxkart-data`. Each
generation replaces some members and inserts as many, and the one before the previous is deleted.
It prints one JSON line for each generation, and a summary. The sizes are in percent of the archive.
`allowed` is twice the new bytes plus 2%. `volume` holds two generations. It, `sent` and `stored`
are after compression.
"""

import argparse
import hashlib
import io
import json
import random
import statistics
import tarfile
import time
import zipfile
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster
from harness.bench import add_mount_options_argument, create_argument_parser, open_temporary_cluster

KIB = 1024
MIB = 1024 * KIB

# Longer than the delay of the reclamation of a deleted file, and than that of a compaction.
SETTLE_SECONDS = 5


@dataclass
class Member:
    contents: bytes
    entry: bytes  # With its header, as in the archive.
    zip_info: zipfile.ZipInfo | None = None


class Archive:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.format: str = arguments.format
        self.generator = random.Random(arguments.seed)
        paths = sorted(p for p in arguments.assets.rglob("*") if p.is_file() and not p.is_symlink())
        if not paths:
            raise SystemExit(f"there are no files in {arguments.assets}")
        self.members: dict[str, Member] = {}
        for path in paths[:: arguments.stride]:
            self.put_member(str(path.relative_to(arguments.assets)), path.read_bytes())

    def put_member(self, name: str, contents: bytes) -> int:
        """Returns the size of its entry."""
        if self.format == "tar":
            header = tarfile.TarInfo(name)
            header.size = len(contents)
            padding = bytes(-len(contents) % tarfile.BLOCKSIZE)
            member = Member(contents, header.tobuf(tarfile.GNU_FORMAT) + contents + padding)
        else:
            output, info = io.BytesIO(), zipfile.ZipInfo(name)
            with zipfile.ZipFile(output, "w") as archive:
                archive.writestr(info, contents, zipfile.ZIP_DEFLATED, compresslevel=1)
                member = Member(contents, output.getvalue(), info)
        self.members[name] = member
        return len(member.entry)

    def change_members(self, percentage: float, generation: int) -> int:
        """Returns the size of the new entries. Each shares no bytes with any older one."""
        count = max(1, round(len(self.members) * percentage / 100))
        new_size = 0
        for index, name in enumerate(self.generator.sample(sorted(self.members), count)):
            substitution = bytes(self.generator.sample(range(256), 256))
            contents = self.members[name].contents.translate(substitution)
            contents = contents[: round(len(contents) * self.generator.uniform(0.9, 1))]
            new_size += self.put_member(f"{name}.{generation}" if index % 2 else name, contents)
        return new_size

    def encode(self) -> bytes:
        members = [self.members[name] for name in sorted(self.members)]
        if self.format == "tar":
            return b"".join([*(member.entry for member in members), bytes(2 * tarfile.BLOCKSIZE)])
        output = io.BytesIO()
        with zipfile.ZipFile(output, "w") as archive:
            for member in members:
                assert member.zip_info is not None
                member.zip_info.header_offset = output.tell()
                output.write(member.entry)
                archive.filelist.append(member.zip_info)
            archive.start_dir = output.tell()
        return output.getvalue()


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--assets", type=Path, default=Path("/usr/share/games/supertuxkart"))
    parser.add_argument("--stride", type=int, default=1, help="uses every Nth file of --assets")
    parser.add_argument("--format", choices=["tar", "zip"], default="tar")
    parser.add_argument("--percent", type=float, default=2, help="of the members that change")
    parser.add_argument("--generations", type=int, default=3, help="after the first")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tool", choices=["mount", "cp", "sync"], default="mount")
    parser.add_argument("--write-kib", type=int, default=1024, help="of each write to the mount")
    parser.add_argument("--no-matching", action="store_true")
    parser.add_argument("--no-reads", action="store_true", help="only publishes, as 0.3.0 can")
    add_mount_options_argument(parser)
    return parser.parse_args()


def sum_metric(cluster: Cluster, name: str) -> int:
    return int(sum(node.metrics.get(name, 0) for node in cluster.get_statuses().values()))


def get_used_size(cluster: Cluster) -> int:
    usage = json.loads(cluster.run_client_command("status", "--json").stdout)["usage"]
    return int(usage["live_bytes"] + usage["reclaimable_bytes"])


def wait_for_constant_usage(cluster: Cluster) -> None:
    previous_size, size = -1, get_used_size(cluster)
    while size != previous_size:
        time.sleep(SETTLE_SECONDS)
        previous_size, size = size, get_used_size(cluster)


def publish_archive(
    cluster: Cluster, arguments: argparse.Namespace, contents: bytes, directory: Path
) -> float:
    """Creates `directory` of a mount with the archive, and returns the seconds that it took."""
    if arguments.tool == "mount":
        directory.mkdir()
        write_size = arguments.write_kib * KIB
        start_time = time.monotonic()
        with (directory / "archive").open("wb", buffering=0) as output:
            for offset in range(0, len(contents), write_size):
                output.write(memoryview(contents)[offset : offset + write_size])
        return time.monotonic() - start_time
    source = cluster.directory / "source"
    source.mkdir(exist_ok=True)
    (source / "archive").write_bytes(contents)
    start_time = time.monotonic()
    cluster.run_client_command(arguments.tool, source, f"quorumfs:/{directory.name}")
    return time.monotonic() - start_time


def count_fetched_bytes(cluster: Cluster, generation: int, contents: bytes, *options: str) -> int:
    """Reads and checks a generation through a new mount."""
    initial_size = sum_metric(cluster, "chunk_read_bytes_total")
    mount = cluster.mount_node(None, *options)
    with (mount.path / str(generation) / "archive").open("rb") as archive:
        assert hashlib.file_digest(archive, "sha1").digest() == hashlib.sha1(contents).digest()
    mount.unmount()
    return sum_metric(cluster, "chunk_read_bytes_total") - initial_size


def measure_generations(cluster: Cluster, arguments: argparse.Namespace) -> None:
    archive = Archive(arguments)
    cluster.start_all_nodes(
        slaves=0, caches=0, **({"match_index_size": 0} if arguments.no_matching else {})
    )
    root = cluster.mount_node(None, *arguments.mount_options).path
    cache_option = f"--disk-cache={cluster.directory / 'disk-cache'}"
    rows: list[dict[str, float]] = []
    for generation in range(arguments.generations + 1):
        new_size = archive.change_members(arguments.percent, generation) if generation else 0
        contents = archive.encode()
        if generation >= 2:
            cluster.run_client_command("rm", "--recursive", f"/{generation - 2}")
        wait_for_constant_usage(cluster)
        initial_sent_size = sum_metric(cluster, "written_bytes_total")
        seconds = publish_archive(cluster, arguments, contents, root / str(generation))
        sizes = {"new": new_size or len(contents)}
        sizes["sent"] = sum_metric(cluster, "written_bytes_total") - initial_sent_size
        sizes["allowed"] = 2 * sizes["new"] + len(contents) // 50
        sizes["volume"] = get_used_size(cluster)
        if not arguments.no_reads:
            usage = cluster.run_client_command("du", "--unique", "--json", f"/{generation}").stdout
            sizes["stored"] = json.loads(usage)["directories"][0]["unique_bytes"]
            sizes["fetched"] = count_fetched_bytes(cluster, generation, contents, cache_option)
            if generation == arguments.generations:
                sizes["cold_read"] = count_fetched_bytes(cluster, generation, contents)
        row = {"generation": generation, "mb": round(len(contents) / 1e6)}
        row["mb_per_second"] = round(len(contents) / seconds / 1e6)
        rows.append(row | {key: round(100 * n / len(contents), 2) for key, n in sizes.items()})
        print(json.dumps(rows[-1]), flush=True)
    if later_rows := rows[1:]:
        summary = {"mb_per_second": statistics.median(row["mb_per_second"] for row in later_rows)}
        for key in sorted({"new", "stored", "fetched"} & later_rows[0].keys()):
            summary[f"mean_{key}"] = round(statistics.mean(row[key] for row in later_rows), 2)
            if key != "new":
                ratio = max(row[key] / row["allowed"] for row in later_rows)
                summary[f"max_{key}_to_allowed"] = round(ratio, 2)
        print(json.dumps(summary))


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        measure_generations(cluster, arguments)


if __name__ == "__main__":
    main()
