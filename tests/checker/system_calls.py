"""Performs the operations of the sequential model as system calls on one mount.

| Object type        | Each name of the key is                                      |
| "file"             | A file                                                       |
| "inode"            | A link to one file, which calls on data reach by descriptor  |
| "xattr"            | An extended attribute of one file                            |
| "directory"        | A directory with one constant entry, so no rename replaces it |
| "empty_directory"  | An empty directory                                           |
| "nested_directory" | A directory within the previous name                         |

| Kind        | Variant   | System call                    |
| "append"    | "flag"    | pwritev2 with RWF_APPEND       |
| "append"    | "aio"     | io_submit with RWF_APPEND      |
| "link"      | "unnamed" | linkat of a file of O_TMPFILE  |
| "overwrite" | "aio"     | io_submit                      |
| "stat"      | "seek"    | lseek with SEEK_END            |
| "truncate"  | "open"    | open with O_TRUNC              |
"""

import errno
import os
import stat
from collections.abc import Callable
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
from checker.linearizability import DESCRIPTOR_KINDS, INITIAL_MODE
from harness.system_calls import (
    RENAME_EXCHANGE,
    RENAME_NOREPLACE,
    link_descriptor,
    punch_hole,
    renameat2,
    write_with_aio,
)

CREATION_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL
UNNAMED_FLAGS = os.O_WRONLY | os.O_TMPFILE
MAX_READ_SIZE = 1_000_000  # Above every file's size, and below the limit of one FUSE request.


def require_name(name: str, names: list[str]) -> None:
    if name not in names:
        raise OSError(errno.ENOENT, f"the listing lacks name={name}")


def supports_unnamed_files(mount_path: Path) -> bool:
    try:
        os.close(os.open(mount_path, UNNAMED_FLAGS))
    except OSError as error:
        return error.errno != errno.EOPNOTSUPP
    return True


