"""`rsync --sparse --preallocate` into a mount must produce equal files. Needs rsync.

Steps: copy 20 files of 10,000 to 10,019 bytes into a strict mount with `rsync -a --sparse
--preallocate`.
Expected: rsync fails, or every copy equals its source.
With --control, the destination is on the local filesystem.
"""

import os

import pytest

from regressions.support.cluster import create_directory, create_views, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case


def copy_with_preallocation(context: Context) -> str:
    source = create_directory(context.directory / "source")
    contents = {str(size): os.urandom(size) for size in range(10_000, 10_020)}
    for name, data in contents.items():
        (source / name).write_bytes(data)
    destination = create_views(context, 1)[0] / "copy"
    result = run_command(
        "rsync", "-a", "--sparse", "--preallocate", f"{source}/", destination, check=False
    )
    if result.status:
        return f"rsync reported a failure: {result}"
    wrong_sizes = {
        name: (destination / name).stat().st_size
        for name, data in contents.items()
        if (destination / name).read_bytes() != data
    }
    return check_behavior(
        not wrong_sizes,
        f"rsync status=0; {len(wrong_sizes)} of {len(contents)} copies differ; "
        f"sizes by source size: {wrong_sizes}",
    )


@pytest.mark.parametrize(
    "case", [Case("rsync_preallocate_adds_byte", copy_with_preallocation)], ids=str
)
def test_rsync_preallocate_adds_byte(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
