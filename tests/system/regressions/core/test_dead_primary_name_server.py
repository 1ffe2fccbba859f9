"""The loss of a rack that holds one master and the first of two name servers must cause no
client error.

Steps, with three masters that have DNS names, and a resolv.conf with two name servers and
default options:
1. Mount through master-1 and write a small file.
2. Kill master-1, and make the first name server silent. getaddrinfo now succeeds after 5 s,
   through the second.
3. Write and read 1 MiB through the mount, run `quorumfs du`, and restart master-1.

Expected: the calls and the command succeed, and master-1 serves again within 40 s.
With --control, the second name server becomes silent instead of the first.
The name servers are threads of this script, on loopback in its private network namespace.
"""

import os
import socket
import struct
import threading
import time
import urllib.request

import pytest

from regressions.support.cluster import MIB, poll_until, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.custom_deployment import Deployment

TYPE_A = 1


class NameServer:
    """Resolves master-N.cluster.test to 127.0.1.N."""

    def __init__(self, address: str) -> None:
        self.address, self.is_silent = address, False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self) -> None:
        while True:
            query, peer = self.socket.recvfrom(512)
            if self.is_silent:
                continue
            question = query[12 : query.index(b"\0", 12) + 5]
            label, answer = question[1 : 1 + question[0]], b""
            if label.startswith(b"master-") and struct.unpack(">H", question[-4:-2])[0] == TYPE_A:
                answer = struct.pack(
                    ">HHHIH4B", 0xC00C, TYPE_A, 1, 3600, 4, 127, 0, 1, int(label[7:])
                )
            header = query[:2] + struct.pack(">HHHHH", 0x8580, 1, bool(answer), 0, 0)
            self.socket.sendto(header + question + answer, peer)


def is_serving(http_address: str) -> bool:
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{http_address}/health", timeout=2
        )
    except OSError:
        return False
    return True


def run_scenario(context: Context) -> str:
    servers = [NameServer("127.0.2.1"), NameServer("127.0.2.2")]
    resolver_config = context.directory / "resolv.conf"
    resolver_config.write_text("".join(f"nameserver {server.address}\n" for server in servers))
    run_command(
        "mount", "--bind", resolver_config, "/etc/resolv.conf"
    )  # The mount namespace is private.
    addresses = {
        f"master-{index}": f"master-{index}.cluster.test:{7400 + index}" for index in (1, 2, 3)
    }
    cluster = Deployment(context, addresses).start_cluster()
    mount = cluster.mount_node("master-1")
    (mount / "small").write_bytes(b"data")

    servers[1 if context.is_control else 0].is_silent = True
    cluster.stop_node("master-1")
    start_time = time.monotonic()
    assert socket.getaddrinfo("master-2.cluster.test", 7402)[0][4][0] == "127.0.1.2"
    lookup_seconds = time.monotonic() - start_time

    content = os.urandom(MIB)
    small_result = try_call((mount / "small").write_bytes, b"more")
    large_result = try_call((mount / "large").write_bytes, content)
    command = cluster.run_client("du", check=False)
    cluster.start_node("master-1")
    has_returned = poll_until(lambda: is_serving(cluster.nodes["master-1"]["http_address"]), 40)
    return check_behavior(
        small_result == 4 and large_result == MIB and command.status == 0 and has_returned,
        f"getaddrinfo succeeds in {lookup_seconds:.1f} s; small write={small_result} large "
        f"write={large_result} "
        f"master-1 serves again={has_returned} du: {command}",
    )


@pytest.mark.parametrize("case", [Case("dead_primary_name_server", run_scenario, 170)], ids=str)
def test_dead_primary_name_server(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
