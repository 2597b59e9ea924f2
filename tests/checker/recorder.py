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
        self._files = FileWorkload(
            mount_paths, self._prefix, history_directory / OPERATIONS_FILE, self._stop_event
        )
        self.feed = FeedWorkload(config_path, self._prefix, history_directory / FEED_FILE)
        loops = (self._files.use_shared_keys, self._files.use_own_log, self._files.use_locks)
        # Daemon threads, because a call on a mount blocks for as long as the cluster is down.
        self._client_threads = [
            threading.Thread(target=run_loop, args=(client,), daemon=True)
            for client in range(len(mount_paths))
            for run_loop in loops
        ]

    def __enter__(self) -> "Recorder":
        self._files.create_directories()
        self.feed.start_readers()
        for thread in self._client_threads:
            thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self.feed.stop_readers()

    def wait_for_progress(self, operation_count: int = 60) -> None:
        """Wait until every mounted client has made `operation_count` more calls on shared keys."""
        counts = self._files.completed_counts
        targets = {client: count + operation_count for client, count in counts.copy().items()}
        wait_until(
            lambda: all(count >= targets[client] for client, count in counts.copy().items()),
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
