"""Samba on a mount, with the configuration that the package ships."""

import fcntl
import os
import re
import shutil
import signal
import socket
import stat
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness import Cluster, Mount, wait_until
from harness.acl import ACCESS_ACL, DEFAULT_ACL, encode_user_acl
from harness.program import REPOSITORY_DIRECTORY
from harness.smb import READ_ACCESS, READ_WRITE_ACCESS, SmbSession

MIB = 1 << 20
CLIENT_WINDOW_SIZE = 16 * MIB  # smbclient reads further input only as its writes are acknowledged.
STATE_SETTINGS = [
    *(f"{name} directory" for name in ("lock", "state", "cache", "pid")),
    *(f"{name} dir" for name in ("private", "ncalrpc")),
]
CONFIG = """\
[global]
interfaces = 127.0.0.1
bind interfaces only = yes
smb ports = {port}
disable netbios = yes
load printers = no
log file = {log_path}
{state_settings}
[incoming]
path = {share_path}
read only = no
include = {include_path}
[anonymous]
copy = incoming
guest ok = yes
"""


@dataclass(frozen=True)
class Gateway:
    mount: Mount
    server: subprocess.Popen[bytes]
    client_command: list[str]
    port: int

    def run_client(self, commands: str, data: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [*self.client_command, commands], input=data, capture_output=True, timeout=600
        )

    def kill_server(self) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.server.pid, signal.SIGKILL)


@contextmanager
def start_gateway(cluster: Cluster) -> Iterator[Gateway]:
    mount = cluster.mount("-o", "snapshot-times")
    (mount / "incoming").mkdir(exist_ok=True)
    (mount / "incoming").chmod(0o777)
    directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    directory.chmod(0o755)
    with socket.create_server(("127.0.0.1", 0)) as unused_socket:
        port = unused_socket.getsockname()[1]
    config_path = directory / "smb.conf"
    config_path.write_text(
        CONFIG.format(
            port=port,
            log_path=cluster.log_directory / f"smbd-{port}.log",
            state_settings="\n".join(
                f"{name} = {directory / name.split()[0]}" for name in STATE_SETTINGS
            ),
            share_path=mount / "incoming",
            include_path=REPOSITORY_DIRECTORY / "packaging/samba/share.conf",
        )
    )
    for name in STATE_SETTINGS:
        (directory / name.split()[0]).mkdir()
    subprocess.run(
        ["smbpasswd", "-c", config_path, "-sa", "nobody"], input=b"secret\nsecret\n", check=True
    )
    # smbd starts its own process group, and exits when the pipe to its standard input closes.
    with subprocess.Popen(["/usr/sbin/smbd", "-Fs", config_path], stdin=subprocess.PIPE) as server:
        command = ["smbclient", "//127.0.0.1/incoming", "-s", str(config_path), "-p", str(port)]
        gateway = Gateway(mount, server, [*command, "-t", "300", "-U", "nobody%secret", "-c"], port)
        try:
            wait_until(lambda: gateway.run_client("ls").returncode == 0, "smbd serves the share")
            yield gateway
        finally:
            gateway.kill_server()


def inject_fault(cluster: Cluster, gateway: Gateway, fault: str) -> None:
    if fault == "evict":
        cluster.run("client", "evict", *cluster.list_instance_ids(gateway.mount.path))
    else:
        gateway.mount.process.kill()
        if fault == "kill-host":
            gateway.kill_server()


def list_equal_blocks(path: Path, expected: bytes) -> set[int]:
    """Return their offsets. Samba applies the concurrent writes of one file in any order."""
    content = path.read_bytes()
    return {
        offset
        for offset in range(0, len(expected), MIB)
        if content[offset:offset + MIB] == expected[offset:offset + MIB]
    }


@pytest.mark.parametrize("fault", ["kill-host", "kill-mount", "evict"])
def test_acknowledged_writes_survive_the_gateway(cluster: Cluster, fault: str) -> None:
    share = cluster.mount() / "incoming"
    acknowledged_contents: dict[str, bytes] = {}
    content = os.urandom(CLIENT_WINDOW_SIZE + 8 * MIB)
    with start_gateway(cluster) as gateway, ThreadPoolExecutor() as executor:

        def upload_files(prefix: str) -> None:
            for index in range(15):
                name, data = f"{prefix}-{index}", os.urandom(1 + index * 100_000)
                if gateway.run_client(f"put - {name}", data).returncode == 0:
                    acknowledged_contents[name] = data

        # This upload stays open, as an instrument's does, and nothing flushes it.
        with subprocess.Popen(
            [*gateway.client_command, f"iosize {MIB}; put - open"], stdin=subprocess.PIPE
        ) as open_upload:
            assert open_upload.stdin is not None
            open_upload.stdin.write(content)
            written_offsets = list_equal_blocks(share / "open", content)
            assert len(written_offsets) >= 7
            uploads = [executor.submit(upload_files, prefix) for prefix in "abc"]
            wait_until(lambda: len(acknowledged_contents) >= 9, "nine uploads have ended")
            inject_fault(cluster, gateway, fault)
            open_upload.communicate(content)
        for upload in uploads:
            upload.result()

    assert open_upload.returncode != 0
    assert list_equal_blocks(share / "open", content) >= written_offsets
    for name, data in acknowledged_contents.items():
        assert (share / name).read_bytes() == data
    with start_gateway(cluster) as replacement:
        assert replacement.run_client("put - open", content).returncode == 0
    assert (share / "open").read_bytes() == content


