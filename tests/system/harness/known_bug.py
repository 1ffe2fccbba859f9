"""Marks the tests of docs/known-issues.md."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import pytest


def mark_known_bug(bug_id: str, *case_names: str) -> "pytest.MarkDecorator":
    """Expects a failure of the parameter IDs in `case_names`, or of all if it is empty."""
    import pytest  # The recorders import this package on machines without pytest.

    return pytest.mark.known_bug.with_args(bug_id, *case_names)
