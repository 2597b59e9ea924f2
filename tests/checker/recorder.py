"""Runs the file and feed workloads against any running cluster."""

import json
import os
import secrets
import threading
from collections.abc import Collection, Sequence
from functools import partial
from pathlib import Path

from checker.feed_workload import FeedWorkload
from checker.file_workload import FileWorkload
from checker.final_state import record_final_state
from checker.history import FEED_FILE, OPERATIONS_FILE, SCAN_FILE, START_FILE, SUMMARY_FILE
from checker.listing_workload import ListingWorkload
from checker.lock_workload import LockWorkload
from checker.operation_log import OperationLog
from checker.system_calls import CallerFactory, SystemCaller, supports_unnamed_files
from harness import wait_until

DEFAULT_STABLE_ENTRY_COUNT = 600  # Too many for a client to cache the whole directory.


def finish_history(log: OperationLog, feed: FeedWorkload, verification_mount_path: Path) -> None:
    start = json.loads((log.history_directory / START_FILE).read_text())
    record_final_state(log, start["client_count"], verification_mount_path, start["prefix"])
    summary = {"prefix": start["prefix"], "record_ranges": feed.finish_reading()}
    (log.history_directory / SUMMARY_FILE).write_text(json.dumps(summary))


def finish_killed_recording(
    config_path: Path, history_directory: Path, verification_mount_path: Path
) -> None:
    """Finish the history of a recorder that was killed together with its mounts."""
    for path in (history_directory / OPERATIONS_FILE, history_directory / FEED_FILE):
        os.truncate(path, path.read_bytes().rfind(b"\n") + 1)
    (history_directory / SCAN_FILE).unlink(missing_ok=True)
    log = OperationLog(history_directory)
    log.abort_unfinished_calls()
    prefix = json.loads((history_directory / START_FILE).read_text())["prefix"]
    feed = FeedWorkload(config_path, prefix, history_directory / FEED_FILE)
    feed.start_readers()
    try:
        finish_history(log, feed, verification_mount_path)
    finally:
        feed.stop_readers()


class Recorder:
    """Records while it is entered. Its files have a unique prefix, so recorders share no object
    and need no common clock."""

    def __init__(
        self,
        config_path: Path,
        mount_paths: Sequence[Path],
        history_directory: Path,
        stable_entry_count: int = DEFAULT_STABLE_ENTRY_COUNT,
        library_factories: Sequence[CallerFactory] = (),
        previous_release_clients: Collection[int] = (),
    ) -> None:
        """The clients of `library_factories` follow the mounts, and use no locks or listings."""
        factories: list[CallerFactory] = [partial(SystemCaller, path) for path in mount_paths]
        factories += library_factories
        history_directory.mkdir(parents=True)
        self._prefix = f"checker-{secrets.token_hex(4)}"
        self._log = OperationLog(history_directory)
        start = {"prefix": self._prefix, "client_count": len(factories)}
        (history_directory / START_FILE).write_text(json.dumps(start))
        is_upgraded = all(map(supports_unnamed_files, mount_paths))
        self._files = FileWorkload(
            factories, self._prefix, self._log, is_upgraded, previous_release_clients
        )
        completed_counts = self._files.completed_counts
        self._locks = LockWorkload(mount_paths, self._prefix, self._log, completed_counts)
        self._listings = ListingWorkload(mount_paths, self._prefix, self._log, stable_entry_count)
        self.feed = FeedWorkload(config_path, self._prefix, history_directory / FEED_FILE)
        file_loops = (
            self._files.use_shared_keys,
            self._files.use_own_log,
            self._files.poll_cached_keys,
            self._files.change_cached_keys,
        )
        mount_loops = (
            self._locks.use_locks,
            self._listings.change_entries,
            self._listings.list_entries,
        )
        # Daemon threads, because a call on a mount blocks for as long as the cluster is down.
        self._client_threads = [
            threading.Thread(target=run_loop, args=(client,), daemon=True)
            for loops, clients in ((file_loops, factories), (mount_loops, mount_paths))
            for client in range(len(clients))
            for run_loop in loops
        ]

    def __enter__(self) -> "Recorder":
        self.feed.start_readers()
        self._files.create_keys()
        self._locks.create_files()
        self._listings.create_directories()
        for thread in self._client_threads:
            thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._log.stop_event.set()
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
        self._log.stop_event.set()
        wait_until(
            lambda: not any(thread.is_alive() for thread in self._client_threads),
            "every recorded call has returned",
        )
        finish_history(self._log, self.feed, verification_mount_path)