def test_snapshots_are_previous_versions(cluster: Cluster, tmp_path: Path) -> None:
    path = cluster.mount() / "incoming" / "run" / "sheet.csv"
    with start_gateway(cluster) as gateway:
        assert gateway.run_client("mkdir run; put - run/sheet.csv", b"first").returncode == 0
        cluster.run("snapshot", "create", "first")
        path.write_bytes(b"second")

        def list_versions() -> list[str]:
            output = gateway.run_client("allinfo run/sheet.csv").stdout.decode()
            return sorted(re.findall(r"^@GMT-\S+", output, re.MULTILINE))

        def add_snapshot_in_a_later_second() -> bool:
            cluster.run("snapshot", "create", os.urandom(4).hex())
            return len(list_versions()) > 1

        wait_until(add_snapshot_in_a_later_second, "the file has two previous versions")
        versions = list_versions()
        path.unlink()
        for version, expected in zip(versions, [b"first", b"second"], strict=True):
            result = gateway.run_client(f"get {version}/run/sheet.csv {tmp_path}/copy")
            assert result.returncode == 0, result.stdout
            assert (tmp_path / "copy").read_bytes() == expected
        assert gateway.run_client(f"put - {versions[0]}/run/sheet.csv", b"third").returncode != 0
        assert not path.exists()

    names = os.listdir(gateway.mount / ".snapshots")
    assert len(set(names)) == len(cluster.run_json("snapshot", "list"))


def test_lock_on_another_mount_excludes_smb_clients(cluster: Cluster, tmp_path: Path) -> None:
    with start_gateway(cluster) as gateway:
        assert gateway.run_client("put - file", b"content").returncode == 0
        with open(cluster.mount() / "incoming" / "file", "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 3)
            result = gateway.run_client(f"get file {tmp_path}/copy")
            assert b"NT_STATUS_FILE_LOCK_CONFLICT" in result.stdout + result.stderr
        assert gateway.run_client(f"get file {tmp_path}/copy").returncode == 0


def test_new_entries_follow_the_default_acl_or_the_mode(cluster: Cluster) -> None:
    with start_gateway(cluster) as gateway:
        shared, plain = (gateway.mount / "incoming" / name for name in ("shared", "plain"))
        acl = encode_user_acl([61001], 7)
        for directory in (shared, plain):
            directory.mkdir()
            shutil.chown(directory, "nobody")
            directory.chmod(0o755)
        os.setxattr(shared, DEFAULT_ACL, acl)
        for name in ("shared", "plain"):
            commands = f"mkdir {name}/run; put - {name}/run/file"
            assert gateway.run_client(commands, b"content").returncode == 0

        assert os.getxattr(shared / "run", ACCESS_ACL) == acl
        assert stat.S_IMODE((shared / "run" / "file").stat().st_mode) == 0o660
        for path in (plain / "run", plain / "run" / "file"):
            assert path.stat().st_mode & (stat.S_IWGRP | stat.S_IWOTH) == 0


def count_granted_locks(cluster: Cluster, *requests: tuple[int, int]) -> list[int]:
    """Request each exclusive lock, an access mask and an offset, on two gateways."""
    with (
        start_gateway(cluster) as first,
        start_gateway(cluster) as second,
        closing(SmbSession(first.port, "anonymous")) as first_session,
        closing(SmbSession(second.port, "anonymous")) as second_session,
    ):
        assert first.run_client("put - file", b"content").returncode == 0
        sessions = (first_session, second_session)
        return [
            sum(session.try_exclusive_lock("file", *request) for session in sessions)
            for request in requests
        ]


def test_lock_of_a_writable_handle_excludes_another_gateway(cluster: Cluster) -> None:
    assert count_granted_locks(cluster, (READ_WRITE_ACCESS, 0)) == [1]


@pytest.mark.xfail(reason="POSIX has no such locks", raises=AssertionError)
def test_every_exclusive_lock_excludes_another_gateway(cluster: Cluster) -> None:
    assert count_granted_locks(cluster, (READ_ACCESS, 0), (READ_WRITE_ACCESS, 2**63 + 5)) == [1, 1]


def test_two_gateways_see_each_others_changes_and_a_quota(cluster: Cluster, tmp_path: Path) -> None:
    with start_gateway(cluster) as first, start_gateway(cluster) as second:
        for writer, reader in [(first, second), (second, first), (first, second)]:
            content = os.urandom(100_000)
            assert writer.run_client("put - file", content).returncode == 0
            assert reader.run_client(f"get file {tmp_path}/copy").returncode == 0
            assert (tmp_path / "copy").read_bytes() == content
        cluster.run("quota", "set", "incoming", "--bytes", "1MiB")

        result = first.run_client("put - large", bytes(3 * MIB))

    assert result.returncode != 0
    assert b"NT_STATUS_DISK_FULL" in result.stdout + result.stderr
