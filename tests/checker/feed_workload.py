"""A feed consumer that records its deliveries, acknowledges them and resumes after a kill."""

import json
import sys
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from subprocess import PIPE, Popen

from checker import feed_filter
from checker.history import JsonObject, append_json_line, read_json_lines
from harness import run_epochfs, wait_until
from harness.program import Argument, make_command

RESTART_DELAY_S = 0.2


def get_last_record(row: JsonObject) -> int:
    return int(row["record"] + row.get("count", 1) - 1)


class FeedWorkload:
    """Registers the consumer `name`, or resumes it after the rows in `output_path`.

    Each shard has a `feed read --follow` and a feed_filter.
    """

    def __init__(self, config_path: Path, name: str, output_path: Path) -> None:
        self.acknowledgement_interval_s = 2.0
        self._config_option: tuple[Argument, ...] = ("--config", config_path)
        self._name = name
        self._output_path = output_path
        self._is_paused = False
        self._stop_event = threading.Event()
        self._processes: dict[int, Popen[bytes]] = {}
        run_epochfs("feed", "register", name, *self._config_option)
        cursors_path = output_path.with_suffix(".cursors")
        if not cursors_path.exists():
            positions = self._get_positions("acknowledged_record")
            cursors_path.write_text(json.dumps(list(positions.items())))
            output_path.touch()
        self._initial_cursors: dict[int, int] = dict(json.loads(cursors_path.read_text()))
        self._cursors = self._initial_cursors | {
            row["shard"]: get_last_record(row) for row in read_json_lines(output_path)
        }
        self._threads: dict[int, threading.Thread] = {}

    def start_readers(self) -> None:
        """Follow each shard that has no reader yet. An added shard starts at record 1."""
        for shard in self._get_positions("last_record").keys() - self._threads.keys():
            self._cursors.setdefault(shard, self._initial_cursors.setdefault(shard, 0))
            thread = threading.Thread(target=self._follow_shard, args=(shard,), daemon=True)
            self._threads[shard] = thread
            thread.start()

    def kill_readers(self) -> None:
        for process in list(self._processes.values()):
            process.kill()

    def pause_readers(self) -> None:
        """Leave the records unread and unacknowledged until `finish_reading`."""
        self._is_paused = True
        self.kill_readers()

    def stop_readers(self) -> None:
        self._stop_event.set()
        self.kill_readers()

    def finish_reading(self) -> dict[int, tuple[int, int]]:
        """Read to the current end, deregister, and return each shard's first and last record."""
        last_records = self._get_positions("last_record")
        self.start_readers()
        self._is_paused = False
        wait_until(
            lambda: all(self._cursors[shard] >= last for shard, last in last_records.items()),
            f"consumer {self._name} has read through {last_records}",
        )
        self.stop_readers()
        for thread in self._threads.values():
            thread.join()
        run_epochfs("feed", "deregister", self._name, *self._config_option)
        return {
            shard: (self._initial_cursors[shard] + 1, last) for shard, last in last_records.items()
        }

    def _follow_shard(self, shard: int) -> None:
        """Run until `stop_readers`, restarting the reader after the last delivered record."""
        filter_arguments = [str(shard), self._name, str(self._output_path.with_suffix(".inodes"))]
        filter_command = [sys.executable, feed_filter.__file__, *filter_arguments]
        while not self._stop_event.wait(RESTART_DELAY_S):
            if self._is_paused:
                continue
            options = ["--shard", str(shard), "--follow", "--from", str(self._cursors[shard] + 1)]
            command = make_command("feed", "read", self._name, *options, *self._config_option)
            with (
                Popen(command, stdout=PIPE) as reader,
                Popen(filter_command, stdin=reader.stdout, stdout=PIPE) as rows,
            ):
                self._processes[shard] = reader
                if self._stop_event.is_set() or self._is_paused:
                    reader.kill()
                self._store_rows(shard, rows.stdout or ())
                reader.kill()  # If the filter has failed, the reader would block on its pipe.
            assert rows.returncode == 0, f"{filter_command} exited with {rows.returncode}"

    def _store_rows(self, shard: int, lines: Iterable[bytes]) -> None:
        acknowledgement_time = time.monotonic()
        for row in map(json.loads, lines):
            append_json_line(self._output_path, row)
            record = self._cursors[shard] = get_last_record(row)
            if time.monotonic() > acknowledgement_time + self.acknowledgement_interval_s:
                # Acknowledgements are cumulative, so the next one repeats a failed one.
                options = ["--shard", str(shard), "--through", str(record)]
                run_epochfs("feed", "ack", self._name, *options, *self._config_option, check=False)
                acknowledgement_time = time.monotonic()

    def _get_positions(self, field: str) -> dict[int, int]:
        consumers = json.loads(run_epochfs("feed", "list", "--json", *self._config_option).stdout)
        (consumer,) = (row for row in consumers if row["name"] == self._name)
        return {row["shard"]: row[field] for row in consumer["shards"]}
