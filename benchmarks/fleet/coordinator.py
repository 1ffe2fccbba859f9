"""Gives all machines one clock, and starts each phase on all of them at the same time.

A machine sends JSON lines. `null` asks for the time. `[machine, barrier, timeout]` waits until
every machine has sent that barrier, or until `timeout` seconds after the first one did.
"""

import contextlib
import json
import socket
import socketserver
import threading
import time
from collections.abc import Iterator

from fleet.layout import COORDINATOR_PORT, Layout
from harness.polling import wait_until

CONNECT_TIMEOUT = 180
START_DELAY = 0.3  # For the reply to reach every machine.
CLOCK_PROBE_COUNT = 20
CLOCK_PROBE_INTERVAL = 0.02


class Barriers:
    """A machine that misses a barrier is excluded from all later ones. Thread-safe."""

    def __init__(self, machine_names: set[str]) -> None:
        self._expected_names = machine_names
        self._arrived_names: dict[str, set[str]] = {}
        self._start_times: dict[str, float] = {}
        self._condition = threading.Condition()

    def wait_for_all(self, machine_name: str, barrier: str, timeout: float) -> float | None:
        """Returns the common start time, or None to an excluded machine."""
        with self._condition:
            if machine_name not in self._expected_names:
                return None
            arrived_names = self._arrived_names.setdefault(barrier, set())
            arrived_names.add(machine_name)
            self._condition.wait_for(
                lambda: barrier in self._start_times or arrived_names >= self._expected_names,
                timeout,
            )
            if barrier not in self._start_times:
                self._expected_names &= arrived_names
                self._start_times[barrier] = time.time() + START_DELAY
                self._condition.notify_all()
            return self._start_times[barrier] if machine_name in self._expected_names else None

    def exclude_machine(self, machine_name: str) -> None:
        with self._condition:
            self._expected_names.discard(machine_name)
            self._condition.notify_all()

    def wait_until_all_excluded(self, timeout: float) -> None:
        with self._condition:
            self._condition.wait_for(lambda: not self._expected_names, timeout)


class ThreadingServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 4096


@contextlib.contextmanager
def run_server(
    address: str, port: int, handler: type[socketserver.BaseRequestHandler]
) -> Iterator[None]:
    with ThreadingServer((address, port), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_coordinator(layout: Layout) -> Iterator[None]:
    barriers = Barriers({host.name for host in layout.hosts})

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            machine_name = ""
            with contextlib.suppress(ConnectionError):
                for request in map(json.loads, self.rfile):
                    machine_name = request[0] if request else machine_name
                    reply = barriers.wait_for_all(*request) if request else time.time()
                    self.wfile.write(json.dumps(reply).encode() + b"\n")
            barriers.exclude_machine(machine_name)

    with run_server(layout.get_coordinator().address, COORDINATOR_PORT, Handler):
        yield
        barriers.wait_until_all_excluded(timeout=10)  # They have then read their last reply.


class CoordinatorClient:
    def __init__(self, layout: Layout, machine_name: str) -> None:
        self._address = layout.get_coordinator().address, COORDINATOR_PORT
        self._machine_name = machine_name
        self.clock_offset = 0.0  # The coordinator's time minus this machine's.
        wait_until(
            self._try_connect, f"the coordinator at {self._address} replies", CONNECT_TIMEOUT
        )

    def close(self) -> None:
        self._stream.close()

    def get_time(self) -> float:
        return time.time() + self.clock_offset

    def sleep_until(self, wake_time: float) -> None:
        time.sleep(max(0, wake_time - self.get_time()))

    def synchronize_clock(self) -> float:
        """Sets `clock_offset`, and returns the bound on its error: half of a round trip."""
        estimates = []
        for _ in range(CLOCK_PROBE_COUNT):
            send_time = time.time()
            remote_time = self._send_request(None)
            max_error = (time.time() - send_time) / 2
            estimates.append((max_error, remote_time - send_time - max_error))
            time.sleep(CLOCK_PROBE_INTERVAL)
        max_error, self.clock_offset = min(estimates)
        return max_error

    def wait_for_barrier(self, barrier: str, timeout: float) -> float:
        """Returns the common start time, which is in the near future."""
        return self._send_request([self._machine_name, barrier, timeout])

    def _try_connect(self) -> bool:
        try:
            with socket.create_connection(self._address) as connection:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._stream = connection.makefile("rwb")
            self._send_request(None)
        except OSError:
            return False
        return True

    def _send_request(self, request: object) -> float:
        self._stream.write(json.dumps(request).encode() + b"\n")
        self._stream.flush()
        reply = json.loads(self._stream.readline() or "null")
        if reply is None:
            raise ConnectionError(f"the coordinator has ended or excluded this machine: {request=}")
        return float(reply)
