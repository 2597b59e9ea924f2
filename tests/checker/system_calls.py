"""Performs the operations of the sequential model as system calls on one mount."""

import os
from contextlib import suppress
from pathlib import Path

from checker.history import (
    BLOCK_SIZE,
    Operation,
    get_file_name,
    get_temporary_name,
    make_block,
    parse_blocks,
)
from harness.system_calls import punch_hole

MAX_READ_SIZE = 1_000_000  # Above every file's size, and below the limit of one FUSE request.


class SystemCaller:
    """Belongs to one thread. It keeps the descriptors that it opens until `close_files`.

    The names of a key are in different top-level directories, and thus on different shards.
    """

    def __init__(self, mount_path: Path, prefix: str) -> None:
        self._mount_path = mount_path
        self._prefix = prefix
        self._descriptors: dict[tuple[Path, int], int] = {}

    def get_directory(self, name_index: int) -> Path:
        return self._mount_path / f"{self._prefix}.{name_index}"

    def open_file(self, path: Path, flags: int) -> int:
        if (path, flags) not in self._descriptors:
            self._descriptors[path, flags] = os.open(path, flags, 0o644)
        return self._descriptors[path, flags]

    def close_files(self) -> None:
        while self._descriptors:
            with suppress(OSError):  # A write is durable when it returns, whatever close reports.
                os.close(self._descriptors.popitem()[1])

    def execute_operation(self, operation: Operation) -> None:
        """Store the result in `operation`, or raise OSError."""
        path = self._get_path(operation, operation.name_index)
        source_path = self._get_path(operation, operation.source_index)
        temporary_path = source_path.with_name(get_temporary_name(operation))
        if operation.kind == "rename":
            os.rename(source_path, path)
        elif operation.object_type == "xattr":
            self._access_xattr(operation, f"user.{path.name}")
        elif operation.object_type == "directory":
            self._access_directory(operation, path, temporary_path)
        else:
            self._access_file(operation, path, temporary_path)

    def _access_file(self, operation: Operation, path: Path, temporary_path: Path) -> None:
        """A short write leaves a block that parse_blocks rejects."""
        block, offset = make_block(operation.token), operation.block_index * BLOCK_SIZE
        match operation.kind:
            case "read":
                content = os.pread(self.open_file(path, os.O_RDONLY), MAX_READ_SIZE, 0)
                operation.tokens = parse_blocks(content)
            case "stat":
                status = os.stat(path)
                operation.size, operation.inode = status.st_size, status.st_ino
            case "append":
                os.write(self.open_file(path, os.O_WRONLY | os.O_APPEND), block)
            case "overwrite":
                os.pwrite(self.open_file(path, os.O_WRONLY), block, offset)
            case "truncate":
                os.ftruncate(self.open_file(path, os.O_WRONLY), offset)
            case "punch":
                punch_hole(self.open_file(path, os.O_WRONLY), offset, BLOCK_SIZE)
            case "link" | "replace":
                flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
                os.write(self.open_file(temporary_path, flags), block)
                if operation.kind == "link":
                    os.link(temporary_path, path)
                else:
                    os.rename(temporary_path, path)
            case "unlink":
                os.unlink(path)

    def _access_directory(self, operation: Operation, path: Path, temporary_path: Path) -> None:
        """Each directory has one constant entry, so a rename never replaces a directory."""
        match operation.kind:
            case "read":
                operation.tokens = [name.split(".")[1] for name in os.listdir(path)]
            case "link":
                temporary_path.mkdir()
                (temporary_path / temporary_path.name).symlink_to(operation.token)
                os.rename(temporary_path, path)
            case "unlink":
                os.rename(path, temporary_path)

    def _access_xattr(self, operation: Operation, name: str) -> None:
        path = self.get_directory(0) / operation.key.replace(f"{self._prefix}-", f"{self._prefix}.")
        match operation.kind:
            case "read":
                operation.tokens = [os.getxattr(path, name).decode()]
            case "link" | "replace":
                descriptor = self.open_file(path, os.O_RDONLY | os.O_CREAT)
                flags = os.XATTR_CREATE if operation.kind == "link" else 0
                os.setxattr(descriptor, name, operation.token.encode(), flags)
            case "unlink":
                os.removexattr(path, name)

    def _get_path(self, operation: Operation, name_index: int) -> Path:
        return self.get_directory(name_index) / get_file_name(operation.key, name_index)
