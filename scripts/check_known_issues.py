"""Fails unless docs/known-issues.md and the tests with mark_known_bug name each other."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PAGE = ROOT / "docs/known-issues.md"
TESTS = ROOT / "tests/system"
COLUMN_COUNT = 5

Reference = tuple[str, Path]  # The ID of an issue, and the file of one of its tests.


def list_rows() -> list[list[str]]:
    lines = [line for line in PAGE.read_text().splitlines() if line.startswith("| `")]
    return [[cell.strip() for cell in line.strip("|").split("|")] for line in lines]


def list_documented_tests(rows: list[list[str]]) -> Iterator[Reference]:
    for row in rows:
        for name in re.findall(r"`([^`]+)`", row[-1]):
            yield row[0].strip("`"), TESTS / name


def list_marked_tests() -> Iterator[Reference]:
    for path in TESTS.glob("**/test_*.py"):
        source = path.read_text()
        issue_ids = re.findall(r'mark_known_bug\(\s*"([^"]+)"', source)
        if "mark_known_bug(bug_id" in source:  # The IDs are the keys of a table of cases.
            issue_ids += re.findall(r'"([^"]+)": Case\(', source)
        yield from ((issue_id, path) for issue_id in issue_ids)


def list_problems() -> Iterator[str]:
    rows = list_rows()
    for row in rows:
        if len(row) != COLUMN_COUNT or not all(row):
            yield f"{row[0]} needs an ID, a trigger, an effect, a workaround and a test or None"
        if sum(other[0] == row[0] for other in rows) > 1:
            yield f"{row[0]} has several rows"
    documented, marked = set(list_documented_tests(rows)), set(list_marked_tests())
    for issue_id, path in sorted(marked - documented):
        yield f"no row `{issue_id}` names {path.relative_to(ROOT)}, which has that mark"
    for issue_id, path in sorted(documented - marked):
        yield f"`{issue_id}` names {path.relative_to(ROOT)}, which lacks that mark"


def main() -> None:
    problems = [f"{PAGE.relative_to(ROOT)}: {problem}" for problem in list_problems()]
    if problems:
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    main()
