"""The trees that Git, a compiler and a game read in a benchmark, and their commands."""

import functools
from pathlib import Path

from harness.command import Argument, run_command
from harness.source_tree import SourceTree, copy_files, create_header_tree

GIT_COMMAND = ("git", "-c", "safe.directory=*", "-c", "user.name=jobs", "-c", "user.email=jobs@")
GAME_PATH = Path("/usr/games/supertuxkart")
GAME_DATA_DIRECTORY = Path("/usr/share/games/supertuxkart")
GAME_COMMAND = (GAME_PATH, "--no-graphics", "--no-sound", "--profile-time=1", "--track=lighthouse")
# Each is included by one source.
HEADER_NAMES = "algorithm chrono fstream iostream map memory string vector".split()


def create_repository_tree(root: Path, file_count: int) -> SourceTree:
    create_header_tree(root, file_count)
    for arguments in (["init"], ["add", "."], ["commit", "-m", "Add the headers"], ["gc"]):
        run_command(*GIT_COMMAND, *arguments, cwd=root)
    (root / ".git/refs/.keep").touch()  # Git needs the directory, and only files are copied.
    return SourceTree(root)


@functools.cache
def list_include_directories() -> list[Path]:
    lines = run_command("g++", "-xc++", "-E", "-v", "/dev/null").stderr.splitlines()
    first_index = lines.index("#include <...> search starts here:") + 1
    return [Path(line.strip()) for line in lines[first_index : lines.index("End of search list.")]]


def create_include_tree(root: Path) -> SourceTree:
    """Has the sources, and each header that they need at its absolute path below `root`."""
    root.mkdir()
    for name in HEADER_NAMES:
        (root / f"{name}.cc").write_text(f"#include <{name}>\nint main() {{}}\n")
    words = run_command("g++", "-M", *(f"{name}.cc" for name in HEADER_NAMES), cwd=root).stdout
    copy_files(Path("/"), list({Path(word[1:]) for word in words.split() if word[0] == "/"}), root)
    return SourceTree(root)


def get_compiler_command(root: Path) -> list[Argument]:
    """The command prints the assembly of each source."""
    options = " ".join(f'-isystem "$0"{path}' for path in list_include_directories())
    script = f'for name; do g++ -S -o - -nostdinc {options} "$0/$name.cc" || exit; done'
    return ["sh", "-c", script, root, *HEADER_NAMES]


def is_game_installed() -> bool:
    return GAME_PATH.exists()


def create_game_tree(root: Path) -> SourceTree:
    run_command("cp", "--recursive", "--dereference", GAME_DATA_DIRECTORY, root)
    return SourceTree(root)
