"""Writes stored_clusters/VERSION-garbage.tar.xz: tiny files whose garbage no inode counts.

Run it like stored_cluster.py, with a build of 7726553. Later releases count that garbage.
"""

import os
import tempfile
import time
from contextlib import closing
from pathlib import Path

from harness import Cluster
from stored_cluster import CLUSTER_OPTIONS, archive_cluster

FILE_COUNT = 8
BLOCK_COUNT = 20  # More extents than an inode holds.
BLOCK_SIZE = 128 << 10


def write_archive(cluster: Cluster) -> Path:
    cluster.start_all(*CLUSTER_OPTIONS)
    mount = cluster.mount()
    for file_index in range(FILE_COUNT):
        with open(mount / str(file_index), "wb", buffering=0) as file:
            for index in reversed(range(BLOCK_COUNT)):
                os.pwrite(file.fileno(), bytes(BLOCK_SIZE), index * BLOCK_SIZE)
            file.truncate(0)
            file.write(str(file_index).encode())
    mount.unmount()
    time.sleep(30)  # The deletion queue and every scheduled compaction finish.
    return archive_cluster(cluster, name_suffix="-garbage")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, closing(Cluster(Path(name))) as new_cluster:
        print(f"Wrote {write_archive(new_cluster)}")
