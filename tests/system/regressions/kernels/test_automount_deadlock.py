"""A mount that automount(8) starts must become usable. Needs Debian's package autofs.

The test needs Linux 6.1, because the host's kernel has no autofs.
Steps: a direct or an indirect map names the cluster with -fstype=quorumfs. Read a file below the
key.
With --control, the map names a bind mount of a QuorumFS mount instead.
"""

import contextlib
import subprocess
from functools import partial
from pathlib import Path

import pytest

from regressions.support.connectors import NEEDS_GUEST, is_mounted, mount_cluster, start_cluster
from regressions.support.cluster import run_command, wait_until
from regressions.support.runner import (
    BINARY,
    Case,
    Context,
    check_behavior,
    list_descendants,
    run_case,
)


def run_scenario(is_direct: bool, context: Context) -> str:
    run_command("modprobe", "autofs4")
    Path("/sbin/mount.quorumfs").unlink(missing_ok=True)  # The guest's root is a temporary overlay.
    Path("/sbin/mount.quorumfs").symlink_to(BINARY)
    cluster = start_cluster(context, 1)
    source = mount_cluster(cluster)
    (source / "file").write_text("contents")
    base, map_path, master_path = (
        context.directory / name for name in ("auto", "auto.map", "auto.master")
    )
    entry = (
        f"-fstype=bind :{source}"
        if context.is_control
        else f"-fstype=quorumfs :{cluster.config_path}"
    )
    map_path.write_text(f"{base / 'studio' if is_direct else 'studio'} {entry}\n")
    master_path.write_text(f"{'/-' if is_direct else base} file:{map_path}\n")
    subprocess.Popen(
        ["automount", "--foreground", "--dont-check-daemon", master_path], start_new_session=True
    )
    wait_until(lambda: is_mounted(base / "studio" if is_direct else base), "autofs is mounted", 60)
    result = run_command("cat", base / "studio/file", timeout=25, check=False)
    channels = []
    for pid in list_descendants(context.supervisor_pid):
        with contextlib.suppress(OSError):
            if "mount.quorumfs" in Path(f"/proc/{pid}/cmdline").read_text():
                channels.append(
                    Path(f"/proc/{pid}/wchan").read_text()
                    + " syscall="
                    + Path(f"/proc/{pid}/syscall").read_text().split()[0]
                )
    return check_behavior(
        result.stdout == "contents", f"cat: {result}, helper_wait_channels={channels}"
    )


@NEEDS_GUEST
@pytest.mark.parametrize(
    "case",
    [
        Case("direct", partial(run_scenario, True), 150),
        Case("indirect", partial(run_scenario, False), 150),
    ],
    ids=str,
)
def test_automount_deadlock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
