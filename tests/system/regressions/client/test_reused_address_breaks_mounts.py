"""A running mount must keep working after removed masters' addresses were given to nodes with
other names.

Steps:
1. Start three masters, and mount through master-1.
2. Add three new masters, and remove and stop the three old ones. The mount still works.
3. Give the addresses of the old masters to three new caches with `init`, and start those.
4. While `status` says Healthy, create and read a file through the mount every second.

Expected: every call succeeds. It is also right if `init` refuses the addresses.
The control does not start the caches.
"""

import collections
import time

import pytest

from regressions.support.cluster import MASTERS, Cluster, run_command, try_call
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case
from regressions.support.nodes import (
    add_master,
    get_status_summary,
    start_nodes,
    stop_nodes,
    write_new_file,
)

ROUND_COUNT = 25


def check_reused_addresses(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    mount_point = cluster.mount_node("master-1")
    old_masters = MASTERS[:3]
    for name in old_masters:
        add_master(cluster)
        cluster.run_client("node", "remove", name)
        stop_nodes(cluster, name)
        write_new_file(mount_point / name, b"data")

    config_path = cluster.directory / "cluster.toml"
    config, caches = config_path.read_text(), [
        name.replace("master", "cache") for name in old_masters
    ]
    for master, cache in zip(old_masters, caches):
        config = config.replace(
            f'name = "{master}"\nrole = "master"', f'name = "{cache}"\nrole = "cache"'
        )
    config_path.write_text(config)
    result = run_command(
        BINARY,
        "init",
        "--config",
        config_path,
        "--output-directory",
        cluster.directory,
        check=False,
    )
    if result.status:
        assert "address" in result.stderr, result
        return f"init refused the addresses: {result}"
    if not context.is_control:
        start_nodes(cluster, *caches)

    errors: collections.Counter[str] = collections.Counter()
    for index in range(ROUND_COUNT):
        time.sleep(1)
        results = [
            try_call(write_new_file, mount_point / f"file-{index}", b"data"),
            try_call((mount_point / "master-1").read_bytes),
        ]
        errors.update(result for result in results if isinstance(result, str))
    return check_behavior(
        not errors,
        f"errors={dict(errors)} call_count={2 * ROUND_COUNT} "
        f"status={get_status_summary(cluster)[:40]!r}",
    )


@pytest.mark.parametrize(
    "case", [Case("reused_address_breaks_mounts", check_reused_addresses, timeout=170)], ids=str
)
def test_reused_address_breaks_mounts(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
