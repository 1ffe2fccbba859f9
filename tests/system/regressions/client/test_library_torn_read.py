"""BlockingClient::read_file returns a mixture of two versions of a file of less than 1 MiB.

1. A mount writes 20 files of 900,000 bytes, each with 600 sequential writes of 1,500 bytes.
2. For each file, one BlockingClient repeats read_file while another calls write_file with
   900,000 other bytes.

Expected: write_file replaces the contents "atomically for up to 1 MiB", so each read returns the
old or the new contents. The control writes each file with one write.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.programs import build_client_program
from regressions.support.cluster import Cluster, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_COUNT, FILE_SIZE, WRITE_SIZE = 20, 900_000, 1_500


def read_during_replacement(context: Context) -> str:
    program = build_client_program(context, "library_torn_read.cc")
    cluster = Cluster(context).start_nodes("--masters", 3)
    mount_point = cluster.mount_node()
    write_size = FILE_SIZE if context.is_control else WRITE_SIZE

    def write_file(index: int) -> None:
        with open(mount_point / f"file-{index}", "wb", buffering=0) as file:
            for _ in range(FILE_SIZE // write_size):
                file.write(b"O" * write_size)

    with ThreadPoolExecutor(FILE_COUNT) as executor:
        list(executor.map(write_file, range(FILE_COUNT)))
    mixed_reads = run_command(program, cluster.config_path, FILE_COUNT).stdout.splitlines()
    affected_count = len({line.split(":")[0] for line in mixed_reads})
    return check_behavior(
        not mixed_reads,
        f"{affected_count} of {FILE_COUNT} replacements gave a mixed read {mixed_reads[:1]}",
    )


@pytest.mark.parametrize(
    "case", [Case("read_during_replacement", read_during_replacement, timeout=170)], ids=str
)
def test_library_torn_read(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
