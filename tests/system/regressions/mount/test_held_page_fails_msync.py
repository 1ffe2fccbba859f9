"""msync fails with EIO on a writable lagging mount while another host rewrites the file.

Steps: processes on two writable lagging mounts keep choosing one of two files. They truncate and
write it, append to it, or map it, overwrite it and call msync. No fault is injected.
Expected: no call fails with EIO.
With --control, all processes use one mount.
"""

import collections
import contextlib
import mmap
import multiprocessing
import os
import random
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict

pytestmark = mark_known_bug("held_page_fails_msync")

DURATION = 15
MAX_DELAY = 0.01
NAMES = ["first", "second"]
FILE_SIZES = [5, 9000, 100_000]


def store_pages(path: Path) -> None:
    # mmap raises ValueError for an empty file. readv gives EFAULT where a store would get SIGBUS.
    with (
        contextlib.suppress(ValueError),
        open(path, "r+b") as file,
        open("/dev/urandom", "rb") as source,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        os.readv(source.fileno(), [mapping])
        mapping.flush()


def append_record(path: Path) -> None:
    with open(path, "a+b", buffering=0) as file:
        file.write(b"record")


def rewrite_file(path: Path) -> None:
    with open(path, "w+b", buffering=0) as file:
        file.write(os.urandom(random.choice(FILE_SIZES)))


def count_results(root: Path) -> collections.Counter[str | None]:
    results: collections.Counter[str | None] = collections.Counter()
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        operation = random.choice([store_pages, store_pages, append_record, rewrite_file])
        results[try_call(operation, root / random.choice(NAMES))] += 1
        time.sleep(random.random() * MAX_DELAY)
    return results


def check_stores(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    roots = [mount_strict(cluster, "--writable", node="cache-1") for _ in range(2)]
    for name in NAMES:
        (roots[0] / name).write_bytes(bytes(PAGE_SIZE))
    cluster.run_client("wait", roots[1])
    worker_roots = [roots[0], roots[0 if context.is_control else 1]] * 3
    with multiprocessing.Pool(len(worker_roots)) as pool:
        counts = pool.map(count_results, worker_roots, chunksize=1)
    results = sum(counts, collections.Counter[str | None]())
    return check_behavior("EIO" not in results, f"results={dict(results)}")


@pytest.mark.parametrize("case", [Case("lagging", check_stores)], ids=str)
def test_held_page_fails_msync(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
