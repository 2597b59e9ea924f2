"""A name is any sequence of bytes, also in the error message of a failed call."""

import base64
import errno
import os

import pytest

from epochfs import Client
from harness import Cluster
from quotas.test_quotas import expect_errno

INCOMPLETE_NAMES = [b"caf\xe9", b"\xc3", "日本語".encode()[:-1], b"a\xf0\x9f\x98", b"\xff\xf7"]


@pytest.mark.parametrize("uses_mount", [True, False])
def test_name_that_ends_in_incomplete_utf8(cluster: Cluster, uses_mount: bool) -> None:
    mount = cluster.mount()
    with Client(cluster.config_path) as client:
        for name in map(os.fsdecode, INCOMPLETE_NAMES):
            if uses_mount:
                assert not (mount / name).exists()
                (mount / name).mkdir()
                os.setxattr(mount / name, "user.other", b"value")
                with expect_errno(errno.ENODATA):
                    os.getxattr(mount / name, f"user.{name}")
            else:
                client.mkdir(name)
                with expect_errno(errno.EEXIST):
                    client.mkdir(name)
    assert sorted(os.listdir(bytes(mount.path))) == sorted(INCOMPLETE_NAMES)
    assert all(node.pid is not None for node in cluster.list_nodes())


def test_json_output_keeps_a_path_that_is_not_utf8(cluster: Cluster) -> None:
    path = b"/caf\xe9"
    with Client(cluster.config_path) as client:
        client.mkdir(os.fsdecode(path))
    cluster.run("quota", "set", os.fsdecode(path), "--files", 10)
    [quota] = cluster.run_json("quota", "list")
    assert base64.b64decode(quota["path_base64"]) == path
