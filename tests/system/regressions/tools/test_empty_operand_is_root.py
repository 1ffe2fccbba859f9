"""An empty operand, as from an unset shell variable, must not name the root of the volume.

Steps: `quorumfs clone /template/. ""` (clone), or `quorumfs quota set "" --size 1MiB` (quota).
Expected: the command fails, as `cp -a` and `quorumfs cp` do. /settings keeps its contents, and
writes still succeed. Control: the operand is /project.
"""

from pathlib import Path

import pytest

from regressions.support.cluster import MIB, Cluster, create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster


def create_volume(context: Context) -> tuple[Cluster, Path, str]:
    """Returns the cluster, a mount and the operand."""
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    create_directory(mount / "project")
    return cluster, mount, "/project" if context.is_control else ""


def clone_template(context: Context) -> str:
    cluster, mount, operand = create_volume(context)
    (mount / "settings").write_text("original")
    (create_directory(mount / "template") / "settings").write_text("template")
    (mount / "template").chmod(0o700)
    result = cluster.run_client("clone", "/template/.", operand, check=context.is_control)
    contents = (mount / "settings").read_text()
    return check_behavior(
        contents == "original", f"{result} /settings={contents} root_mode={mount.stat().st_mode:o}"
    )


def set_quota(context: Context) -> str:
    cluster, mount, operand = create_volume(context)
    result = cluster.run_client("quota", "set", operand, "--size", "1MiB", check=context.is_control)
    write_result = try_call((mount / "file").write_bytes, bytes(4 * MIB))
    return check_behavior(write_result == 4 * MIB, f"{result} write_result={write_result}")


@pytest.mark.parametrize("case", [Case("clone", clone_template), Case("quota", set_quota)], ids=str)
def test_empty_operand_is_root(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
