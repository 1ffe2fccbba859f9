"""Sequential specifications of a register and a directory."""

from collections.abc import Hashable
from typing import Any

from harness.history.contents import INITIAL_VALUE
from harness.history.drivers import UNKNOWN_INODE
from harness.history.operation import Operation

REGISTER_KINDS = {"read", "write"}
MODELED_KINDS = REGISTER_KINDS | {"create", "unlink", "rename", "stat", "list"}


def get_initial_state(operation: Operation) -> Hashable:
    """A register's state is its value. A directory's is its set of (name, inode) pairs."""
    if operation.kind in REGISTER_KINDS:
        return INITIAL_VALUE
    return frozenset()


def apply_operation(state: Any, operation: Operation) -> Hashable | None:
    """Returns the next state, or None if `operation` cannot have its result in `state`."""
    if operation.kind == "write":
        return str(operation.argument)
    if operation.kind == "read":
        return str(state) if state == operation.result else None
    entries = dict(state)
    return frozenset(entries.items()) if update_entries(entries, operation) else None


def update_entries(entries: dict[str, int], operation: Operation) -> bool:
    """Treats an indeterminate operation as successful. Returns False on a contradiction."""
    if operation.snapshot:  # Its files have their own inode numbers.
        return entries.keys() == set(operation.result)
    if operation.kind == "list":
        return entries.keys() == operation.result.keys() and all(
            bind_inode(entries, name, inode) for name, inode in operation.result.items()
        )
    name = operation.argument[0] if operation.kind == "rename" else operation.argument
    if operation.has_result and operation.outcome != "ok":
        return (name in entries) == (operation.outcome == "EEXIST")
    if (name in entries) == (operation.kind == "create"):
        return False
    if operation.kind == "stat":
        return bind_inode(entries, name, operation.result)
    if operation.kind == "create":
        entries[name] = operation.result or UNKNOWN_INODE
    elif operation.kind == "rename":
        entries[operation.argument[1]] = entries.pop(name)
    else:
        del entries[name]
    return True


def bind_inode(entries: dict[str, int], name: str, inode: int) -> bool:
    """The first observation decides the inode of a create that did not return one."""
    if entries[name] == UNKNOWN_INODE and inode not in entries.values():
        entries[name] = inode
    return entries[name] == inode
