"""A watch of one path takes over and releases the cursors of a watch of another path.

Steps, all with the default --retention of 1 h:
1. `watch /art --once` prints a cursor.
2. `watch /builds --since CURSOR --once` starts a second consumer at that txid, and resumes 17
   times.
3. A file in /art is removed, and the masters restart one at a time, which ends their recent
   history.
4. The first consumer resumes with `watch /art --since CURSOR --once`.

Expected: step 4 reports the removal, because CURSOR is the newest cursor of the watch of /art.
With --control, the second consumer starts without --since.
"""

import json

import pytest

from regressions.support.cluster import MASTERS, Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

RESUME_COUNT = 17


def get_next_cursor(cluster: Cluster, path: str, since_txid: int | None) -> int:
    options = [] if since_txid is None else ["--since", since_txid]
    return int(
        json.loads(cluster.run_client("watch", path, "--once", *options).stdout.splitlines()[-1])[
            "txid"
        ]
    )


def check_cursor_retention(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    mount_point = cluster.mount_node()
    for name in ("art", "builds"):
        (mount_point / name).mkdir()
    (mount_point / "art/file").write_text("data")
    art_cursor = get_next_cursor(cluster, "/art", None)
    builds_cursor = None if context.is_control else art_cursor
    for index in range(RESUME_COUNT + 1):
        (mount_point / "builds" / str(index)).touch()
        builds_cursor = get_next_cursor(cluster, "/builds", builds_cursor)
    (mount_point / "art/file").unlink()
    for name in MASTERS[:3]:
        cluster.run_control("stop", name)
        cluster.run_control("start", name)
        cluster.wait_until_replicated()
    result = cluster.run_client("watch", "/art", "--since", art_cursor, "--once", check=False)
    return check_behavior(
        result.status == 0 and '"removed"' in result.stdout,
        f"watch /art --since {art_cursor}: status={result.status} {result.stderr[:110]}",
    )


@pytest.mark.parametrize(
    "case", [Case("watch_takes_cursors_of_other_path", check_cursor_retention)], ids=str
)
def test_watch_takes_cursors_of_other_path(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
