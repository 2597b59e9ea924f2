"""A feed consumer that records its deliveries, acknowledges them and resumes after a kill."""

import json
import subprocess
import threading
from pathlib import Path

from harness import run_epochfs, wait_until
from harness.program import Argument, make_command

RECORDS_PER_ACKNOWLEDGEMENT = 500
RESTART_DELAY_S = 0.2


class FeedWorkload:
    """Registers the consumer `name`. Each shard has its own `feed read --follow` process."""

    def __init__(self, config_path: Path, name: str, output_path: Path) -> None:
        self._config_option: tuple[Argument, ...] = ("--config", config_path)
        self._name = name
        self._output_path = output_path
        self._lock = threading.Lock()
        self._stop_event = threading.Event()
        self._processes: dict[int, subprocess.Popen[str]] = {}
        run_epochfs("feed", "register", name, *self._config_option)
        self.initial_cursors = self._get_positions("acknowledged_record")
        self._cursors = dict(self.initial_cursors)

    def follow_shard(self, shard: int) -> None:
        """Run until `stop_readers`, restarting the reader from the last recorded record."""
        options: list[Argument] = [self._name, "--shard", shard, *self._config_option]
        while not self._stop_event.wait(RESTART_DELAY_S):
            first_record = self._cursors[shard] + 1
            command = make_command("feed", "read", *options, "--follow", "--from", first_record)
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
                self._processes[shard] = process
                if self._stop_event.is_set():
                    process.kill()
                for line in process.stdout or ():
                    if not line.endswith("\n"):
                        break
                    with self._lock, open(self._output_path, "a") as output:
                        output.write(line)
                    record = self._cursors[shard] = json.loads(line)["record"]
                    if record % RECORDS_PER_ACKNOWLEDGEMENT == 0:
                        # Acknowledgements are cumulative, so the next one repeats a failed one.
                        run_epochfs("feed", "ack", *options, "--through", record, check=False)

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
        run_epochfs("feed", "deregister", self._name, *self._config_option)
        return {
            shard: (self.initial_cursors[shard] + 1, last) for shard, last in last_records.items()
        }

    def _get_positions(self, field: str) -> dict[int, int]:
        consumers = json.loads(run_epochfs("feed", "list", "--json", *self._config_option).stdout)
        (consumer,) = (row for row in consumers if row["name"] == self._name)
        return {row["shard"]: row[field] for row in consumer["shards"]}
