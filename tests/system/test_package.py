"""The Debian packages, unpacked outside the checkout."""

import re
from pathlib import Path

import pytest

from harness import BINARY, Cluster, run_command

pytestmark = pytest.mark.slow


@pytest.fixture
def prefix(scratch_directory: Path) -> Path:
    cpack_config = BINARY.parents[1] / "CPackConfig.cmake"
    run_command("cpack", "--config", cpack_config, "-B", scratch_directory)
    for package in scratch_directory.glob("*.deb"):
        run_command("dpkg-deb", "--extract", package, scratch_directory / "root")
    return scratch_directory / "root/usr"


def test_example_builds_against_the_packaged_library(prefix: Path, cluster: Cluster) -> None:
    source_directory = prefix / "share/doc/libquorumfs-dev/examples/client"
    build_directory = prefix.parent / "build"
    options = [f"-DCMAKE_PREFIX_PATH={prefix}", "-DCMAKE_CXX_COMPILER=clang++-19", "-GNinja"]
    run_command("cmake", "-S", source_directory, "-B", build_directory, *options)
    run_command("cmake", "--build", build_directory)
    run_command(build_directory / "publish_file", cluster.config_path, "/greeting", "hello")
    assert (cluster.mount_node().path / "greeting").read_text() == "hello"


def test_packaged_example_configuration_is_accepted(prefix: Path) -> None:
    config_path = prefix / "share/doc/quorumfs/examples/cluster.toml"
    options = f"--config={config_path}", f"--output-directory={prefix.parent / 'deployment'}"
    run_command(prefix / "bin/quorumfs", "init", *options)


def list_broken_links(directory: Path) -> list[Path]:
    links = [
        page.parent / target
        for page in [*directory.glob("*.md"), *directory.glob("docs/**/*.md")]
        for target in re.findall(r"\]\(([^):#]+)[)#]", page.read_text())
    ]
    assert links
    return [link for link in links if not link.exists()]


def test_package_has_mount_helper_man_page_and_completion(prefix: Path) -> None:
    assert "CONFIG MOUNTPOINT" in run_command(prefix / "sbin/mount.quorumfs", "--help").stdout
    man_page = run_command("zcat", prefix / "share/man/man1/quorumfs.1.gz").stdout
    assert ".SS quorumfs snapshot create" in man_page
    assert list_broken_links(prefix / "share/doc/quorumfs") == []

    def complete_words(*words: str) -> list[str]:
        script = """source "$0"; COMP_WORDS=("$@") COMP_CWORD=$(($# - 1))
                    _quorumfs_complete_word "$1" "${@: -1}"; printf '%s ' "${COMPREPLY[@]}" """
        completion = prefix / "share/bash-completion/completions/quorumfs"
        result = run_command("bash", "-c", script, completion, prefix / "bin/quorumfs", *words)
        return result.stdout.split()

    assert complete_words("cluster", "st") == ["status", "start", "stop"]
    assert complete_words("cluster", "up", "--dir", "d", "--ma") == [
        "--masters",
        "--match-index-size",
    ]
