"""After the first step of an authority replacement, `sync --delete` deletes its own source
through a mount.

Steps:
1. Mount the cluster, and create /project/out/binary and /project/source.cc.
2. Append a new authority's certificate to every ca.pem, as docs/deployment.md says.
3. Run `quorumfs sync --delete MOUNT/project/out quorumfs:/project`.

Expected: sync refuses operands of which one contains the other, and both files remain.
With --control, step 2 is omitted.
"""

import pytest

from regressions.support.cluster import MASTERS
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.deployment import Deployment

FILE_NAMES = ["out/binary", "source.cc"]


def check_overlap_refusal(context: Context) -> str:
    deployment = Deployment(context, MASTERS[:3]).create_cluster()
    project = deployment.mount_node() / "project"
    (project / "out").mkdir(parents=True)
    for name in FILE_NAMES:
        (project / name).write_text(name)
    if not context.is_control:
        deployment.append_new_authority()
    result = deployment.run_client(
        "sync", "--delete", project / "out", "quorumfs:/project", check=False
    )
    deleted_names = [name for name in FILE_NAMES if not (project / name).exists()]
    return check_behavior(
        result.status == 1 and not deleted_names, f"sync: {result}, deleted={deleted_names}"
    )


@pytest.mark.parametrize(
    "case", [Case("new_authority_breaks_overlap_check", check_overlap_refusal)], ids=str
)
def test_new_authority_breaks_overlap_check(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
