"""The resident memory of a mount daemon."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, Mount, run_command
from harness.process import read_process_counter

pytestmark = pytest.mark.slow

MIB = 1 << 20
FILE_COUNT = 250_000
MEMORY_LIMIT = 64 * MIB
DEFAULT_MEMORY_LIMIT = 256 * MIB
MAX_FIXED_MEMORY = 64 * MIB  # Code, threads and connections; see docs/caching.md.


@pytest.fixture
def limited_mount(cluster: Cluster) -> Mount:
    config_path = cluster.config_path.with_name("limited.toml")
    config_path.write_text(f"memory_limit = {MEMORY_LIMIT}\n{cluster.config_path.read_text()}")
    return cluster.mount_node("master-2", config_path=config_path)


def get_peak_memory(mount: Mount) -> int:
    return read_process_counter(mount.daemon.pid, "status", "VmHWM") * 1024


def populate_volume(cluster: Cluster) -> None:
    cluster.run_client_command(
        "bench", "studio", "--populate-only", "--files", FILE_COUNT, "--size-divisor", 10_000
    )


@pytest.mark.fsync_bound
def test_memory_levels_off_under_repeated_find(cluster: Cluster, limited_mount: Mount) -> None:
    populate_volume(cluster)
    writer_root = cluster.mount_node("master-1").path

    def find_files(*tests: str) -> list[str]:
        result = run_command("find", limited_mount.path, "-type", "f", *tests, "-printf", r"%P\n")
        return result.stdout.splitlines()

    # This fills the entry cache. During the later passes, its size depends on the recalls' timing.
    paths = find_files("(", "!", "-name", "*3.dat", "-o", "-links", "1", ")")
    assert len(paths) >= FILE_COUNT
    changed_paths = itertools.cycle(paths)
    peak_sizes = []
    with ThreadPoolExecutor(1) as pool:
        for pass_index in range(3):
            # Each pass lists every file, and calls stat on a different subset.
            search = pool.submit(find_files, "-name", f"*{pass_index}.dat", "-links", "1")
            while not search.done():
                (writer_root / next(changed_paths)).write_bytes(os.urandom(100))
            assert len(search.result()) > FILE_COUNT / 20
            peak_sizes.append(get_peak_memory(limited_mount))
    print(f"{peak_sizes=}")
    assert peak_sizes[-1] < min(peak_sizes[0] + 4 * MIB, MAX_FIXED_MEMORY)


def stream_files(mount: Mount) -> None:
    block = os.urandom(MIB)
    thread_count, block_count = 32, 16

    def write_and_read(index: int) -> None:
        with (mount.path / str(index)).open("w+b", buffering=0) as file:
            for _ in range(block_count):
                file.write(block)
            file.seek(0)
            assert all(file.read(MIB) == block for _ in range(block_count))

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(write_and_read, range(thread_count)))


def test_file_data_stays_within_the_memory_limit(limited_mount: Mount) -> None:
    stream_files(limited_mount)
    assert get_peak_memory(limited_mount) < MEMORY_LIMIT + MAX_FIXED_MEMORY


def test_names_and_file_data_together_stay_within_the_default_limit(cluster: Cluster) -> None:
    populate_volume(cluster)
    mount = cluster.mount_node("slave-1", "--writable")
    assert run_command("find", mount.path, "-links", "1").stdout.count("\n") >= FILE_COUNT
    stream_files(mount)
    assert get_peak_memory(mount) < DEFAULT_MEMORY_LIMIT + MAX_FIXED_MEMORY
