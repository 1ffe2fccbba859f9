"""`quorumfs init` and `credential`."""

import tomllib
from pathlib import Path

from harness import Cluster, run_quorumfs, wait_until
from harness.command import CommandResult


def run_init(directory: Path, racks_by_master: dict[str, str], *options: str) -> CommandResult:
    config_path = directory / "cluster.toml"
    config_path.write_text(
        "".join(
            f'[[nodes]]\nname="{name}"\nrole="master"\naddress="{name}:7400"\nrack="{rack}"\n'
            for name, rack in racks_by_master.items()
        )
    )
    arguments = [f"--config={config_path}", f"--output-directory={directory / 'output'}", *options]
    return run_quorumfs("init", *arguments, check=False)


def test_init_refuses_a_rack_that_holds_a_majority(scratch_directory: Path) -> None:
    racks = {"m1": "east", "m2": "east", "m3": "west"}
    assert 'rack "east" holds 2 of 3 masters' in run_init(scratch_directory, racks).stderr
    assert not (scratch_directory / "output").exists()
    assert run_init(scratch_directory, racks, "--skip-rack-check").returncode == 0


def test_second_init_keeps_ids_and_keys_and_creates_no_token(scratch_directory: Path) -> None:
    nodes = scratch_directory / "output/nodes"
    assert run_init(scratch_directory, {"m1": "a", "m2": "b", "m3": "c"}).returncode == 0
    (nodes / "m1/bootstrap-token").unlink()
    credential = {path: path.read_bytes() for path in (nodes / "m1/credential").iterdir()}

    assert run_init(scratch_directory, {"m4": "c", "m2": "b", "m1": "a"}).returncode == 0
    config = tomllib.loads((nodes / "m4/node.toml").read_text())
    assert {node["name"]: node["id"] for node in config["nodes"]} == {"m1": 1, "m2": 2, "m4": 4}
    assert {path: path.read_bytes() for path in credential} == credential
    assert not (nodes / "m1/bootstrap-token").exists()
    assert not (nodes / "m4/bootstrap-token").exists()


def test_private_keys_are_readable_only_by_their_owner(scratch_directory: Path) -> None:
    run_init(scratch_directory, {"m1": "a", "m2": "b", "m3": "c"})
    files = [path for path in scratch_directory.rglob("*") if path.is_file()]
    modes = [path.stat().st_mode & 0o777 for path in files if b"PRIVATE KEY" in path.read_bytes()]
    assert modes == [0o600] * 7


def test_credential_is_issued_revoked_and_renewed(cluster: Cluster) -> None:
    def change_credential(*arguments: str) -> None:
        run_quorumfs("credential", *arguments, "--dir", cluster.directory)

    def run_as_artist(*arguments: str) -> CommandResult:
        config_path = cluster.directory / "clients/artist/client.toml"
        return run_quorumfs(*arguments, "--config", config_path, check=False)

    change_credential("issue", "artist", "--role", "read-only")
    assert run_as_artist("snapshot", "list").returncode == 0
    assert run_as_artist("snapshot", "create", "a").returncode == 1

    change_credential("revoke", "artist")
    wait_until(lambda: run_as_artist("status").stdout.count("revoked") == 7, "all nodes refuse it")
    assert "revoked" in run_as_artist("snapshot", "list").stderr
    cluster.stop_all_nodes()
    cluster.start_all_nodes()
    assert "revoked" in run_as_artist("snapshot", "list").stderr

    change_credential("renew", "artist")
    assert run_as_artist("snapshot", "list").returncode == 0
