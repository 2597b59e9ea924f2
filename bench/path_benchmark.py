"""Times and verifies feed paths, live and from a backlog, on the cluster of $EPOCHFS_CONFIG.

Usage: path_benchmark.py DIRECTORY_COUNT. Each unit gives 400,000 records, so 25 gives 10 million.
"""

import re
import subprocess
import sys
import time
from collections.abc import Callable

from epochfs import Feed

WRITER_COUNT = 8
FILES_PER_DIRECTORY_AND_WRITER = 250 * 50
# The number in a file's name is the one that its tree had while the file was written.
CLOSED_PATH_PATTERN = re.compile(r"/[^/.]+\.(\d+)/\1/files/\1\.\d+\.bam(\.tmp)?")
READ_OPTIONS = ("", "--paths", "--paths --type write", "--under /absent")


def verify_records(feed: Feed, consumer: str, file_count: int, is_done: Callable[[], bool]) -> None:
    """Require one closed record with the right path for each file."""
    closed_inodes: set[int] = set()
    lags_ms = []
    record_count = 0
    start_time = time.monotonic()
    with feed.open_reader(consumer, paths=True) as reader:
        while (batch := reader.read_batch()) or not (
            is_done() and reader.cursors == feed.get_last_records()
        ):
            for record in batch or ():
                if "close_reason" in record:
                    assert CLOSED_PATH_PATTERN.fullmatch(record["path"]), record
                    assert record["inode"] not in closed_inodes, record
                    closed_inodes.add(record["inode"])
                    lags_ms.append((time.time_ns() - record["time"]) // 10**6)
            if batch:
                record_count += len(batch)
                reader.acknowledge_batch(batch)
    rate = record_count / (time.monotonic() - start_time)
    assert len(closed_inodes) == file_count, f"{len(closed_inodes)} closes; expected {file_count}"
    p99_lag_ms = sorted(lags_ms)[file_count * 99 // 100]
    print(f"Python, {consumer}: {record_count:,} records, {rate:,.0f}/s, p99 lag {p99_lag_ms} ms")


def main() -> None:
    directory_count = sys.argv[1]
    file_count = int(directory_count) * WRITER_COUNT * FILES_PER_DIRECTORY_AND_WRITER
    with Feed() as feed:
        feed.register_consumer("live")
        feed.register_consumer("backlog")
        initial_count = sum(feed.get_last_records())
        command = ["feed_benchmark", "write-files", "--directories", directory_count]
        writers = [subprocess.Popen([*command, str(time.time_ns())]) for _ in range(WRITER_COUNT)]
        verify_records(feed, "live", file_count, lambda: None not in [w.poll() for w in writers])
        record_count = sum(feed.get_last_records()) - initial_count
        for options in 3 * READ_OPTIONS:
            start_time = time.monotonic()
            command = ["epochfs", "feed", "read", "backlog", *options.split()]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            print(f"feed read {options}: {record_count / (time.monotonic() - start_time):,.0f}/s")
        verify_records(feed, "backlog", file_count, lambda: True)
        feed.deregister_consumer("live")
        feed.deregister_consumer("backlog")


if __name__ == "__main__":
    main()
