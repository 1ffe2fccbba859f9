"""`cp` and `clone` replace a file by an absolute symbolic link to that file, which `cp -a`
refuses.

Steps: /work/hero.psd is a link to hero.psd of the destination by its absolute path on the
client, as `ln -s "$PWD/x"` makes one (with --control, the link has another name). Merge /work
into the destination.

Expected: as with `cp -a` ("are the same file"), the file keeps its contents.
"""

import functools

import pytest

from regressions.support.copying import start_cluster, write_files
from regressions.support.cluster import create_directory, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_merge(is_local: bool, context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    destination = write_files(
        (context.directory if is_local else mount) / "art", {"hero.psd": "hero"}
    )
    link_path = create_directory(mount / "work") / (
        "other.psd" if context.is_control else "hero.psd"
    )
    link_path.symlink_to(destination / "hero.psd")
    reference_status = run_command("cp", "-a", f"{mount}/work/.", destination, check=False).status
    assert (destination / "hero.psd").read_text() == "hero"
    result = cluster.run_client(
        "cp", "quorumfs:/work/.", destination if is_local else "quorumfs:/art", check=False
    )
    contents = try_call((destination / "hero.psd").read_text)
    return check_behavior(
        contents == "hero",
        f"{result} (cp -a: status={reference_status}), hero.psd reads {contents}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("within_cluster", functools.partial(check_merge, False)),
        Case("to_local_disk", functools.partial(check_merge, True)),
    ],
    ids=str,
)
def test_symlink_replaces_its_target(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
