"""copy_file_range writes each byte once, although the kernel may have to repeat it as writes."""

import mmap
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, fetch_url

COPY_SIZE = 300 * 1024
LOAD_SCRIPT = """
import mmap, sys
file = open("target", sys.argv[1])
with mmap.mmap(file.fileno(), 0, access=0 if file.writable() else mmap.ACCESS_READ) as mapping:
    print(flush=True)
    input()
    mapping[0]
    input()
    print(mapping[0])
"""


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_copy_is_written_once_if_its_target_is_mapped_meanwhile(
    cluster: Cluster, mode: str
) -> None:
    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    mount = cluster.mount("--metrics-address", address)
    content = b"\x01" + os.urandom(COPY_SIZE - 1)
    (mount / "source").write_bytes(content)
    with open(mount / "source", "rb") as source, open(mount / "target", "wb") as target:
        assert source.read() == content  # The copy then needs the storage nodes only to write.
        target.truncate(mmap.PAGESIZE)
        with (
            subprocess.Popen(
                [sys.executable, "-c", LOAD_SCRIPT, mode],
                cwd=mount.path,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                bufsize=0,
            ) as loader,
            ThreadPoolExecutor(1) as executor,
        ):
            assert loader.stdin is not None and loader.stdout is not None
            loader.stdout.readline()
            storage_nodes = cluster.list_node_names("storage")
            # resume_nodes forks, and the child's close of `target` could wait for the copy.
            process_ids = [node.pid for node in cluster.list_nodes("storage") if node.pid]
            cluster.pause_nodes(*storage_nodes)
            try:
                arguments = source.fileno(), target.fileno(), COPY_SIZE, 0, 0
                copy = executor.submit(os.copy_file_range, *arguments)
                time.sleep(0.3)
                loader.stdin.write(b"\n")
                time.sleep(0.3)
            finally:
                for process_id in process_ids:
                    os.kill(process_id, signal.SIGCONT)
            assert copy.result() == COPY_SIZE
            assert loader.communicate(b"\n")[0] == b"1\n"
    assert (cluster.mount() / "target").read_bytes() == content
    metrics = fetch_url(f"http://{address}/metrics")
    assert f"epochfs_client_written_bytes_total {2 * COPY_SIZE}\n" in metrics


def test_count_of_a_large_clone_fits_the_reply(cluster: Cluster, tmp_path: Path) -> None:
    size, content = 1 << 32, os.urandom(2 << 20)
    library_path = tmp_path / "unlimited_copy_length.so"
    source_path = Path(__file__).with_name("unlimited_copy_length.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    mount = cluster.mount(environment={"LD_PRELOAD": str(library_path), "COPY_LENGTH": str(size)})
    with open(mount / "source", "wb") as source:
        for offset in 0, size - len(content):
            os.pwrite(source.fileno(), content, offset)
    with open(mount / "source", "rb") as source, open(mount / "target", "w+b") as target:
        counts = list(iter(lambda: os.copy_file_range(source.fileno(), target.fileno(), size), 0))
        assert sum(counts) == size and counts[0] > size // 2
        assert os.pread(target.fileno(), len(content) + 1, size - len(content)) == content
