"""`quorumfs init` and `credential`."""

import itertools
import shutil
import subprocess
import tomllib
from collections.abc import Sequence
from pathlib import Path

import pytest

from harness import (
    BINARY,
    Cluster,
    ClusterFactory,
    mark_known_bug,
    report_wrong_behavior,
    run_command,
    run_quorumfs,
    wait_until,
)
from harness.command import CommandResult
from harness.network import enter_namespace


def run_init(
    directory: Path,
    racks_by_master: dict[str, str],
    *options: str,
    command_prefix: Sequence[str] = (),
) -> CommandResult:
    config_path = directory / "cluster.toml"
    config_path.write_text(
        "".join(
            f'[[nodes]]\nname="{name}"\nrole="master"\naddress="{name}:7400"\nrack="{rack}"\n'
            for name, rack in racks_by_master.items()
        )
    )
    arguments = [f"--config={config_path}", f"--output-directory={directory / 'output'}", *options]
    return run_command(*command_prefix, BINARY, "init", *arguments, check=False)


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


@pytest.mark.parametrize("fault", ["error=ENOSPC", "signal=KILL"])
def test_repeated_init_completes_an_unfinished_one(scratch_directory: Path, fault: str) -> None:
    def list_files() -> set[Path]:
        return {path for path in output_directory.rglob("*") if path.parent.name != "issued"}

    output_directory, racks = scratch_directory / "output", {"m1": "a", "m2": "b", "m3": "c"}
    assert run_init(scratch_directory, racks).returncode == 0
    expected_files = list_files()
    renames = "?rename,renameat,renameat2"  # Each file is written by one.
    for call_number in itertools.count(1, 3):
        shutil.rmtree(output_directory)
        prefix = ["strace", f"--trace={renames}", f"--inject={renames}:{fault}:when={call_number}"]
        if run_init(scratch_directory, racks, command_prefix=prefix).returncode == 0:
            break
        assert run_init(scratch_directory, racks).returncode == 0
        assert list_files() == expected_files
        assert len({path.read_text() for path in output_directory.rglob("ca.pem")}) == 1
    assert call_number > 30


@pytest.mark.parametrize("fault", ["error=ENOSPC", "signal=KILL"])
def test_unfinished_update_leaves_the_marker(scratch_directory: Path, fault: str) -> None:
    def read_configs() -> dict[Path, str]:
        return {path: path.read_text() for path in output_directory.rglob("*.toml")}

    output_directory, saved_directory = scratch_directory / "output", scratch_directory / "saved"
    marker_path, racks = output_directory / "update-unfinished", {"m1": "a", "m2": "b", "m3": "c"}
    assert run_init(scratch_directory, racks).returncode == 0
    for token_path in output_directory.glob("nodes/*/bootstrap-token"):
        token_path.unlink()
    shutil.copytree(output_directory, saved_directory)
    old_configs = read_configs()
    racks["m4"] = "d"
    assert run_init(scratch_directory, racks).returncode == 0
    new_configs = read_configs()
    renames = "?rename,renameat,renameat2"
    for call_number in itertools.count(1):
        shutil.rmtree(output_directory)
        shutil.copytree(saved_directory, output_directory)
        prefix = ["strace", f"--trace={renames}", f"--inject={renames}:{fault}:when={call_number}"]
        if run_init(scratch_directory, racks, command_prefix=prefix).returncode == 0:
            break
        assert marker_path.exists() or read_configs() == old_configs
        assert run_init(scratch_directory, racks).returncode == 0
        assert read_configs() == new_configs
        assert (output_directory / "nodes/m4/credential/certificate.pem").exists()
        assert not marker_path.exists()
        assert not list(output_directory.glob("nodes/*/bootstrap-token"))
    assert call_number > 10


def test_unfinished_update_does_not_replace_the_authority(scratch_directory: Path) -> None:
    authority, racks = scratch_directory / "output/authority", {"m1": "a", "m2": "b", "m3": "c"}
    assert run_init(scratch_directory, racks).returncode == 0
    key = (authority / "key.pem").read_text()
    assert "another role" in run_init(scratch_directory, racks | {"admin": "d"}).stderr
    assert (authority.parent / "update-unfinished").exists()
    (authority / "nodes.toml").unlink()
    assert "restore that file" in run_init(scratch_directory, racks).stderr
    assert (authority / "key.pem").read_text() == key


