"""Runs QuorumFS clusters and mounts as real processes for the system tests."""

from harness.cluster import Cluster, ClusterFactory, NodeStatus
from harness.command import BINARY, REPOSITORY_ROOT, run_command, run_quorumfs
from harness.known_bug import WrongBehavior, mark_known_bug, report_wrong_behavior
from harness.mount import Mount, pause_daemon
from harness.polling import wait_until

__all__ = [
    "BINARY",
    "REPOSITORY_ROOT",
    "Cluster",
    "ClusterFactory",
    "Mount",
    "NodeStatus",
    "WrongBehavior",
    "mark_known_bug",
    "pause_daemon",
    "report_wrong_behavior",
    "run_command",
    "run_quorumfs",
    "wait_until",
]
