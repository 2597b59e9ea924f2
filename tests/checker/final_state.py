"""Records what a mount with an empty cache sees after the clients have stopped."""

import os
import stat
from pathlib import Path

from checker.history import SCAN_FILE, Operation, append_json_line, read_operations
from checker.listing_workload import list_tokens
from checker.operation_log import OperationLog
from checker.system_calls import SystemCaller

FINAL_KINDS = {
    "file": ("read", "stat"),
    "inode": ("open", "read", "stat"),
    "entry": ("list",),
}


def read_all_keys(log: OperationLog, client: int, mount_path: Path, prefix: str) -> None:
    def store_listing(operation: Operation) -> None:
        operation.tokens = list_tokens(mount_path / operation.key)

    caller = SystemCaller(mount_path, prefix)
    names = {
        (call.key, call.object_type, call.directory_group, name_index)
        for call in read_operations(log.history_directory)
        for name_index in (call.name_index, call.source_index)
        if call.kind != "lock"
    }
    for key, object_type, directory_group, name_index in sorted(names):
        for kind in FINAL_KINDS.get(object_type, ("read",)):
            operation = log.make_operation(client, key, kind)
            operation.object_type, operation.directory_group = object_type, directory_group
            operation.name_index = name_index
            execute = store_listing if object_type == "entry" else caller.execute_operation
            log.record_operation(operation, execute)
            if operation.error and object_type == "inode":
                break
        caller.close_files()


def scan_entries(parent: Path, prefix: str, output_path: Path) -> None:
    parent_inode = parent.stat().st_ino
    for entry in [entry for entry in os.scandir(parent) if entry.name.startswith(prefix)]:
        status = entry.stat(follow_symlinks=False)
        attributes = {
            "inode": status.st_ino,
            "mode": status.st_mode,
            "uid": status.st_uid,
            "gid": status.st_gid,
            "link_count": status.st_nlink,
            "size": status.st_size,
            "mtime": status.st_mtime_ns,
            "ctime": status.st_ctime_ns,
        }
        row = dict(parent=parent_inode, name=entry.name, inode=entry.inode(), attributes=attributes)
        append_json_line(output_path, row)
        if stat.S_ISDIR(status.st_mode):
            scan_entries(Path(entry), prefix, output_path)


def record_final_state(log: OperationLog, client: int, mount_path: Path, prefix: str) -> None:
    read_all_keys(log, client, mount_path, prefix)
    scan_entries(mount_path, prefix, log.history_directory / SCAN_FILE)
