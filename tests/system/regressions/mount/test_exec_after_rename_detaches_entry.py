"""A launcher that tests a name, renames it and executes the new name must not detach that name.

Steps, on one strict mount with no other client:
  nested_mount:       staging/cache is a tmpfs with one file; run `[ -e staging ] && mv staging
  live && exec live/true`. working_directory:  another process works in staging; run the same
  line, then let that process call getcwd. executable_path:    run `[ -e game.new ] && mv
  game.new game && exec ./game`; the program stats its own file and reads /proc/self/exe.
Expected: the tmpfs and its file are at live/cache, getcwd returns live, and /proc/self/exe names
game.
With --control, the line lacks the test of the old name.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case


def create_project(context: Context) -> Path:
    project = Cluster(context).start_nodes().mount_node() / "project"
    create_directory(project / "staging/cache")
    run_command("cp", shutil.which("true"), project / "staging")
    return project


def run_launcher(
    context: Context, project: Path, old_name: str, new_name: str, command: str
) -> str:
    name_test = "true" if context.is_control else f"[ -e {old_name} ]"
    return run_command(
        "sh", "-c", f"{name_test} && mv {old_name} {new_name} && exec {command}", cwd=project
    ).stdout


def check_nested_mount(context: Context) -> str:
    project = create_project(context)
    run_command("mount", "-t", "tmpfs", "tmpfs", project / "staging/cache")
    (project / "staging/cache/data").write_text("data")
    run_launcher(context, project, "staging", "live", "live/true")
    names = os.listdir(project / "live/cache")
    return check_behavior(
        names == ["data"],
        f"live/cache: is_mount={os.path.ismount(project / 'live/cache')} names={names}",
    )


def check_working_directory(context: Context) -> str:
    project = create_project(context)
    worker = subprocess.Popen(
        [sys.executable, "-Ic", "import os; print(flush=True); input(); print(os.getcwd())"],
        cwd=project / "staging",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert worker.stdout
    worker.stdout.readline()
    run_launcher(context, project, "staging", "live", "live/true")
    result = worker.communicate("\n", timeout=30)[0].splitlines()[-1]
    return check_behavior(result == str(project / "live"), f"getcwd: {result}")


def check_executable_path(context: Context) -> str:
    project = create_project(context)
    run_command("cp", shutil.which("sh"), project / "game.new")
    path = run_launcher(
        context, project, "game.new", "game", "./game -c '[ -e game ]; readlink /proc/$$/exe; exit'"
    ).strip()
    return check_behavior(path == str(project / "game"), f"/proc/self/exe: {path}")


@pytest.mark.parametrize(
    "case",
    [
        Case("nested_mount", check_nested_mount),
        Case("working_directory", check_working_directory),
        Case("executable_path", check_executable_path),
    ],
    ids=str,
)
def test_exec_after_rename_detaches_entry(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
