"""Fails if a file in src includes an undeclared layer, or if the includes form a cycle."""

import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "src"

# The including file and the header, relative to SOURCE_DIRECTORY.
Include = tuple[Path, Path]


def read_visible_layers() -> dict[str, set[str]]:
    """Maps each layer to itself and the layers that it links, directly or not."""
    layers: dict[str, set[str]] = {}
    build_rules = (SOURCE_DIRECTORY / "CMakeLists.txt").read_text()
    for name, libraries in re.findall(r"^add_layer\((\w+)([^)]*)\)", build_rules, re.MULTILINE):
        dependencies = re.findall(r"quorumfs_(\w+)", libraries)
        layers[name] = {name}.union(*(layers[dependency] for dependency in dependencies))
    return layers


def list_includes() -> list[Include]:
    return [
        (path.relative_to(SOURCE_DIRECTORY), Path(header))
        for path in sorted(SOURCE_DIRECTORY.glob("*/**/*"))
        if path.suffix in (".h", ".cc")
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE)
    ]


def find_layer_violations(includes: list[Include]) -> Iterator[str]:
    visible_layers = read_visible_layers()
    for source, header in includes:
        if header.parts[0] not in visible_layers[source.parts[0]]:
            yield f"src/{source} includes {header}, whose layer it does not link"


def find_cycle(includes: list[Include], get_unit: Callable[[Path], Path]) -> Iterator[str]:
    includers = defaultdict(set)
    for source, header in includes:
        if get_unit(source) != get_unit(header):
            includers[get_unit(header)].add(get_unit(source))
    try:
        TopologicalSorter(includers).prepare()
    except CycleError as error:
        yield "include cycle: " + " -> ".join(map(str, error.args[1]))


def main() -> None:
    includes = list_includes()
    problems = [
        *find_layer_violations(includes),
        *find_cycle(includes, lambda path: path.parent),
        *find_cycle(includes, lambda path: path.with_suffix("")),
    ]
    if problems:
        sys.exit("\n".join(problems))


if __name__ == "__main__":
    main()
