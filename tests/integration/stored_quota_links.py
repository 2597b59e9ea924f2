"""Writes stored_clusters/VERSION-quota-links.tar.xz: quotas that were set across hard links.

Run it like stored_cluster.py, with a build of 7726553. Later releases refuse such quotas.
All three files count under /first. Only "shared" still has a name there.
"""

import tempfile
from contextlib import closing
from pathlib import Path

from harness import Cluster
from stored_cluster import CLUSTER_OPTIONS, archive_cluster


def write_archive(cluster: Cluster) -> Path:
    cluster.start_all(*CLUSTER_OPTIONS)
    mount = cluster.mount()
    for name in ("first", "second"):
        (mount / name).mkdir()
    for path in (mount / "second/shared", mount / "second/moved", mount / "unlimited"):
        path.write_text(path.name)
        (mount / "first" / path.name).hardlink_to(path)
    for name in ("first", "second"):
        cluster.run("quota", "set", name, "--bytes", "1MiB")
    for name in ("moved", "unlimited"):
        (mount / "first" / name).unlink()
    for path in (mount / "first", mount / "unlimited"):
        path.chmod(0o777)  # Any user may run the test.
    mount.unmount()
    return archive_cluster(cluster, name_suffix="-quota-links")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, closing(Cluster(Path(name))) as new_cluster:
        print(f"Wrote {write_archive(new_cluster)}")
