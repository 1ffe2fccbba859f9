"""Waits for conditions."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def poll_until(predicate: Callable[[], T], timeout: float) -> T:
    """Returns the first true result of `predicate`, or its last one after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() <= deadline:
        time.sleep(0.05)
    return result


def wait_until(predicate: Callable[[], T | None], description: str, timeout: float = 60) -> T:
    """Returns the first true result of `predicate`. Fails after `timeout` seconds."""
    if not (result := poll_until(predicate, timeout)):
        raise TimeoutError(f"condition not met after timeout={timeout} s: {description}")
    return result
