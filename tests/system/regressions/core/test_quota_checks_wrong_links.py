"""The check of hard links into a quota misses a moved directory, and refuses inner links.

/limited has a quota of 1 MiB, and /asset has 5 MiB.
- moved_directory: link /asset into /directory, move that into /limited, and unlink /asset.
  Expected: a call fails, or the usage stays within the quota. Control: move the link itself.
- inner_link: /limited/build/asset is a link of /asset from before the quota was set. Publish one
  small file with `sync --atomic`, which keeps that link.
  Expected: status 0, as without `--atomic`. Control: without `--atomic`.
"""

import os

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MIB, create_directory, try_call
from regressions.support.copying import start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("quota_checks_wrong_links", "moved_directory", is_deterministic=True)


def check_moved_directory(context: Context) -> str:
    cluster = start_cluster(context)
    root = cluster.mount_node()
    limited = create_directory(root / "limited")
    cluster.run_client("quota", "set", "/limited", "--size", "1MiB")
    (root / "asset").write_bytes(os.urandom(5 * MIB))
    link_path = create_directory(root / "directory") / "asset"
    os.link(root / "asset", link_path)
    try_call(os.rename, link_path if context.is_control else link_path.parent, limited / "moved")
    (root / "asset").unlink()
    byte_count = int(os.getxattr(limited, "quorumfs.byte_count"))
    return check_behavior(byte_count <= MIB, f"byte_count={byte_count} max_bytes={MIB}")


def check_inner_link(context: Context) -> str:
    cluster = start_cluster(context)
    root = cluster.mount_node()
    (root / "asset").write_bytes(os.urandom(5 * MIB))
    os.link(root / "asset", create_directory(root / "limited/build") / "asset")
    cluster.run_client("quota", "set", "/limited", "--size", "1MiB")
    source = write_files(context.directory / "source", {"file": "data"})
    options = [] if context.is_control else ["--atomic"]
    result = cluster.run_client("sync", *options, source, "quorumfs:/limited/build", check=False)
    return check_behavior(result.status == 0, str(result))


@pytest.mark.parametrize(
    "case",
    [Case("moved_directory", check_moved_directory), Case("inner_link", check_inner_link)],
    ids=str,
)
def test_quota_checks_wrong_links(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
