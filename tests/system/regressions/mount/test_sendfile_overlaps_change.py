"""One sendfile must return bytes of one version of its file.

Steps: a sendfile of 256 KiB blocks on a full socket. The file then changes, and the socket is read.
- truncation: the same mount truncates the file to 5 bytes.
- overwrite: another mount replaces all bytes with one write.
Expected: the received bytes are the file's contents from before or after the change.
Control: the sender uses pread and send.
"""

import os
import select
import socket
from functools import partial

import pytest

from harness import mark_known_bug
from regressions.support.cluster import start_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster

FILE_SIZE = 256 << 10
OLD_CONTENTS = b"a" * FILE_SIZE


def send_file(sender: socket.socket, descriptor: int, uses_pread: bool) -> None:
    with sender:
        if uses_pread:
            sender.sendall(os.pread(descriptor, FILE_SIZE, 0))
        else:
            os.sendfile(sender.fileno(), descriptor, 0, FILE_SIZE)


def check_received_bytes(truncates: bool, context: Context) -> str:
    cluster = start_cluster(context)
    path = mount_strict(cluster) / "file"
    path.write_bytes(OLD_CONTENTS)
    sender, receiver = socket.socketpair()
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, PAGE_SIZE)
    start_call(send_file, sender, os.open(path, os.O_RDONLY), context.is_control)
    assert select.select([receiver], [], [], 30)[0], "the sender sent nothing"
    if truncates:
        os.truncate(path, 5)
    else:
        writer = os.open(mount_strict(cluster, node="master-2") / "file", os.O_WRONLY)
        assert os.write(writer, b"b" * FILE_SIZE) == FILE_SIZE
    received = receiver.makefile("rb").read()
    byte_counts = {bytes([value]): received.count(value) for value in set(received)}
    return check_behavior(received in (OLD_CONTENTS, path.read_bytes()), f"{byte_counts=}")


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(
            Case("truncation", partial(check_received_bytes, True)),
            marks=mark_known_bug("K11", is_deterministic=True),
        ),
        pytest.param(
            Case("overwrite", partial(check_received_bytes, False)),
            marks=mark_known_bug("K12", is_deterministic=True),
        ),
    ],
    ids=str,
)
def test_sendfile_overlaps_change(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
