"""The HTTP connections to the addresses of one URL."""

import http.client
import os
import select
import socket
import ssl
from collections import deque
from typing import NamedTuple
from urllib.parse import urlsplit

WRITE_CHUNK_BYTES = 16 << 10
_MAX_IDLE_CONNECTIONS = 64


class Connection(NamedTuple):
    http: http.client.HTTPConnection
    address: str
    pid: int
    """The process that has opened it. A forked child must not use it."""


class ConnectionPool:
    """Uses one address of the URL's host until that fails, and then the next."""

    def __init__(self, url: str, ca_file: str | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.username:
            raise ValueError("each of urls must have the form http[s]://HOST[:PORT]")
        self.url = url
        self.path_prefix = parts.path.rstrip("/")
        self._host = parts.hostname
        self._port = parts.port or (443 if parts.scheme == "https" else 80)
        self._tls = ssl.create_default_context(cafile=ca_file) if parts.scheme == "https" else None
        self._idle: deque[Connection] = deque()
        # In order of preference. Threads replace the list, and never modify it.
        self._addresses: list[str] = []

    def acquire_connection(self, timeout_seconds: float) -> Connection:
        while idle := self._pop_idle():
            poller = select.poll()
            poller.register(idle.http.sock, select.POLLIN)
            # A request on a connection that the node has closed would have an unknown outcome.
            if (
                idle.pid == os.getpid()
                and idle.address == self._addresses[0]
                and not poller.poll(0)
            ):
                return idle
            idle.http.close()
        *first_addresses, last_address = self._resolve_addresses()
        for address in first_addresses:
            try:
                return self._open_connection(address, timeout_seconds)
            except (TimeoutError, ssl.SSLCertVerificationError):
                raise
            except OSError:
                continue
        return self._open_connection(last_address, timeout_seconds)

    def release_connection(self, connection: Connection) -> None:
        if connection.http.sock is not None and len(self._idle) < _MAX_IDLE_CONNECTIONS:
            self._idle.append(connection)
        else:
            connection.http.close()

    def demote_address(self, address: str) -> None:
        self._addresses = sorted(self._addresses, key=address.__eq__)

    def close(self) -> None:
        while idle := self._pop_idle():
            idle.http.close()

    def _resolve_addresses(self) -> list[str]:
        records = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
        ranks = {address: rank for rank, address in enumerate(self._addresses)}
        addresses = dict.fromkeys(str(record[4][0]) for record in records)
        self._addresses = sorted(addresses, key=lambda address: ranks.get(address, len(ranks)))
        return self._addresses

    def _open_connection(self, address: str, timeout_seconds: float) -> Connection:
        try:
            stream = socket.create_connection((address, self._port), timeout_seconds)
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if hasattr(socket, "TCP_NOTSENT_LOWAT"):
                # A write then returns as the link takes the data, which shows its progress.
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, WRITE_CHUNK_BYTES)
            if self._tls is None:
                connection = http.client.HTTPConnection(self._host, self._port)
            else:
                connection = http.client.HTTPSConnection(self._host, self._port, context=self._tls)
                stream = self._tls.wrap_socket(stream, server_hostname=self._host)
        except OSError:
            self.demote_address(address)
            raise
        connection.sock = stream
        return Connection(connection, address, os.getpid())

    def _pop_idle(self) -> Connection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None
