"""Fails if a Markdown file links to a file or a heading of the project that does not exist."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PATTERNS = ("*.md", "docs/**/*.md", "journal/**/*.md", "model/*.md", "tests/**/*.md")


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)$", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(path: Path) -> Iterator[str]:
    for link in re.findall(r"\]\(([^\s:)]+)\)", read_prose(path)):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"{path.relative_to(ROOT)}: broken link: {link}"


def main() -> None:
    paths = sorted(path for pattern in PATTERNS for path in ROOT.glob(pattern))
    problems = [problem for path in paths for problem in list_broken_links(path)]
    if problems:
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    main()
