"""A TCP proxy that records, and can alter, the traffic to a node of a test cluster."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress


class Proxy:
    """`streams` has the bytes that each connection has received, by direction."""

    def __init__(self) -> None:
        self.streams: dict[str, list[bytearray]] = {"request": [], "response": []}

    def alter_data(self, data: bytes, direction: str) -> bytes:
        """Return the bytes to forward instead of `data`."""
        return data

    @contextmanager
    def forward_to(self, address: str, listen_port: int = 0) -> Iterator[str]:
        """Yield the address that leads to `address`, on the same host."""
        host, _, port = address.partition(":")
        with socket.create_server((host, listen_port)) as listener:
            threading.Thread(target=self._accept, args=(listener, host, port), daemon=True).start()
            try:
                yield f"{host}:{listener.getsockname()[1]}"
            finally:
                listener.shutdown(socket.SHUT_RDWR)

    def _accept(self, listener: socket.socket, host: str, port: str) -> None:
        with suppress(OSError):
            while True:
                client = listener.accept()[0]
                try:
                    server = socket.create_connection((host, int(port)))
                except OSError:
                    client.close()
                    continue
                for arguments in ((client, server, "request"), (server, client, "response")):
                    threading.Thread(target=self._copy, args=arguments, daemon=True).start()

    def _copy(self, source: socket.socket, target: socket.socket, direction: str) -> None:
        stream = bytearray()
        self.streams[direction].append(stream)
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                stream += data
                target.sendall(self.alter_data(data, direction))
        with suppress(OSError):
            target.shutdown(socket.SHUT_WR)
