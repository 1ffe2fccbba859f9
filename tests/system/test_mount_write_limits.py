"""The cases that remain of the bugs in mapped stores and in the flags of a single write."""

import ctypes
import fcntl
import mmap
import os
import struct

import pytest

from harness import Cluster, mark_known_bug, report_wrong_behavior
from kernel_cache_support import (
    SYS_IO_DESTROY,
    SYS_IO_GETEVENTS,
    SYS_IO_SETUP,
    SYS_IO_SUBMIT,
    supports_shared_mappings,
)
from mount_support import mount_two_masters, open_descriptor, run_during_calls

pytestmark = pytest.mark.skipif(not supports_shared_mappings(), reason="needs Linux 6.6")

RWF_NOAPPEND = 0x20


def submit_write(descriptor: int, data: bytes, flags: int) -> None:
    """Writes `data` at offset zero with io_submit."""
    syscall = ctypes.CDLL(None).syscall
    context, one, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
    buffer = ctypes.create_string_buffer(data)
    # A struct iocb for IOCB_CMD_PWRITE.
    fields = (flags, 1, descriptor, ctypes.addressof(buffer), len(data))
    request = ctypes.create_string_buffer(struct.pack("12xIH2xI2Q24x", *fields))
    assert syscall(SYS_IO_SETUP, one, ctypes.byref(context)) == 0
    try:
        assert syscall(SYS_IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1
        assert syscall(SYS_IO_GETEVENTS, context, one, one, event, None) == 1
    finally:
        syscall(SYS_IO_DESTROY, context)


@mark_known_bug("1.21")
def test_io_submit_with_rwf_append_overwrites_nothing(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open(first / "file", "wb") as file:
        (second / "file").write_bytes(b"a")
        submit_write(file.fileno(), b"b", os.RWF_APPEND)
    with report_wrong_behavior():
        assert (second / "file").read_bytes() == b"ab"


@mark_known_bug("1.27", is_deterministic=True)
def test_io_submit_with_rwf_noappend_writes_at_its_offset(cluster: Cluster) -> None:
    path = cluster.mount_node("master-1").path / "file"
    path.write_bytes(b"a")
    with open(path, "ab") as file:
        submit_write(file.fileno(), b"b", RWF_NOAPPEND)
    with report_wrong_behavior():
        assert path.read_bytes() == b"b"


@pytest.mark.parametrize("is_flushed", [True, False])
@pytest.mark.parametrize("data", [b"done", b"idle"])
def test_store_undoes_no_later_write_of_the_original_value(
    cluster: Cluster, data: bytes, is_flushed: bool
) -> None:
    first, second = mount_two_masters(cluster)
    (first / "file").write_bytes(b"idle")
    with open_descriptor(first / "file") as descriptor, mmap.mmap(descriptor, 0) as mapping:
        mapping[:] = b"BUSY"
        with open_descriptor(second / "file") as writer:
            os.pwrite(writer, data, 0)
        if is_flushed:
            assert mapping[:] == data
            mapping.flush()
    assert (second / "file").read_bytes() == data


@mark_known_bug("1.6")
def test_read_into_a_mapping_survives_lock_requests(cluster: Cluster) -> None:
    root = cluster.mount_node("master-1").path
    data = os.urandom(16 << 20)
    (root / "source").write_bytes(data)
    with open_descriptor(root / "source") as source, open_descriptor(root / "copy") as copy:

        def copy_and_verify() -> None:
            for _ in range(10):
                os.ftruncate(copy, 0)
                os.ftruncate(copy, len(data))
                with mmap.mmap(copy, 0) as mapping:
                    os.preadv(source, [mapping], 0)
                    mapping.flush()
                is_equal = os.pread(copy, len(data), 0) == data
                assert is_equal

        with report_wrong_behavior():
            run_during_calls(copy_and_verify, lambda: fcntl.flock(copy, fcntl.LOCK_SH))
