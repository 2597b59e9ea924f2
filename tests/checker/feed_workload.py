"""A feed consumer that records its deliveries, acknowledges them and resumes after a kill."""

import json
import re
import subprocess
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from checker.history import append_json_line
from harness import run_epochfs, wait_until
from harness.program import Argument, make_command

ACKNOWLEDGEMENT_INTERVAL_S = 2.0
RESTART_DELAY_S = 0.2
# Faster than parsing the JSON, for the records of other clients.
RECORD_PATTERN = re.compile(r'"record":(\d+)')
INODE_PATTERN = re.compile(r'"inode":(\d+)')


class FeedWorkload:
    """Registers the consumer `name`. Each shard has its own `feed read --follow` process.

    It stores the records that contain `name` or concern an inode of such a record, and only the
    numbers of the others.
    """

    def __init__(self, config_path: Path, name: str, output_path: Path) -> None:
        self._config_option: tuple[Argument, ...] = ("--config", config_path)
        self._name = name
        self._output_path = output_path
        self._own_inodes: set[str] = set()
        self._stop_event = threading.Event()
        self._processes: dict[int, subprocess.Popen[str]] = {}
        run_epochfs("feed", "register", name, *self._config_option)
        self._initial_cursors = self._get_positions("acknowledged_record")
        self._cursors = dict(self._initial_cursors)
        self._threads = [
            threading.Thread(target=self._follow_shard, args=(shard,), daemon=True)
            for shard in self._cursors
        ]

    def start_readers(self) -> None:
        for thread in self._threads:
            thread.start()

    def kill_readers(self) -> None:
        for process in list(self._processes.values()):
            process.kill()

    def stop_readers(self) -> None:
        self._stop_event.set()
        self.kill_readers()

    def finish_reading(self) -> dict[int, tuple[int, int]]:
        """Read to the current end, deregister, and return each shard's first and last record."""
        last_records = self._get_positions("last_record")
        wait_until(
            lambda: all(self._cursors[shard] >= last for shard, last in last_records.items()),
            f"consumer {self._name} has read through {last_records}",
        )
        self.stop_readers()
        for thread in self._threads:
            thread.join()
        run_epochfs("feed", "deregister", self._name, *self._config_option)
        return {
            shard: (self._initial_cursors[shard] + 1, last) for shard, last in last_records.items()
        }

    def _follow_shard(self, shard: int) -> None:
        """Run until `stop_readers`, restarting the reader after the last delivered record."""
        while not self._stop_event.wait(RESTART_DELAY_S):
            options = ["--shard", str(shard), "--follow", "--from", str(self._cursors[shard] + 1)]
            command = make_command("feed", "read", self._name, *options, *self._config_option)
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
                self._processes[shard] = process
                if self._stop_event.is_set():
                    process.kill()
                self._store_records(shard, process.stdout or ())

    def _store_records(self, shard: int, lines: Iterable[str]) -> None:
        skipped_range = range(0)
        acknowledgement_time = time.monotonic()

        def store_skipped_range() -> None:
            if skipped_range:
                row = {"shard": shard, "record": skipped_range.start, "count": len(skipped_range)}
                append_json_line(self._output_path, row)

        for line in lines:
            if not line.endswith("\n"):
                break
            record = int(RECORD_PATTERN.findall(line)[0])
            inodes = INODE_PATTERN.findall(line)
            if self._name in line or not self._own_inodes.isdisjoint(inodes):
                row = json.loads(line)
                self._own_inodes.add(str(row["inode"]))
                store_skipped_range()
                skipped_range = range(0)
                append_json_line(self._output_path, row)
            elif record == skipped_range.stop:
                skipped_range = range(skipped_range.start, record + 1)
            else:
                store_skipped_range()
                skipped_range = range(record, record + 1)
            self._cursors[shard] = record
            if time.monotonic() > acknowledgement_time + ACKNOWLEDGEMENT_INTERVAL_S:
                # Acknowledgements are cumulative, so the next one repeats a failed one.
                options = ["--shard", str(shard), "--through", str(record)]
                run_epochfs("feed", "ack", self._name, *options, *self._config_option, check=False)
                acknowledgement_time = time.monotonic()
        store_skipped_range()

    def _get_positions(self, field: str) -> dict[int, int]:
        consumers = json.loads(run_epochfs("feed", "list", "--json", *self._config_option).stdout)
        (consumer,) = (row for row in consumers if row["name"] == self._name)
        return {row["shard"]: row[field] for row in consumer["shards"]}