@mark_known_bug("mistyped_master_address", is_deterministic=True)
def test_address_of_a_master_that_never_ran_is_corrected(scratch_directory: Path) -> None:
    racks = {"m1": "a", "m2": "b", "m3": "c"}
    assert run_init(scratch_directory, racks).returncode == 0
    assert run_init(scratch_directory, racks | {"m4": "d"}).returncode == 0
    config_path, output_directory = scratch_directory / "cluster.toml", scratch_directory / "output"
    config_path.write_text(config_path.read_text().replace("m4:7400", "m4:7401"))
    with report_wrong_behavior():
        run_quorumfs("init", "--config", config_path, "--output-directory", output_directory)
        assert "m4:7401" in (output_directory / "nodes/m4/node.toml").read_text()


@mark_known_bug("status_omits_new_read_node", is_deterministic=True)
def test_outdated_client_config_shows_a_stopped_new_slave(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0)
    old_config_path = shutil.copy(cluster.config_path, cluster.directory / "old-client.toml")
    cluster.run_cluster_command("add", "slave")
    cluster.wait_until_serving("slave-1")
    cluster.stop_node("slave-1")
    status = run_quorumfs("status", "--config", old_config_path).stdout
    with report_wrong_behavior():
        assert "slave-1 is unreachable" in status


@mark_known_bug("expired_certificates_fill_revocations", is_deterministic=True)
def test_expired_certificate_takes_no_revocation_slot(start_cluster: ClusterFactory) -> None:
    def run_credential_command(*arguments: str) -> str:
        return run_quorumfs("credential", *arguments, "--dir", cluster.directory).stdout

    cluster = start_cluster(masters=1, slaves=0, caches=0)
    max_revocation_count = 16_384
    earlier_revocations = "".join(f"{number:x}\n" for number in range(1, max_revocation_count))
    (cluster.directory / "authority/revoked").write_text(earlier_revocations)
    run_credential_command("issue", "intern", "--role=read-only", "--validity=1s")
    run_credential_command("issue", "artist", "--role=read-only")
    wait_until(lambda: "expired" in run_credential_command("list"), "the certificate expires")
    run_credential_command("revoke", "intern")
    with report_wrong_behavior():
        run_credential_command("revoke", "artist")


def test_input_past_a_limit_is_refused(scratch_directory: Path) -> None:
    racks = {f"m{index}": str(index) for index in range(16)}
    assert "16 masters exceed the limit of 15" in run_init(scratch_directory, racks).stderr
    assert run_init(scratch_directory, {"m1": "a", "m2": "b", "m3": "c"}).returncode == 0
    config_path = scratch_directory / "output/clients/admin/client.toml"
    text = config_path.read_text()
    for line, expected_message in [
        (f'client_name = "{"n" * 300}"', "client.toml:1: client_name: 300 bytes exceed the limit"),
        (".".join(["a"] * 300_000) + " = 1", "client.toml:1: too many dots"),
        ("[" + ".".join(["a"] * 300_000) + "]", "client.toml:1: too many dots"),
        ("unknown = " + "[" * 300_000, "client.toml:1: "),
    ]:
        config_path.write_text(f"{line}\n{text}")
        result = run_quorumfs("snapshot", "list", "--config", config_path, check=False)
        assert (result.returncode, expected_message in result.stderr) == (1, True)


@pytest.mark.needs_root
@pytest.mark.parametrize("peer_host", ["192.0.2.2", "127.0.1.2"])
def test_name_that_resolves_to_loopback(scratch_directory: Path, peer_host: str) -> None:
    """Debian maps a machine's own name to 127.0.1.1."""
    assert run_init(scratch_directory, {"m1": "a", "m2": "b"}, "--skip-rack-check").returncode == 0
    config_path = scratch_directory / "output/nodes/m1/node.toml"
    config_path.write_text(
        'data_directory="data"\nruntime_directory="run"\n' + config_path.read_text()
    )
    hosts_path = scratch_directory / "hosts"
    hosts_path.write_text(f"127.0.1.1 m1\n{peer_host} m2\n")
    script = 'mount --bind "$1" /etc/hosts && exec "$2" serve --config "$3"'
    command = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        script,
        "sh",
        str(hosts_path),
        str(BINARY),
        str(config_path),
    ]
    with enter_namespace(None):
        run_command("ip", "link", "set", "lo", "up")
        run_command("ip", "address", "add", "192.0.2.2/32", "dev", "lo")
        with subprocess.Popen(command) as process:
            try:
                listeners = wait_until(
                    lambda: run_command("ss", "-Hltn", "sport = 7400").stdout, "the node listens"
                )
            finally:
                process.kill()
    assert ("0.0.0.0:7400" if peer_host == "192.0.2.2" else "127.0.1.1:7400") in listeners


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
