"""A store to a new mapping is kept while another client's writes drop the mount's pages."""

import subprocess
import sys
from pathlib import Path

from harness.kernel import requires_shared_mappings

ROUND_COUNT = 200
ROUND_SCRIPT = """
import mmap, os, random, signal, sys, time
ROUND_TIMEOUT_S = 60
def start_worker(path, flags, function):
    if (process_id := os.fork()):
        return process_id
    try:
        signal.alarm(ROUND_TIMEOUT_S)
        function(os.open(path, flags))
        os._exit(0)
    finally:
        os._exit(1)
def repeat_call(function):
    while not is_done[0]:
        function()
        time.sleep(random.random() / 2000)
def load_bytes(descriptor):
    mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ)
    repeat_call(lambda: mapping[random.randrange(len(mapping))])
def write_bytes(descriptor):
    repeat_call(lambda: os.pwrite(descriptor, b"w", 41000))
def store_byte(descriptor):
    mapping = mmap.mmap(descriptor, 0)
    mapping[9000] = 1
    mapping.flush()
for index in range(int(sys.argv[3])):
    signal.alarm(ROUND_TIMEOUT_S)
    local, remote = (f"{directory}/{index}" for directory in sys.argv[1:3])
    with open(local, "wb") as file:
        file.write(bytes(80000))
    is_done = mmap.mmap(-1, 1)
    workers = [start_worker(local, os.O_RDONLY, load_bytes) for _ in range(2)]
    workers.append(start_worker(remote, os.O_WRONLY, write_bytes))
    time.sleep(0.02)
    statuses = [os.waitpid(start_worker(local, os.O_RDWR, store_byte), 0)[1]]
    is_done[0] = 1
    statuses += [os.waitpid(process_id, 0)[1] for process_id in workers]
    with open(remote, "rb") as file:
        assert (statuses, file.read()[9000]) == ([0] * 4, 1), (index, statuses)
"""


@requires_shared_mappings
def test_store_beside_a_read_only_mapping_and_remote_writes_is_kept(
    mounted_directories: tuple[Path, Path]
) -> None:
    arguments = [*map(str, mounted_directories), str(ROUND_COUNT)]
    subprocess.run([sys.executable, "-c", ROUND_SCRIPT, *arguments], check=True)
