"""An open FIFO fails with ESTALE a few seconds after its unlink, so `cat` can neither read nor
write it.

Steps: run the shell idiom `mkfifo p; exec 3<>p; rm p` on a strict mount. For 20 s, call fstat
and fchmod on the descriptor. Then pass one line through it with `cat`.
Expected: all calls succeed, because an unlinked file stays usable until its last close.
With --control, the FIFO keeps its name.
"""

import os
import subprocess

import pytest

from regressions.support.cluster import poll_until, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster


def check_unlinked_fifo(context: Context) -> str:
    path = mount_strict(start_cluster(context)) / "fifo"
    os.mkfifo(path)
    descriptor = os.open(path, os.O_RDWR)
    if not context.is_control:
        path.unlink()
    poll_until(lambda: isinstance(try_call(os.fstat, descriptor), str), timeout=20)
    errors = [
        result
        for result in (try_call(os.fstat, descriptor), try_call(os.fchmod, descriptor, 0o600))
        if isinstance(result, str)
    ]
    result = subprocess.run(
        ["cat"], input=b"token\n", stdout=descriptor, stderr=subprocess.PIPE, timeout=20
    )
    return check_behavior(
        not errors and result.returncode == 0,
        f"errors of fstat and fchmod={errors}; cat status={result.returncode} "
        f"{result.stderr.decode()}",
    )


@pytest.mark.parametrize("case", [Case("unlinked_fifo_stale", check_unlinked_fifo)], ids=str)
def test_unlinked_fifo_stale(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
