"""Two Samba gateways with CTDB. `scripts/test gateways` also runs the tests that take minutes."""

import concurrent.futures
import contextlib
import itertools
import re
import signal
from collections.abc import Iterator

import pytest

from harness import run_command, wait_until
from harness.gateways import (
    ALTERNATING_ADDRESS,
    PASSWORD,
    PUBLIC_ADDRESSES,
    TIMEOUT,
    USER,
    Gateway,
    connect_user,
    run_gateways,
    wait_for_balance,
)
from harness.network import SUBNETS, RoutedCluster
from harness.smb_client import SHARING_VIOLATION, SmbConnection, SmbError

pytestmark = [pytest.mark.needs_root, pytest.mark.slow]

TORTURE_SUITES = [
    "smb2.sharemode",
    "smb2.deny",
    "smb2.lock",
    "base.deny1",
    "base.deny2",
    "base.deny3",
    "base.denydos",
    "base.ntdeny1",
    "base.ntdeny2",
    "base.lock",
    "raw.lock",
]
# Samba has no resilient handles, and durable ones need the oplocks that the share turns off.
UNSUPPORTED_TESTS = ["replay_broken_windows", "replay_smb3_specification_durable"]


@pytest.fixture
def gateways(routed_cluster: RoutedCluster) -> Iterator[list[Gateway]]:
    with run_gateways(routed_cluster) as new_gateways:
        yield new_gateways


def list_torture_failures(suite: str) -> list[str]:
    """Successive connections of the suite go to different gateways."""
    options = ["--configfile=/dev/null", "--option=client min protocol=NT1", "--target=samba3"]
    options += [f"--user={USER}%{PASSWORD}", "--use-kerberos=off"]
    share = f"//{ALTERNATING_ADDRESS}/studio"
    result = run_command("smbtorture", share, *options, suite, check=False, timeout=1800)
    print(result.stdout, result.stderr)
    failures = re.findall(r"^(?:failure|error): (\S+)", result.stdout, re.MULTILINE)
    assert failures or (result.returncode == 0 and "\nsuccess: " in result.stdout)
    return failures


def assert_open_is_refused(connection: SmbConnection, name: str) -> None:
    with pytest.raises(SmbError) as refusal:
        connection.open_exclusively(name)
    assert refusal.value.status == SHARING_VIOLATION


def wait_for_takeover(survivor: Gateway) -> None:
    wait_until(
        lambda: survivor.list_served_addresses() == PUBLIC_ADDRESSES,
        "one gateway serves both addresses",
        TIMEOUT,
    )


def reopen_file(address: str, name: str) -> tuple[SmbConnection, int]:
    """Reconnects and opens the file until both succeed, as Windows and its user do."""

    def try_to_open() -> tuple[SmbConnection, int] | None:
        with contextlib.suppress(SmbError):
            connection = connect_user(address)
            return connection, connection.open_exclusively(name)
        return None

    return wait_until(try_to_open, f"{name} opens through address={address}", TIMEOUT)


def test_share_modes_and_locks_hold_across_gateways_and_the_death_of_one(
    gateways: list[Gateway],
) -> None:
    gateways.sort(key=Gateway.is_leader)  # The victim then holds the cluster lock.
    survivor, victim = gateways
    assert not list_torture_failures("smb2.lock.overlap")
    survivor_address, victim_address = wait_for_balance(gateways)
    staying, moving = connect_user(survivor_address), connect_user(victim_address)
    kept_handle, lost_handle = staying.open_exclusively("kept"), moving.open_exclusively("moved")
    assert_open_is_refused(moving, "kept")
    assert_open_is_refused(staying, "moved")
    moving.write_data(lost_handle, b"confirmed")

    victim.kill()
    wait_for_takeover(survivor)
    with pytest.raises(SmbError):
        moving.write_data(lost_handle, b"lost")
    moving, handle = reopen_file(victim_address, "moved")
    assert moving.read_data(handle, 9) == b"confirmed"
    assert_open_is_refused(moving, "kept")
    staying.write_data(kept_handle, b"uninterrupted")


