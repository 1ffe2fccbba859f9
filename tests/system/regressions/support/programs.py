"""Runs functions under another uid, and builds programs against libquorumfs-dev."""

import os
import pickle
from pathlib import Path
from typing import Any, Callable

from regressions.support.cluster import create_directory, run_command, try_call
from regressions.support.runner import BINARY, LIBC, Context

PR_SET_DUMPABLE = 4


def call_as_user(uid: int, function: Callable[..., Any], *arguments: Any) -> Any:
    """Returns try_call(function, *arguments) from a child process whose uid and gid are `uid`."""
    reader, writer = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            os.setgroups([])
            os.setresgid(uid, uid, uid)
            os.setresuid(uid, uid, uid)
            LIBC.prctl(PR_SET_DUMPABLE, 1)  # As after a login.
            os.write(writer, pickle.dumps(try_call(function, *arguments)))
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader, "rb") as pipe:
        result = pickle.load(pipe)
    os.waitpid(pid, 0)
    return result


def build_client_program(context: Context, source_name: str, compiler: str = "g++") -> Path:
    """Builds `source_name` of regressions/client with the package of the tested build."""
    source_path = Path(__file__).resolve().parents[1] / "client" / source_name
    project = create_directory(context.directory / "program")
    packages = context.directory / "packages"
    run_command(
        "cpack", "--config", BINARY.parents[1] / "CPackConfig.cmake", "-B", packages, timeout=150
    )
    run_command("dpkg-deb", "-x", max(packages.glob("libquorumfs-dev_*.deb")), project / "package")
    (project / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(program LANGUAGES "
        "CXX)\nfind_package(quorumfs REQUIRED)\n"
        f"add_executable(program {source_path})\n"
        "target_link_libraries(program quorumfs::client)\n"
    )
    run_command(
        "cmake",
        "-S",
        project,
        "-B",
        project / "build",
        f"-DCMAKE_PREFIX_PATH={project}/package/usr",
        f"-DCMAKE_CXX_COMPILER={compiler}",
        "-DCMAKE_BUILD_TYPE=Release",
    )
    run_command("cmake", "--build", project / "build", timeout=120)
    return project / "build" / "program"
