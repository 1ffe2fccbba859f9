"""`init` must be able to read the registry that it wrote after a new node took a removed node's
address.

Steps:
1. Run `init` for three masters.
2. In cluster.toml, replace master-2 by master-4 with the same address, and run `init`.
3. Run `init` again with the same file.

Expected: step 3 succeeds. If step 2 refuses the address, `init` with the first file still
succeeds. The control gives master-4 a new address.
"""

import pytest

from regressions.support.cluster import CommandResult, run_command
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case


def run_init(context: Context, host_numbers: dict[str, int]) -> CommandResult:
    config_path = context.directory / "cluster.toml"
    config_path.write_text(
        "".join(
            f'[[nodes]]\nname = "{name}"\nrole = "master"\n'
            f'address = "127.0.0.{number}:7400"\nrack = "rack-{number}"\n'
            for name, number in host_numbers.items()
        )
    )
    return run_command(
        BINARY,
        "init",
        "--config",
        config_path,
        "--output-directory",
        context.directory / "deployment",
        check=False,
    )


def check_reused_address(context: Context) -> str:
    first_nodes = {"master-1": 1, "master-2": 2, "master-3": 3}
    second_nodes = {"master-1": 1, "master-4": 4 if context.is_control else 2, "master-3": 3}
    assert run_init(context, first_nodes).status == 0
    second_result = run_init(context, second_nodes)
    third_result = run_init(context, first_nodes if second_result.status else second_nodes)
    return check_behavior(
        third_result.status == 0, f"second_init=({second_result}) third_init=({third_result})"
    )


@pytest.mark.parametrize(
    "case", [Case("reused_address_breaks_init", check_reused_address)], ids=str
)
def test_reused_address_breaks_init(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
