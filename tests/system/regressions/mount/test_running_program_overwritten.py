"""Replacing a program with `cp -f` must not change or crash the process that runs it.

Steps: on one mount made by root, start a copy of `sleep 2`. Replace its file through the SAME
mount with `cp -f`, which unlinks the destination if its open fails with ETXTBSY.
Expected: the process exits with 0, and the name holds the new program.
With --control, the same steps run on the local filesystem.
"""

import filecmp
import subprocess
import time

import pytest

from regressions.support.cluster import create_views, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case


def replace_running_program(context: Context) -> str:
    program, new_program = create_views(context, 1)[0] / "sleep", "/bin/ls"
    run_command("cp", "/bin/sleep", program)
    process = subprocess.Popen([program, "2"], cwd=context.directory)
    time.sleep(0.5)
    result = run_command("cp", "-f", new_program, program, check=False)
    status = process.wait(30)
    is_replaced = filecmp.cmp(new_program, program, shallow=False)
    return check_behavior(
        status == 0 and is_replaced,
        f"cp -f: {result}, is_replaced={is_replaced}; the running process ended with "
        f"status={status}",
    )


@pytest.mark.parametrize(
    "case", [Case("running_program_overwritten", replace_running_program)], ids=str
)
def test_running_program_overwritten(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
