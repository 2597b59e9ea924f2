"""An open limit of several Samba gateways. The test asserts the correct behavior."""

import subprocess

import pytest

from harness import Cluster, wait_until
from mounts.test_samba import start_gateway


@pytest.mark.xfail(reason="each gateway has its own table of opens", raises=AssertionError)
def test_share_mode_prevents_a_deletion_on_another_gateway(cluster: Cluster) -> None:
    with start_gateway(cluster) as first, start_gateway(cluster) as second:
        path = first.mount / "incoming/file"
        # smbclient opens a file without FILE_SHARE_DELETE.
        command = [*first.client_command, "open file; mkdir opened; put - input"]
        assert first.run_client("put - file").returncode == 0
        with subprocess.Popen(command, stdin=subprocess.PIPE):
            wait_until(path.with_name("opened").exists, "smbclient has opened the file")
            assert b"SHARING_VIOLATION" in first.run_client("del file").stdout
            second.run_client("del file")
            assert path.exists()
