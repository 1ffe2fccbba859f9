"""Shared functions for tests of system calls on a mount."""

import contextlib
import functools
import multiprocessing
import os
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, run_command


def mount_two_masters(cluster: Cluster, *options: str) -> tuple[Path, Path]:
    first, second = (cluster.mount_node(name, *options) for name in ("master-1", "master-2"))
    return first.path, second.path


def mount_in_pid_namespace(cluster: Cluster, node_name: str, *options: str) -> Path:
    """Mounts with a daemon that cannot see the calling process."""
    command_prefix = ("unshare", "--pid", "--kill-child")
    if run_command(*command_prefix, "true", check=False).returncode != 0:
        pytest.skip("PID namespaces need root")
    return cluster.mount_node(node_name, *options, command_prefix=command_prefix).path


def sum_metrics(cluster: Cluster, *names: str) -> int:
    """Sums the metrics `names` over all nodes."""
    nodes = cluster.get_statuses().values()
    return int(sum(node.metrics.get(name, 0) for node in nodes for name in names))


def count_requests(cluster: Cluster, metric: str, function: Callable[[], object]) -> int:
    before = sum_metrics(cluster, metric)
    function()
    return sum_metrics(cluster, metric) - before


def kill_sequencer_and_first_master(cluster: Cluster) -> set[str]:
    """Forces a takeover, and a failover of the mounts of master-1. Returns the killed nodes."""
    names = {cluster.wait_for_sequencer(), "master-1"}
    cluster.kill_nodes(*names)
    return names


@contextlib.contextmanager
def expect_errno(expected_errno: int) -> Iterator[None]:
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == expected_errno


@contextlib.contextmanager
def open_descriptor(
    path: Path, flags: int = os.O_RDWR | os.O_CREAT, mode: int = 0o644
) -> Iterator[int]:
    descriptor = os.open(path, flags, mode)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def switch_user(uid: int, *groups: int) -> Iterator[None]:
    """Sets the effective uid and gid to `uid`, and the supplementary groups to `groups`."""
    if os.geteuid() != 0:
        pytest.skip("switching users needs root")
    original_groups = os.getgroups()
    os.setgroups(groups)
    os.setegid(uid)
    os.seteuid(uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)
        os.setgroups(original_groups)


def run_in_processes(*functions: Callable[[], object]) -> None:
    """Runs each function in its own child process, concurrently."""
    processes = [multiprocessing.get_context("fork").Process(target=each) for each in functions]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert all(process.exitcode == 0 for process in processes)


def run_during_calls(function: Callable[[], None], *calls: Callable[[], object]) -> None:
    """Runs `function` while each of `calls` is repeated, all in child processes."""
    finished = multiprocessing.RawValue("b", 0)

    def repeat_on_one_core(call: Callable[[], object]) -> None:
        # A batch thread does not preempt the others, so the kernel applies its replies late.
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        while not finished.value:
            call()

    def run_function() -> None:
        try:
            function()
        finally:
            finished.value = 1

    run_in_processes(run_function, *(functools.partial(repeat_on_one_core, each) for each in calls))
