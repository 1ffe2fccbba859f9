"""The build works with only the packages that scripts/build installs."""

import re
from pathlib import Path

from harness import REPOSITORY_ROOT, run_command


def test_archiver_comes_from_a_build_package_despite_the_cache(scratch_directory: Path) -> None:
    options = ["-DCMAKE_AR=/usr/bin/ar", "-DCMAKE_RANLIB=/usr/bin/ranlib", "-GNinja"]
    run_command("cmake", "-S", REPOSITORY_ROOT, "-B", scratch_directory, *options)
    rules = (scratch_directory / "CMakeFiles/rules.ninja").read_text()
    tools = set(re.findall(r"/\S*\b(?:ar|ranlib)\b\S*", rules))
    packages = (REPOSITORY_ROOT / "scripts/packages/build.txt").read_text().split()
    assert len(tools) == 2
    for tool in (Path(name).resolve() for name in tools):
        assert run_command("dpkg", "--search", tool).stdout.split(":")[0] in packages
