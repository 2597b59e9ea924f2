"""`require_encryption`, seen through proxies that record every RPC of a cluster."""

import os
import struct
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from harness.program import REPOSITORY_DIRECTORY
from harness.proxy import Proxy
from harness.sanitizers import require_threads_after_fork
from security.test_altered_traffic import (
    ENCRYPTION_SETTING,
    HEADER_SIZE,
    SIZES_OFFSET,
    compute_crc32c,
)

LISTEN_PORT_OFFSET = 1000
HANDSHAKE_TYPE = 1
TRAILER_SIZE_BY_VERSION = {3: 16, 4: 20}
HELLO_SIZE = 136
PUBLIC_KEY_SIZE = 32
FILE_NAME = "confidential-sample.bam"
CONTENT = b"GATTACA-confidential-content" * 100

FORKING_PROGRAM = """
import contextlib, epochfs, os, sys
def write_file(client, path):
    with client.open(path, "wb") as file:
        file.write(b"text")
client = epochfs.Client(sys.argv[1])
write_file(client, "/before")
for index in range(2):
    if os.fork() == 0:
        with contextlib.suppress(ValueError):
            write_file(client, "/inherited")
            os._exit(1)
        with epochfs.Client(sys.argv[1]) as child_client:
            write_file(child_client, f"/child-{index}")
        os._exit(0)
assert [os.wait()[1], os.wait()[1]] == [0, 0]
write_file(client, "/after")
assert {"before", "child-0", "child-1", "after"} <= set(client.listdir("/"))
"""


@contextmanager
def run_behind_proxies(cluster: Cluster, is_encrypted: bool) -> Iterator[Proxy]:
    """Start `cluster` with a proxy at the advertised address of each of its RPC servers."""
    cluster.write_small_config()
    config = cluster.config_path.read_text()
    assert ENCRYPTION_SETTING in config, "a new cluster encrypts"
    proxy = Proxy()
    with ExitStack() as stack:
        for node in tomllib.loads(config)["node"]:
            if node["role"] == "etcd":
                continue
            host, _, port = node["address"].partition(":")
            listen_address = f"{host}:{int(port) + LISTEN_PORT_OFFSET}"
            line = f'\naddress = "{node["address"]}"\n'
            config = config.replace(line, f'{line}listen_address = "{listen_address}"\n')
            stack.enter_context(proxy.forward_to(listen_address, int(port)))
        if not is_encrypted:
            config = config.replace(ENCRYPTION_SETTING, "")
        cluster.config_path.write_text(config)
        cluster.start_all()
        yield proxy


def list_headers(stream: bytes) -> Iterator[bytes]:
    """Yield the headers of the frames that follow the handshake."""
    offset = 0
    while offset + HEADER_SIZE <= len(stream):
        header = stream[offset:][:HEADER_SIZE]
        offset += HEADER_SIZE + sum(struct.unpack_from("<II", header, SIZES_OFFSET))
        if header[4] != HANDSHAKE_TYPE:
            offset += TRAILER_SIZE_BY_VERSION[header[3]]
            yield header


def read_logs(cluster: Cluster) -> str:
    return "".join(path.read_text() for path in cluster.log_directory.glob("*.log"))


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_traffic_shows_names_content_and_checksums_only_without_encryption(
    unstarted_cluster: Cluster, is_encrypted: bool
) -> None:
    cluster = unstarted_cluster
    large_content = CONTENT * 1000
    with run_behind_proxies(cluster, is_encrypted) as proxy:
        mount = cluster.mount()
        (mount / FILE_NAME).write_bytes(CONTENT)
        with Client(cluster.config_path) as client:
            with client.open(f"/{FILE_NAME}", "rb") as file:
                assert file.read() == CONTENT
            with client.open("/large", "wb") as file:
                file.write(large_content)
        assert (mount / "large").read_bytes() == large_content
        streams = [bytes(stream) for group in proxy.streams.values() for stream in group]
    assert sum(map(len, streams)) > 4 * len(large_content), "three replicas and one read"
    for plaintext in (FILE_NAME.encode(), CONTENT[:16]):
        assert any(plaintext in stream for stream in streams) != is_encrypted, plaintext
    headers = [header for stream in streams for header in list_headers(stream)]
    assert {header[3] for header in headers} == {4 if is_encrypted else 3}
    assert any(header[-8:-4] != bytes(4) for header in headers) != is_encrypted, "body_crc"
    # Ciphertext of this size has a given 4 bytes in 0.3% of runs, but hardly once per replica.
    checksum = struct.pack("<I", compute_crc32c(CONTENT))
    assert (sum(stream.count(checksum) for stream in streams) >= 3) != is_encrypted


def test_forked_children_share_no_key_or_nonce(unstarted_cluster: Cluster) -> None:
    require_threads_after_fork()
    cluster = unstarted_cluster
    with run_behind_proxies(cluster, is_encrypted=True) as proxy:
        command = [sys.executable, "-c", FORKING_PROGRAM, str(cluster.config_path)]
        subprocess.run(command, cwd=REPOSITORY_DIRECTORY / "python", check=True, timeout=120)
        hellos = [bytes(stream[HEADER_SIZE:][:HELLO_SIZE]) for stream in proxy.streams["request"]]
    public_keys = [hello[-PUBLIC_KEY_SIZE:] for hello in hellos if len(hello) == HELLO_SIZE]
    assert len(set(public_keys)) == len(public_keys) > 0
    # A child's frame on an inherited connection would repeat the nonce of the parent's next frame.
    assert "mismatch" not in read_logs(cluster)


def test_client_without_the_setting_encrypts_for_servers_that_have_it(
    unstarted_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = unstarted_cluster
    with run_behind_proxies(cluster, is_encrypted=True) as proxy:
        os.symlink(cluster.key_directory, tmp_path / "keys")
        config = cluster.config_path.read_text().replace(ENCRYPTION_SETTING, "")
        (tmp_path / "epochfs.toml").write_text(config)
        (cluster.mount("--config", tmp_path / "epochfs.toml") / FILE_NAME).write_bytes(CONTENT)
        assert (cluster.mount() / FILE_NAME).read_bytes() == CONTENT
        streams = [bytes(stream) for group in proxy.streams.values() for stream in group]
    assert {header[3] for stream in streams for header in list_headers(stream)} == {4}
    assert not any(FILE_NAME.encode() in stream for stream in streams)
    message = "protocol_version=3; expected 4"
    wait_until(lambda: message in read_logs(cluster), f"a server logs {message!r}")
