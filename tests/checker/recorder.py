"""Runs the file and feed workloads against any running cluster."""

import json
import secrets
import threading
from collections.abc import Sequence
from pathlib import Path

from checker.feed_workload import FeedWorkload
from checker.file_workload import FileWorkload
from checker.history import FEED_FILE, OPERATIONS_FILE, SUMMARY_FILE
from harness import wait_until


class Recorder:
    """Records while it is entered. Its files have a unique prefix, so recorders share no object
    and need no common clock."""

    def __init__(
        self, config_path: Path, mount_paths: Sequence[Path], history_directory: Path
    ) -> None:
        history_directory.mkdir(parents=True)
        self._history_directory = history_directory
        self._prefix = f"checker-{secrets.token_hex(4)}"
        self._stop_event = threading.Event()
        self._files = FileWorkload(mount_paths, self._prefix, history_directory / OPERATIONS_FILE)
        self.feed = FeedWorkload(config_path, self._prefix, history_directory / FEED_FILE)
        # Daemon threads, because a call on a mount blocks for as long as the cluster is down.
        self._client_threads = [
            threading.Thread(
                target=self._files.run_client, args=(client, self._stop_event), daemon=True
            )
            for client in range(len(mount_paths))
        ]

    def __enter__(self) -> "Recorder":
        self._files.create_directories()
        for shard in self.feed.initial_cursors:
            threading.Thread(target=self.feed.follow_shard, args=(shard,), daemon=True).start()
        for thread in self._client_threads:
            thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self.feed.stop_readers()

    def wait_for_progress(self, operation_count: int = 60) -> None:
        """Wait until every client has completed `operation_count` more operations."""
        counts = self._files.completed_counts
        targets = [count + operation_count for count in counts]
        wait_until(
            lambda: all(count >= target for count, target in zip(counts, targets)),
            f"every client has completed {operation_count} more operations",
        )

    def finish_recording(self, verification_mount_path: Path) -> None:
        """Stop the clients, then record the final files and the rest of the feed."""
        self._stop_event.set()
        wait_until(
            lambda: not any(thread.is_alive() for thread in self._client_threads),
            "every recorded call has returned",
        )
        self._files.read_all_keys(verification_mount_path)
        summary = {"prefix": self._prefix, "record_ranges": self.feed.finish_reading()}
        (self._history_directory / SUMMARY_FILE).write_text(json.dumps(summary))
