"""A leaf that no running node can supply must fail only the calls that need it.

Steps:
1. Write 3,000 files of 500 bytes to /old, and the file /intact. Stop the masters.
2. Flip one bit in the leaf that holds one of the 3,000 files, on each master.
3. Start the masters. /intact is readable, and a new file can be written.
4. Run `quorumfs rm --recursive /old`, which may fail.
5. Read /intact and write a new file.
Expected: step 5 works. Control: step 4 is omitted.
"""

import functools

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, create_directory
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("damaged_leaf_stops_volume")


def make_contents(file_index: int) -> bytes:
    return f"marker-{file_index:05}-".encode().ljust(500, b"x")


def check_other_calls(master_count: int, context: Context) -> str:
    names = MASTERS[:master_count]
    cluster = OperatedCluster(context).start_nodes(
        "--masters", master_count, "--client-timeout", "3s"
    )
    source_directory = create_directory(context.directory / "source")
    for index in range(3000):
        (source_directory / str(index)).write_bytes(make_contents(index))
    cluster.run_client("cp", source_directory, "quorumfs:/old")
    cluster.write_file("/intact", b"data")
    cluster.wait_until_replicated()
    cluster.stop_processes(*names)
    for name in names:
        flip_bit_in_marker(cluster.get_data_directory(name) / "tree/pages", make_contents(1500))
    cluster.start_processes(*names)
    cluster.wait_until_healthy(10, check=False)
    assert cluster.read_file("/intact") == b"data"
    cluster.write_file("/before", b"data")
    if not context.is_control:
        cluster.run_client("rm", "--recursive", "/old", check=False)
    is_writable = cluster.poll_until_writable(8)
    contents = cluster.read_file("/intact")
    return check_behavior(
        is_writable and contents == b"data",
        f"is_writable={is_writable} contents={contents!r} {cluster.get_status_summary()}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("one_master", functools.partial(check_other_calls, 1), 120),
        Case("three_masters", functools.partial(check_other_calls, 3), 120),
    ],
    ids=str,
)
def test_damaged_leaf_stops_volume(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
