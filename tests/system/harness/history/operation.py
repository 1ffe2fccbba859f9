"""Operations and the history file.

The file has one JSON line before each call and another after it, so an operation that was in
progress when its recorder was killed has an unknown outcome.
"""

import dataclasses
import errno
import json
import math
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, BinaryIO

MUTATION_KINDS = {"write", "create", "unlink", "rename", "put", "append", "snapshot"}
MUTATION_KINDS |= {"change", "set", "edit"}  # Of open_files.py, mapped_bytes.py and quiet_trees.py.
# These errors are results of the namespace operations, not failures.
NAMESPACE_ERRORS = {"create": "EEXIST", "unlink": "ENOENT", "rename": "ENOENT", "stat": "ENOENT"}


@dataclasses.dataclass(frozen=True, slots=True)
class Operation:
    client: str  # A mount or an instance of the library.
    worker: str  # Runs one operation at a time.
    kind: str
    key: str  # A file or directory, relative to the workload's root.
    argument: Any = None
    is_lagging: bool = False
    snapshot: str = ""  # The snapshot that was read, or empty for the live tree.
    start_time: float = 0
    end_time: float = math.inf
    outcome: str = "pending"  # Or "ok", or the name of an errno.
    result: Any = None
    call: str = ""  # The system call or interface, where a kind has several.

    def derive_call(self, kind: str, key: str, call: str, argument: object) -> "Operation":
        """Returns an operation of the same client, whose worker is the calling thread."""
        worker = f"{self.worker}-{threading.get_native_id()}"
        return Operation(self.client, worker, kind, key, argument, self.is_lagging, call=call)

    @property
    def is_mutation(self) -> bool:
        return self.kind in MUTATION_KINDS

    @property
    def has_result(self) -> bool:
        return self.outcome in ("ok", NAMESPACE_ERRORS.get(self.kind))

    @property
    def is_acknowledged(self) -> bool:
        return self.is_mutation and self.outcome == "ok"

    @property
    def is_refused(self) -> bool:
        return self.is_mutation and self.outcome in ("EROFS", "ENOSPC", "ENOTSUP")

    @property
    def is_indeterminate(self) -> bool:
        """True if the mutation may take effect at any time after its start, or never."""
        return self.is_mutation and not self.has_result and not self.is_refused


def record_call(output: BinaryIO, operation: Operation, call: Callable[[], object]) -> Operation:
    """Runs `call` and appends both lines to `output`, an unbuffered file in append mode."""
    fields = dataclasses.asdict(operation)
    fields |= {"start_time": time.time(), "end_time": None}
    output.write(json.dumps(fields).encode() + b"\n")
    try:
        fields |= {"result": call(), "outcome": "ok"}
    except OSError as error:
        fields["outcome"] = errno.errorcode[error.errno]
    fields["end_time"] = time.time()
    output.write(json.dumps(fields).encode() + b"\n")
    return Operation(**fields)


def parse_history(lines: Iterable[bytes]) -> list[Operation]:
    """Returns the operations by start time. Ignores an incomplete last line."""
    operations = {}
    for fields in (json.loads(line) for line in lines if line.endswith(b"\n")):
        fields["end_time"] = fields["end_time"] or math.inf
        operations[fields["worker"], fields["start_time"]] = Operation(**fields)
    return sorted(operations.values(), key=lambda operation: operation.start_time)


def load_history(paths: Iterable[Path]) -> list[Operation]:
    return parse_history(line for path in paths for line in path.read_bytes().splitlines(True))