@pytest.mark.full_size
@pytest.mark.timeout(3600)
def test_smbtorture_passes_across_gateways(gateways: list[Gateway]) -> None:
    failures = [name for suite in TORTURE_SUITES for name in list_torture_failures(suite)]
    assert failures == UNSUPPORTED_TESTS


@pytest.mark.full_size
@pytest.mark.parametrize("is_leader", [False, True], ids=["follower", "leader"])
@pytest.mark.parametrize("fault", ["partition", "pause"])
def test_gateway_that_returns_does_not_overwrite_a_later_save(
    routed_cluster: RoutedCluster, gateways: list[Gateway], fault: str, is_leader: bool
) -> None:
    gateways.sort(key=lambda gateway: gateway.is_leader() == is_leader)
    survivor, victim = gateways
    address = wait_for_balance(gateways)[1]
    old_connection = connect_user(address, timeout=20)
    old_handle = old_connection.open_exclusively("file")
    old_connection.write_data(old_handle, b"first")

    if fault == "pause":
        victim.signal_processes(signal.SIGSTOP)
    else:
        links = itertools.permutations(SUBNETS, 2)
        routed_cluster.drop_packets((a, b) for a, b in links if victim.host in (a, b))
        # The mount now holds a write back instead of sending it in the session that will expire.
        wait_until(lambda: not victim.has_usable_mount(), "the session is unconfirmed")
    with pytest.raises(SmbError):
        old_connection.write_data(old_handle, b"stale")
    victim.set_public_link("down")
    wait_for_takeover(survivor)
    connection, handle = reopen_file(address, "file")
    connection.write_data(handle, b"later")
    connection.close_file(handle)

    routed_cluster.heal_network()
    victim.set_public_link("up")
    victim.signal_processes(signal.SIGCONT)
    wait_until(victim.has_usable_mount, "the mount is replaced", TIMEOUT)
    address = wait_for_balance(gateways)[1]
    connection, handle = reopen_file(address, "file")
    assert connection.read_data(handle, 5) == b"later"
    connection.write_data(handle, b"final")
    assert_open_is_refused(connect_user(wait_for_balance(gateways)[0]), "file")


@pytest.mark.full_size
def test_saves_stay_whole_while_gateways_and_masters_restart(
    routed_cluster: RoutedCluster, gateways: list[Gateway]
) -> None:
    """Each client increments a counter under an exclusive open, so an overlap loses an update."""
    confirmed_values: list[int] = []
    is_running = True

    def increment_counter(address: str) -> None:
        while is_running:
            connection, handle = reopen_file(address, "counter")
            with contextlib.suppress(SmbError):
                value = int.from_bytes(connection.read_data(handle, 8)) + 1
                connection.write_data(handle, value.to_bytes(8))
                confirmed_values.append(value)
                connection.close_file(handle)

    def wait_for_progress() -> None:
        count = len(confirmed_values) + 20
        wait_until(lambda: len(confirmed_values) >= count, "clients save", TIMEOUT)

    connection, handle = reopen_file(PUBLIC_ADDRESSES[0], "counter")
    connection.write_data(handle, bytes(8))
    connection.close_file(handle)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        clients = [executor.submit(increment_counter, address) for address in PUBLIC_ADDRESSES]
        try:
            for victim, survivor in itertools.permutations(gateways):
                wait_for_progress()
                sequencer = routed_cluster.wait_for_sequencer()
                routed_cluster.kill_nodes(sequencer)
                victim.kill()
                wait_for_takeover(survivor)
                wait_for_progress()
                routed_cluster.recover_nodes(sequencer)
                victim.start()
                wait_for_balance(gateways)
            wait_for_progress()
        finally:
            is_running = False
    for client in clients:
        client.result()
    assert confirmed_values == sorted(set(confirmed_values))
