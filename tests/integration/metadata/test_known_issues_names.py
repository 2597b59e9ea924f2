"""Open bugs of names and hard links. See journal/bugs/open-limits-of-names.md."""

import fcntl

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster
from locks.test_mount_locks import FLOCK_STRUCT, open_lock_file
from metadata.test_fsck_repair import lose_added_shard
from mounts.test_known_issues_kernel_caches import Directories
from storage.test_space_reclamation import make_directory_on_each_shard


@pytest.mark.xfail(reason="the kernel translates the id", raises=AssertionError)
def test_getlk_gives_no_process_id_for_an_ofd_lock(mounted_directories: Directories) -> None:
    holder, other = map(open_lock_file, mounted_directories)
    lock = FLOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
    with holder, other:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLK, lock)
        assert FLOCK_STRUCT.unpack(fcntl.fcntl(other, fcntl.F_GETLK, lock))[4] == -1


@pytest.mark.long_scenario
@pytest.mark.xfail(reason="a repair reads at most 1,024 names", raises=AssertionError)
def test_link_count_of_a_file_with_many_names_is_repaired(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with lose_added_shard(cluster) as client:
        client.open("/file", "w").close()
        for index in range(1100):
            client.link("/file", f"/{index}")
        for directory in make_directory_on_each_shard(cluster, client, 2):
            client.link("/file", f"{directory}/file")
    result = cluster.run("fsck", "--repair", check=False)
    assert result.returncode == 0, result.stdout
