"""A correct EDQUOT does not cause a later false one."""

import time

import pytest

from harness import Cluster


def test_write_beside_an_overwrite_fits_after_an_earlier_refusal(cluster: Cluster) -> None:
    mount, data = cluster.mount(), bytes(600_000)
    cluster.run("quota", "set", "/", "--bytes", 1_700_000)
    directories_by_shard = {}
    for name in map(str, range(20)):
        (mount / name).mkdir()
        directories_by_shard[cluster.run_json("info", f"/{name}")["shard"]] = mount / name
    first, second, *_ = directories_by_shard.values()
    (first / "existing").write_bytes(data)
    with open(first / "temporary", "wb", buffering=0) as file:
        file.write(data)
        with pytest.raises(OSError, match="quota exceeded"):
            (second / "new").write_bytes(data)
    (first / "temporary").unlink()
    time.sleep(4)
    with open(first / "existing", "r+b", buffering=0) as file:
        file.write(data)
        assert (second / "new").write_bytes(data) == len(data)
