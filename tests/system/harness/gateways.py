"""Two Samba gateways with the configuration of examples/ctdb, on the hosts of a RoutedCluster.

Each has its own mount, PID and network namespaces, so nothing starts or changes on this machine.
Their public addresses are on a bridge in the router's namespace, where the SMB clients run.
"""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.command import BINARY, REPOSITORY_ROOT, Argument, CommandResult, run_command
from harness.network import (
    SUBNETS,
    RoutedCluster,
    enter_namespace,
    get_client_host,
    get_namespace_path,
    run_ip_commands,
)
from harness.polling import wait_until
from harness.smb_client import SmbConnection

HOSTS = [get_client_host("master-1"), get_client_host("master-2")]
PUBLIC_ADDRESSES = ["192.0.2.11", "192.0.2.12"]
# Successive connections to it go to the two public addresses in turn.
ALTERNATING_ADDRESS = "192.0.2.100"
USER, PASSWORD = "daemon", "password"
TIMEOUT = 240
# These only shorten the start. The detection of failures keeps its defaults.
TUNABLES = "RerecoveryTimeout=1\nMonitorInterval=3\n"
# Some suites of smbtorture need SMB1, which would delay each sharing violation by a second.
GLOBAL_SETTINGS = """
server min protocol = NT1
defer sharing violations = no
load printers = no
disable spoolss = yes
"""


class Gateway:
    def __init__(self, cluster: RoutedCluster, index: int) -> None:
        self.cluster, self.index, self.host = cluster, index, HOSTS[index]
        self.directory = cluster.directory.with_name(f"gateway-{index}")
        self.directory.mkdir()
        (self.directory / "nodes").write_text("".join(f"{SUBNETS[host]}.2\n" for host in HOSTS))
        (self.directory / "ctdb.tunables").write_text(TUNABLES)
        (self.directory / "global.conf").write_text(GLOBAL_SETTINGS)
        self._namespace = cluster.namespaces[self.host]
        self._interface = f"public{index}"
        self._process: subprocess.Popen[bytes] | None = None
        self._init_pid = 0
        peer = f"peer name eth1 netns {get_namespace_path(self._namespace)}"
        run_ip_commands(f"link add {self._interface} master public type veth {peer}")

    def start(self) -> None:
        """Boots it with empty databases."""
        command: list[str | Path] = ["setpriv", "--pdeathsig=KILL"]
        command += ["unshare", "--pid", "--kill-child", "--mount-proc", "--uts"]
        command += [Path(__file__).with_name("boot-gateway"), self.directory, BINARY]
        command += [self.cluster.directory / "clients/admin", REPOSITORY_ROOT / "examples"]
        with enter_namespace(self._namespace), (self.directory / "boot.log").open("a") as log:
            run_ip_commands("address flush dev eth1", "link set eth1 up")
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self.set_public_link("up")
        children = Path(f"/proc/{self._process.pid}/task/{self._process.pid}/children")
        self._init_pid = int(wait_until(children.read_text, "the gateway has an init process"))

    def kill(self) -> None:
        """Ends all its processes at once. Its SMB clients get no packet that tells them."""
        if self._process is None:
            return
        self.set_public_link("down")
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._init_pid, signal.SIGKILL)
        self._process.wait()
        self._process = None

    def set_public_link(self, state: str) -> None:
        run_ip_commands(f"link set {self._interface} {state}")

    def signal_processes(self, signal_number: int) -> None:
        """Signals the processes of its PID namespace."""
        namespace = os.readlink(f"/proc/{self._init_pid}/ns/pid")
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                if os.readlink(directory / "ns/pid") == namespace:
                    os.kill(int(directory.name), signal_number)

    def run_command(self, *arguments: Argument, check: bool = True) -> CommandResult:
        assert self._process and self._process.poll() is None, f"gateway {self.index} has ended"
        return run_command("nsenter", "--all", "--target", self._init_pid, *arguments, check=check)

    def is_leader(self) -> bool:
        return self.run_command("ctdb", "leader", check=False).stdout.strip() == str(self.index)

    def has_usable_mount(self) -> bool:
        command = ["timeout", "2", "getfattr", "--name=quorumfs.fail_stop", "/mnt/studio"]
        return self.run_command(*command, check=False).returncode == 0

    def list_served_addresses(self) -> list[str]:
        """Returns its public addresses, or none unless CTDB considers it healthy."""
        if self.run_command("ctdb", "nodestatus", check=False).returncode != 0:
            return []
        output = self.run_command("ip", "address", "show", "dev", "eth1").stdout
        return [address for address in PUBLIC_ADDRESSES if f" {address}/" in output]

    def print_logs(self) -> None:
        for name in ("boot.log", "log/ctdb/log.ctdb", "log/samba/log.smbd"):
            if (path := self.directory / name).exists():
                print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-80:], sep="\n")


def connect_user(address: str, timeout: int = TIMEOUT) -> SmbConnection:
    return SmbConnection(address, USER, PASSWORD, timeout)


def wait_for_balance(gateways: list[Gateway]) -> list[str]:
    """Waits until each gateway serves one public address, and returns those in their order."""

    def find_addresses() -> list[str] | None:
        lists = [gateway.list_served_addresses() for gateway in gateways]
        addresses = [served[0] for served in lists if len(served) == 1]
        return addresses if sorted(addresses) == PUBLIC_ADDRESSES else None

    return wait_until(find_addresses, "each gateway serves one address", TIMEOUT)


def create_public_network() -> None:
    run_ip_commands(
        "link add public address 02:00:00:00:00:01 type bridge",
        "address add 192.0.2.1/24 dev public",
        "link set public up",
        "link set lo up",
    )
    rule = f"add rule ip smb output ip daddr {ALTERNATING_ADDRESS}"
    commands = [
        "add table ip smb",
        "add chain ip smb output { type nat hook output priority -100; }",
        f"{rule} numgen inc mod 2 == 0 dnat to {PUBLIC_ADDRESSES[0]}",
        f"{rule} dnat to {PUBLIC_ADDRESSES[1]}",
    ]
    run_command("nft", "; ".join(commands))


@contextlib.contextmanager
def run_gateways(cluster: RoutedCluster) -> Iterator[list[Gateway]]:
    """Yields two healthy gateways, on whose share USER may create files."""
    create_public_network()
    gateways = [Gateway(cluster, index) for index in range(len(HOSTS))]
    with contextlib.ExitStack() as cleanup:
        for gateway in gateways:
            cleanup.callback(gateway.print_logs)
            cleanup.callback(gateway.kill)
            gateway.start()
        wait_for_balance(gateways)
        script = f"chmod 777 /mnt/studio; yes {PASSWORD} | smbpasswd -s -a {USER}"
        gateways[0].run_command("sh", "-ec", script)
        yield gateways
