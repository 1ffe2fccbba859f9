"""Runs commands."""

import os
import subprocess
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("QUORUMFS_BINARY", REPOSITORY_ROOT / "build/bin/quorumfs"))
# /var/tmp is on a disk even where /tmp is a tmpfs.
SCRATCH_ROOT = os.environ.get("QUORUMFS_TEST_DIRECTORY", "/var/tmp")

Argument = str | int | Path
CommandResult = subprocess.CompletedProcess[str]


def run_command(
    *arguments: Argument,
    check: bool = True,
    timeout: float = 300,
    cwd: Path | None = None,
    env: dict[str, str] | None = None,
) -> CommandResult:
    """Captures the output. With `check`, a non-zero exit status fails the test and shows it."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        errors="backslashreplace",
        timeout=timeout,
        cwd=cwd,
        env=env,
    )
    if check and result.returncode != 0:
        raise AssertionError(
            f"{command} exited with status {result.returncode}\n{result.stdout}{result.stderr}"
        )
    return result


def run_quorumfs(*arguments: Argument, check: bool = True) -> CommandResult:
    return run_command(BINARY, *arguments, check=check)
