"""A running program and a writer of its file exclude each other within one mount."""

import errno
import os
import shutil
import subprocess

import pytest

from harness import Cluster
from mount_support import expect_errno, open_descriptor

pytestmark = pytest.mark.needs_root


def test_program_is_either_run_or_written(cluster: Cluster) -> None:
    program = cluster.mount_node("master-1").path / "cat"
    for _ in range(3):
        shutil.copy("/bin/cat", program)
        with subprocess.Popen([program], stdin=subprocess.PIPE) as process:
            with expect_errno(errno.ETXTBSY):
                os.open(program, os.O_WRONLY)
            with expect_errno(errno.ETXTBSY):
                os.truncate(program, 0)
        assert process.returncode == 0
        with open_descriptor(program, os.O_WRONLY), expect_errno(errno.ETXTBSY):
            subprocess.run([program, os.devnull], check=True)
