"""A strict mount must be able to read an unchanged file while commits are slow.

1. Write a file. Mount through a proxy that can delay each direction.
2. Set a round-trip time of 1.1 s, as on a congested link, which is far below the timeout of 10
   s.
3. Read an open descriptor, and open and read the file.

Expected: both succeed. The control uses a round-trip time of 0.2 s.
"""

import os
import queue
import re
import socket
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, poll_until, start_call
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("slow_commits_block_reads")


class DelayingProxy:
    delay: float = 0

    def add_listener(self, address: re.Match[str]) -> str:
        listener = socket.create_server(("127.0.0.1", 0))
        start_call(self.accept_connections, listener, (address[1], int(address[2])))
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def accept_connections(self, listener: socket.socket, address: tuple[str, int]) -> None:
        while True:
            client, server = listener.accept()[0], socket.create_connection(address)
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                segments: queue.Queue[tuple[float, bytes]] = queue.Queue()
                start_call(self.receive_segments, source, segments)
                start_call(self.send_segments, destination, segments)

    def receive_segments(
        self, source: socket.socket, segments: queue.Queue[tuple[float, bytes]]
    ) -> None:
        while data := source.recv(65536):
            segments.put((time.monotonic() + self.delay, data))
        segments.put((0, b""))

    def send_segments(
        self, destination: socket.socket, segments: queue.Queue[tuple[float, bytes]]
    ) -> None:
        while (segment := segments.get())[1]:
            time.sleep(max(0, segment[0] - time.monotonic()))
            destination.sendall(segment[1])
        destination.shutdown(socket.SHUT_WR)


def read_during_slow_commits(context: Context) -> str:
    cluster, proxy = Cluster(context).start_nodes("--masters", 3), DelayingProxy()
    config_path = cluster.config_path.with_name("proxied.toml")
    config_path.write_text(
        re.sub(r"(127[\d.]+):(\d+)", proxy.add_listener, cluster.config_path.read_text())
    )
    path = cluster.mount_node(config_path=config_path) / "file"
    path.write_bytes(b"contents")
    descriptor = os.open(path, os.O_RDONLY)
    proxy.delay = float(os.environ.get("ROUND_TRIP_TIME", 0.2 if context.is_control else 1.1)) / 2
    time.sleep(3)
    start_time = time.monotonic()
    calls = {
        "pread": start_call(os.pread, descriptor, 8, 0),
        "open": start_call(path.read_bytes),
        "mkdir": start_call(os.mkdir, path.with_name("directory")),
    }
    poll_until(lambda: all(call.done() for call in calls.values()), 24)
    results = {name: call.result() if call.done() else "blocked" for name, call in calls.items()}
    return check_behavior(
        not any(isinstance(result, str) for result in results.values()),
        f"results={results} after {time.monotonic() - start_time:.1f} s",
    )


@pytest.mark.parametrize(
    "case", [Case("read_during_slow_commits", read_during_slow_commits)], ids=str
)
def test_slow_commits_block_reads(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