class SystemCaller:
    """Belongs to one thread. It keeps the descriptors that it opens until `close_files`.

    The names of a key are in different top-level directories, and thus on different shards.
    """

    def __init__(self, mount_path: Path, prefix: str) -> None:
        self._mount_path = mount_path
        self._prefix = prefix
        # By key, path and flags. The descriptor of an "inode" key has no path.
        self._descriptors: dict[tuple[str, Path | None, int], int] = {}

    def get_directory(self, directory_group: str, name_index: int) -> Path:
        return self._mount_path / f"{self._prefix}.{directory_group}.{name_index}"

    def supports_operation(self, operation: Operation) -> bool:
        return True

    def needs_descriptor(self, operation: Operation) -> bool:
        """Return whether an "open" of the key must succeed before `operation`."""
        return (
            operation.object_type == "inode"
            and operation.kind in (*DESCRIPTOR_KINDS, "hard_link")
            and (operation.key, None, os.O_RDONLY) not in self._descriptors
        )

    def close_files(self, key: str | None = None) -> None:
        """Close the files of `key`, or of all keys."""
        for entry in [entry for entry in self._descriptors if key in (None, entry[0])]:
            with suppress(OSError):  # A write is durable when it returns, whatever close reports.
                os.close(self._descriptors.pop(entry))

    def execute_operation(self, operation: Operation) -> None:
        """Store the result in `operation`, or raise OSError."""
        path, source_path, temporary_path = self._get_operation_paths(operation)
        match operation.object_type, operation.kind:
            case "xattr", _:
                self._access_xattr(operation, f"user.{path.name}")
            case _, "rename":
                os.rename(source_path, path)
            case _, "rename_exclusive":
                renameat2(source_path, path, RENAME_NOREPLACE)
            case _, "exchange":
                renameat2(source_path, path, RENAME_EXCHANGE)
            case _, "list":
                require_name(path.name, os.listdir(path.parent))
            case "directory", _:
                self._access_directory(operation, path, temporary_path)
            case "empty_directory" | "nested_directory", _:
                self._access_plain_directory(operation, path)
            case "inode", _:
                self._access_inode(operation, path, temporary_path)
            case _:
                self._access_file(operation, path, temporary_path)

    def _get_operation_paths(self, operation: Operation) -> tuple[Path, Path, Path]:
        """Return the paths of the name, the rename's source and the temporary name."""
        path = self._get_path(operation, operation.name_index)
        source_path = self._get_path(operation, operation.source_index)
        return path, source_path, source_path.with_name(get_temporary_name(operation))

    def _open_file(self, operation: Operation, path: Path, flags: int) -> int:
        entry = operation.key, path, flags
        if entry not in self._descriptors:
            self._descriptors[entry] = os.open(path, flags, INITIAL_MODE)
        return self._descriptors[entry]

    def _access_file(self, operation: Operation, path: Path, temporary_path: Path) -> None:
        """A short write leaves a block that parse_blocks rejects."""
        block, offset = make_block(operation.token), operation.block_index * BLOCK_SIZE
        match operation.kind:
            case "read":
                content = os.pread(self._open_file(operation, path, os.O_RDONLY), MAX_READ_SIZE, 0)
                operation.tokens = parse_blocks(content)
            case "stat" if operation.variant == "seek":
                descriptor = self._open_file(operation, path, os.O_RDONLY)
                operation.size = os.lseek(descriptor, 0, os.SEEK_END)
            case "stat":
                status = os.stat(path)
                operation.size, operation.inode = status.st_size, status.st_ino
                operation.mtime_ns, operation.ctime_ns = status.st_mtime_ns, status.st_ctime_ns
                operation.link_count, operation.mode = status.st_nlink, stat.S_IMODE(status.st_mode)
            case "chmod":
                os.chmod(path, operation.mode or 0)
            case "append" | "overwrite" if operation.variant == "aio":
                flags = os.RWF_APPEND if operation.kind == "append" else 0
                write_with_aio(self._open_file(operation, path, os.O_WRONLY), block, offset, flags)
            case "append" if operation.variant == "flag" and os.geteuid() == 0:
                # The mount needs ptrace access to this thread to see the flag.
                os.pwritev(self._open_file(operation, path, os.O_WRONLY), [block], 0, os.RWF_APPEND)
            case "append":
                os.write(self._open_file(operation, path, os.O_WRONLY | os.O_APPEND), block)
            case "overwrite":
                os.pwrite(self._open_file(operation, path, os.O_WRONLY), block, offset)
            case "truncate" if operation.variant == "open":
                os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
            case "truncate":
                os.ftruncate(self._open_file(operation, path, os.O_WRONLY), offset)
            case "punch":
                punch_hole(self._open_file(operation, path, os.O_WRONLY), offset, BLOCK_SIZE)
            case "create":
                os.close(os.open(path, CREATION_FLAGS, INITIAL_MODE))
            case "link" if operation.variant == "unnamed":
                descriptor = os.open(temporary_path.parent, UNNAMED_FLAGS, INITIAL_MODE)
                self._descriptors[operation.key, temporary_path, UNNAMED_FLAGS] = descriptor
                # Without a record that has the prefix, feed_filter would drop the file's records.
                os.setxattr(descriptor, f"user.{self._prefix}.unnamed", b"")
                os.write(descriptor, block)
                link_descriptor(descriptor, path)
            case "link" | "replace":
                os.write(self._open_file(operation, temporary_path, CREATION_FLAGS), block)
                if operation.kind == "link":
                    os.link(temporary_path, path)
                else:
                    os.rename(temporary_path, path)
            case "unlink":
                os.unlink(path)

    def _access_inode(self, operation: Operation, path: Path, temporary_path: Path) -> None:
        entry = operation.key, None, os.O_RDONLY
        if operation.kind == "open":
            descriptor = os.open(path, os.O_RDONLY)
            self.close_files(operation.key)
            self._descriptors[entry] = descriptor
        elif operation.kind == "hard_link":
            link_descriptor(self._descriptors[entry], path)
        else:
            if operation.kind in DESCRIPTOR_KINDS:
                path = Path(f"/proc/self/fd/{self._descriptors[entry]}")
            self._access_file(operation, path, temporary_path)

    def _access_directory(self, operation: Operation, path: Path, temporary_path: Path) -> None:
        match operation.kind:
            case "read":
                operation.tokens = [name.split(".")[1] for name in os.listdir(path)]
            case "link":
                temporary_path.mkdir()
                (temporary_path / temporary_path.name).symlink_to(operation.token)
                os.rename(temporary_path, path)
            case "unlink":
                os.rename(path, temporary_path)

    def _access_plain_directory(self, operation: Operation, path: Path) -> None:
        match operation.kind:
            case "read" if operation.object_type == "nested_directory":
                operation.tokens = [str(stat.S_IMODE(path.stat().st_mode))]
            case "read":
                operation.tokens = os.listdir(path)
            case "chmod":
                path.chmod(operation.mode or 0)
            case "create":
                path.mkdir(INITIAL_MODE)
            case "unlink":
                path.rmdir()

    def _access_xattr(self, operation: Operation, name: str) -> None:
        path = self._get_xattr_path(operation)
        match operation.kind:
            case "read":
                operation.tokens = [os.getxattr(path, name).decode()]
            case "list":
                require_name(name, os.listxattr(path))
            case "link" | "replace":
                descriptor = self._open_file(operation, path, os.O_RDONLY | os.O_CREAT)
                flags = os.XATTR_CREATE if operation.kind == "link" else 0
                os.setxattr(descriptor, name, operation.token.encode(), flags)
            case "unlink":
                os.removexattr(path, name)

    def _get_xattr_path(self, operation: Operation) -> Path:
        file_name = operation.key.replace(f"{self._prefix}-", f"{self._prefix}.")
        return self.get_directory(operation.directory_group, 0) / file_name

    def _get_path(self, operation: Operation, name_index: int) -> Path:
        if operation.object_type == "nested_directory" and name_index > 0:
            parent = self._get_path(operation, name_index - 1)
        else:
            parent = self.get_directory(operation.directory_group, name_index)
        return parent / get_file_name(operation.key, name_index)


CallerFactory = Callable[[str], SystemCaller]  # Takes the name prefix.
