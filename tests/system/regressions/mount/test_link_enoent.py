"""On one mount without any fault, link fails with ENOENT for a file that always exists.

Steps: for up to 60 s, one process repeats link and unlink of a second name of a file. Nobody
removes the first name. Another process repeatedly opens the file read-only and closes it.
Expected: every link succeeds.
With --control, the other process calls stat instead of open.
"""

import os
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

pytestmark = mark_known_bug("2.12")

DURATION = 60


def check_links(context: Context) -> str:
    directory = mount_strict(start_cluster(context))
    path, link_path = directory / "data", directory / "link"
    path.write_bytes(b"contents")
    deadline = time.monotonic() + (DURATION / 4 if context.is_control else DURATION)
    if os.fork() == 0:
        while time.monotonic() < deadline:
            if context.is_control:
                os.stat(path)
            else:
                os.close(os.open(path, os.O_RDONLY))
        os._exit(0)
    link_count = 0
    while time.monotonic() < deadline:
        link_count += 1
        error = try_call(os.link, path, link_path)
        check_behavior(error is None, f"link number {link_count} failed with {error}")
        os.unlink(link_path)
    return f"{link_count} links succeeded"


@pytest.mark.parametrize("case", [Case("link_enoent", check_links)], ids=str)
def test_link_enoent(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
