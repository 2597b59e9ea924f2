"""A frame that is altered on its way, with valid checksums, has no effect."""

import struct
from pathlib import Path

import pytest

from harness import Cluster
from harness.proxy import Proxy

ENCRYPTION_SETTING = "require_encryption = true\n"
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


class AlteringProxy(Proxy):
    """Alters the first frame in `direction` that has `old_text`."""

    def __init__(self, direction: str, old_text: bytes, new_text: bytes) -> None:
        super().__init__()
        self.direction = direction
        self.old_text = old_text
        self.new_text = new_text
        self.has_altered_frame = False

    def alter_data(self, data: bytes, direction: str) -> bytes:
        if direction != self.direction or self.old_text not in data or self.has_altered_frame:
            return data
        self.has_altered_frame = True
        return replace_in_frame(data, self.old_text, self.new_text)


class RefusalForgingProxy(Proxy):
    """Replaces the first REFUSAL_COUNT replies by the refusal of a server with only protocol 3."""

    REFUSAL_COUNT = 3

    def __init__(self) -> None:
        super().__init__()
        self.refusal_count = 0

    def alter_data(self, data: bytes, direction: str) -> bytes:
        if direction != "response" or self.refusal_count >= self.REFUSAL_COUNT:
            return data
        self.refusal_count += 1
        header = b"EFS\x03\x01".ljust(HEADER_SIZE - 4, b"\0")
        return header + struct.pack("<I", compute_crc32c(header))


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    """Its servers accept both protocols, as after an upgrade."""
    cluster = unstarted_cluster
    cluster.write_small_config()
    cluster.config_path.write_text(cluster.config_path.read_text().replace(ENCRYPTION_SETTING, ""))
    cluster.start_all()
    return cluster


def write_proxied_config(cluster: Cluster, config: str, directory: Path) -> dict[str, str]:
    """Return the environment of a command that uses `config` and the keys of `cluster`."""
    (directory / "keys").symlink_to(cluster.key_directory)
    (directory / "epochfs.toml").write_text(config)
    return {"EPOCHFS_CONFIG": str(directory / "epochfs.toml")}


@pytest.mark.parametrize("direction", ["request", "response"])
def test_altered_frame_is_refused(cluster: Cluster, tmp_path: Path, direction: str) -> None:
    for name in ("first-host", "other-host"):
        cluster.create_key(name)
    config = cluster.config_path.read_text()
    leader_address = cluster.get_node(cluster.get_status()["map_leader"]).address
    proxy = AlteringProxy(direction, b"first-host", b"other-host")
    with proxy.forward_to(leader_address) as proxy_address:
        config = config.replace(leader_address, proxy_address)
        environment = write_proxied_config(cluster, config, tmp_path)
        if direction == "request":
            cluster.run("key", "revoke", "first-host", environment=environment)
            states = {key["name"]: key["state"] for key in cluster.run_json("key", "list")}
            assert (states["first-host"], states["other-host"]) == ("revoked", "active")
        else:
            output = cluster.run("key", "list", environment=environment).stdout
            assert (output.count("first-host"), output.count("other-host")) == (1, 1)
    assert proxy.has_altered_frame


def test_forged_refusal_causes_no_downgrade(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create_key("first-host")
    address = cluster.get_node("map-0").address
    proxy = RefusalForgingProxy()
    with proxy.forward_to(address) as proxy_address:
        config = cluster.config_path.read_text().replace(address, proxy_address)
        environment = write_proxied_config(cluster, ENCRYPTION_SETTING + config, tmp_path)
        assert "first-host" in cluster.run("key", "list", environment=environment).stdout
    assert proxy.refusal_count == proxy.REFUSAL_COUNT
    assert {bytes(stream[:4]) for stream in proxy.streams["request"] if stream} == {b"EFS\x04"}
    assert not any(b"first-host" in stream for stream in proxy.streams["response"])
