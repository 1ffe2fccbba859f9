"""Waits for conditions."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def wait_until(predicate: Callable[[], T | None], description: str, timeout: float = 60) -> T:
    """Returns the first true result of `predicate`. Fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition not met after timeout={timeout} s: {description}")
        time.sleep(0.05)
    return result
