"""Measures round trips, bandwidth and flushes without QuorumFS. The limits derive from these."""

import contextlib
import os
import socket
import socketserver
import statistics
import tempfile
import time
from pathlib import Path

from fleet.layout import Host

# The first byte of a connection selects what the server does.
ECHO, DISCARD, SEND = b"e", b"d", b"s"
BLOCK_SIZE = 1 << 20
SAMPLE_COUNT = 31
TIMEOUT = 30


class ProbeHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        block = bytearray(BLOCK_SIZE)
        with contextlib.suppress(ConnectionError):
            mode = self.request.recv(1)
            while mode == SEND:
                self.request.sendall(block)
            while byte_count := self.request.recv_into(block):
                if mode == ECHO:
                    self.request.sendall(block[:byte_count])


def connect_probe(server: Host, mode: bytes) -> socket.socket:
    connection = socket.create_connection((server.address, server.probe_port), TIMEOUT)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(mode)
    return connection


def time_round_trip(connection: socket.socket) -> float:
    start_time = time.monotonic()
    connection.sendall(b"?")
    if not connection.recv(1):
        raise ConnectionError("the probe server has closed the connection")
    return time.monotonic() - start_time


def measure_round_trip_seconds(server: Host) -> float:
    with connect_probe(server, ECHO) as connection:
        return statistics.median(time_round_trip(connection) for _ in range(SAMPLE_COUNT))


def measure_flush_seconds(directory: Path) -> float:
    def time_flush(descriptor: int) -> float:
        start_time = time.monotonic()
        os.pwrite(descriptor, os.urandom(4096), 0)
        os.fdatasync(descriptor)
        return time.monotonic() - start_time

    with tempfile.TemporaryFile(dir=directory) as file:
        return statistics.median(time_flush(file.fileno()) for _ in range(SAMPLE_COUNT))


def measure_upload_rate(server: Host, seconds: float) -> float:
    """Returns bytes per second, as does measure_download_rate."""
    block, byte_count = bytes(BLOCK_SIZE), 0
    with connect_probe(server, DISCARD) as connection:
        start_time = time.monotonic()
        while not byte_count or time.monotonic() < start_time + seconds:
            byte_count += connection.send(block)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
        return byte_count / (time.monotonic() - start_time)


def measure_download_rate(server: Host, seconds: float) -> float:
    block, byte_count = bytearray(BLOCK_SIZE), 0
    with connect_probe(server, SEND) as connection:
        start_time = time.monotonic()
        while not byte_count or time.monotonic() < start_time + seconds:
            received_count = connection.recv_into(block)
            if not received_count:
                raise ConnectionError(f"the probe server of {server.name} has ended")
            byte_count += received_count
        return byte_count / (time.monotonic() - start_time)
