"""The binaries of earlier releases, which `scripts/test upgrade` builds."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import pytest


def get_released_binary(version: str) -> Path:
    return Path(os.environ["QUORUMFS_RELEASES"], version, "build/bin/quorumfs")


@contextlib.contextmanager
def use_release(version: str) -> Iterator[None]:
    """Starts nodes, mounts and commands with the binary of `version`."""
    with pytest.MonkeyPatch.context() as patch:
        for module in ("command", "cluster", "mount"):
            patch.setattr(f"harness.{module}.BINARY", get_released_binary(version))
        yield
