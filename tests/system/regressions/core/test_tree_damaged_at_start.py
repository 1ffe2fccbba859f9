"""A master whose tree is damaged where a start reads it must stay a source for its other pages.

Steps, with three masters:
1. Create 3,000 symbolic links, more than the log holds, and a file. Stop the masters.
2. Damage the leaf of master-1 that holds the membership (first_leaf), or its manifest (manifest).
   Flip one bit in a leaf of master-2 that holds a link. Erase master-3.
3. Start the masters, and read the file.
Expected: it is readable, since each record has an intact copy. Control: master-1 stays intact.
"""

import functools
import os
import shutil

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, create_directory
from regressions.support.node_files import list_in_copy_order
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker

pytestmark = mark_known_bug("1.1", "manifest")

NAMES = MASTERS[:3]


def check_damage(damages_manifest: bool, context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--client-timeout", "10s", log_size="4MiB"
    )
    targets = [os.urandom(900).hex() for _ in range(3000)]
    source_directory = create_directory(context.directory / "source")
    for index, target in enumerate(targets):
        os.symlink(target, source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.write_file("/file", b"data")
    cluster.wait_until_replicated()
    cluster.stop_processes(*NAMES)
    tree_directories = [cluster.get_data_directory(name) / "tree" for name in NAMES]
    if not context.is_control and damages_manifest:
        for path in tree_directories[0].glob("manifest.*"):
            path.write_bytes(bytes(8) + path.read_bytes()[8:])
    elif not context.is_control:
        flip_bit_in_marker(tree_directories[0] / "pages", b"master-3")
    middle_target = targets[int(list_in_copy_order(source_directory)[1500])]
    flip_bit_in_marker(tree_directories[1] / "pages", middle_target[:64].encode())
    shutil.rmtree(cluster.get_data_directory("master-3"))
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy(15, check=False)
    contents = cluster.read_file("/file")
    return check_behavior(contents == b"data", f"contents={contents!r}")


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_damage, name == "manifest"), timeout=150)
        for name in ("first_leaf", "manifest")
    ],
    ids=str,
)
def test_tree_damaged_at_start(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
