"""The access mode of a library handle."""

import errno
import os

import pytest

from epochfs import Client
from harness import Cluster
from quotas.test_quotas import expect_errno


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_WRONLY])
def test_library_truncates_only_through_a_writable_handle(
    shared_cluster: Cluster, flags: int
) -> None:
    with Client(shared_cluster.config_path) as client:
        with client.open("file", "wb") as writer:
            writer.write(b"content")
        with client.open_raw("file", flags) as file:
            if flags == os.O_RDONLY:
                with expect_errno(errno.EINVAL):
                    file.truncate(1)
            else:
                file.truncate(1)
        assert client.stat("file").size == (7 if flags == os.O_RDONLY else 1)
