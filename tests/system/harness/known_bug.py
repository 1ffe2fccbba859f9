"""Marks the tests of docs/known-issues.md."""

import contextlib
from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import pytest


class WrongBehavior(AssertionError):
    """The behavior under test is wrong. No other exception satisfies an expected failure."""


def check_behavior(is_correct: object, observation: str) -> str:
    if not is_correct:
        raise WrongBehavior(observation)
    return observation


@contextlib.contextmanager
def report_wrong_behavior(exception_type: type[BaseException] = AssertionError) -> Iterator[None]:
    """Turns `exception_type` into WrongBehavior. Enclose only the calls that show the bug."""
    try:
        yield
    except exception_type as exception:
        raise WrongBehavior(f"{type(exception).__name__}: {exception}") from exception


def mark_known_bug(
    bug_id: str, *case_names: str, is_deterministic: bool = False
) -> "pytest.MarkDecorator":
    """Expects WrongBehavior of the parameter IDs in `case_names`, or of all if it is empty.

    With `is_deterministic`, a case fails if it passes. Leave it out for a race.
    """
    import pytest  # The recorders import this package on machines without pytest.

    return pytest.mark.known_bug.with_args(bug_id, *case_names, is_deterministic=is_deterministic)
