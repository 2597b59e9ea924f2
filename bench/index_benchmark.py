"""Times `epochfs feed index` on a backlog of the main job, on the cluster of $EPOCHFS_CONFIG."""

import subprocess
import tempfile
import time

from epochfs import Feed

CONSUMER_NAME = "index-benchmark"
WORKLOAD_COMMAND = "epochfs bench --seconds 30 --consumers 0 --no-shared-listing".split()

if __name__ == "__main__":
    with Feed() as feed, tempfile.TemporaryDirectory() as directory:
        index_command = ["epochfs", "feed", "index", CONSUMER_NAME, "--until-current"]
        index_command += ["--database", f"{directory}/index.sqlite"]
        subprocess.run(index_command, check=True, capture_output=True)
        initial_count = sum(feed.get_last_records())
        subprocess.run(WORKLOAD_COMMAND, check=True, capture_output=True)
        record_count = sum(feed.get_last_records()) - initial_count
        start_time = time.monotonic()
        subprocess.run(index_command, check=True, capture_output=True)
        rate = record_count / (time.monotonic() - start_time)
        feed.deregister_consumer(CONSUMER_NAME)
    print(f"Indexed {record_count:,} records at {rate:,.0f} records/s, with the program's start")
