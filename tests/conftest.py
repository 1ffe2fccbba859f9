"""Without a path argument, pytest 7.2 loads system/conftest.py too late to add an option."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--full-size", action="store_true", help="use full data sizes and durations")
    parser.addoption(
        "--rounds", type=int, default=1, help="how often the recorded tests repeat their faults"
    )
    parser.addoption("--control", action="store_true", help="omit the triggers of the regressions")
    parser.addoption("--queue", action="store_true", help="run isolated tests side by side")
    parser.addoption(
        "--record-costs", action="store_true", help="with --queue, update scheduler/costs.tsv"
    )
