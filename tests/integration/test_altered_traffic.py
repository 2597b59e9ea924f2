"""A frame that is altered on its way, with valid checksums, has no effect."""

import socket
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness import Cluster

HEADER_SIZE = 40
SIZES_OFFSET = 24
CRC32C_POLYNOMIAL = 0x82F63B78


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (CRC32C_POLYNOMIAL if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def replace_in_frame(data: bytes, old_text: bytes, new_text: bytes) -> bytes:
    """Replace `old_text` in a frame of `data` that has no payload, and correct its checksums."""
    frame_offset = data.rindex(b"EFS", 0, data.index(old_text))
    (message_size,) = struct.unpack_from("<I", data, frame_offset + SIZES_OFFSET)
    data = data.replace(old_text, new_text, 1)
    message_offset = frame_offset + HEADER_SIZE
    header = data[frame_offset:][: HEADER_SIZE - 8]
    header += struct.pack("<I", compute_crc32c(data[message_offset:][:message_size]))
    header += struct.pack("<I", compute_crc32c(header))
    return data[:frame_offset] + header + data[message_offset:]


class AlteringProxy:
    """Forwards connections, and alters the first frame in `direction` that has `old_text`."""

    def __init__(self, direction: str, old_text: bytes, new_text: bytes) -> None:
        self.direction = direction
        self.old_text = old_text
        self.new_text = new_text
        self.has_altered_frame = False

    @contextmanager
    def forward_to(self, address: str) -> Iterator[str]:
        """Yield the address that leads to `address`."""
        host, _, port = address.partition(":")
        with socket.create_server((host, 0)) as listener:
            threading.Thread(target=self._accept, args=(listener, host, port), daemon=True).start()
            yield f"{host}:{listener.getsockname()[1]}"
            listener.shutdown(socket.SHUT_RDWR)

    def _accept(self, listener: socket.socket, host: str, port: str) -> None:
        with suppress(OSError):
            while True:
                sockets = listener.accept()[0], socket.create_connection((host, int(port)))
                for arguments in ((*sockets, "request"), (*sockets[::-1], "response")):
                    threading.Thread(target=self._copy, args=arguments, daemon=True).start()

    def _copy(self, source: socket.socket, target: socket.socket, direction: str) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 20):
                is_selected = direction == self.direction and self.old_text in data
                if is_selected and not self.has_altered_frame:
                    self.has_altered_frame = True
                    data = replace_in_frame(data, self.old_text, self.new_text)
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("direction", ["request", "response"])
def test_altered_frame_is_refused(cluster: Cluster, tmp_path: Path, direction: str) -> None:
    for name in ("first-host", "other-host"):
        cluster.create_key(name)
    config = cluster.config_path.read_text()
    leader_address = cluster.get_node(cluster.get_status()["map_leader"]).address
    proxy = AlteringProxy(direction, b"first-host", b"other-host")
    with proxy.forward_to(leader_address) as proxy_address:
        (tmp_path / "keys").symlink_to(cluster.key_directory)
        (tmp_path / "epochfs.toml").write_text(config.replace(leader_address, proxy_address))
        environment = {"EPOCHFS_CONFIG": str(tmp_path / "epochfs.toml")}
        if direction == "request":
            cluster.run("key", "revoke", "first-host", environment=environment)
            states = {key["name"]: key["state"] for key in cluster.run_json("key", "list")}
            assert (states["first-host"], states["other-host"]) == ("revoked", "active")
        else:
            output = cluster.run("key", "list", environment=environment).stdout
            assert (output.count("first-host"), output.count("other-host")) == (1, 1)
    assert proxy.has_altered_frame
