"""Performs the operations of the sequential model through the Python library."""

import os
import stat
from contextlib import suppress
from pathlib import Path

from checker.history import BLOCK_SIZE, Operation, make_block, parse_blocks
from checker.linearizability import DESCRIPTOR_KINDS, INITIAL_MODE
from checker.system_calls import CREATION_FLAGS, MAX_READ_SIZE, SystemCaller, require_name
from epochfs import Client, RawFile


class LibraryCaller(SystemCaller):
    """Keeps one open file for each name, or for each "inode" key."""

    def __init__(self, client: Client, prefix: str) -> None:
        super().__init__(Path("/"), prefix)
        self._client = client
        self._files: dict[tuple[str, int], RawFile] = {}

    def supports_operation(self, operation: Operation) -> bool:
        is_fchmod = (operation.object_type, operation.kind) == ("inode", "chmod")
        needs_descriptor_call = is_fchmod or operation.variant == "unnamed"
        return not needs_descriptor_call and operation.kind not in ("punch", "hard_link")

    def needs_descriptor(self, operation: Operation) -> bool:
        uses_file = operation.object_type == "inode" and operation.kind in DESCRIPTOR_KINDS
        return uses_file and self._get_file_key(operation) not in self._files

    def close_files(self, key: str | None = None) -> None:
        for file_key in [file_key for file_key in self._files if key in (None, file_key[0])]:
            with suppress(OSError):
                self._files.pop(file_key).close()

    def execute_operation(self, operation: Operation) -> None:
        client = self._client
        path, source_path, temporary_path = self._get_operation_paths(operation)
        match operation.object_type, operation.kind:
            case "xattr", _:
                self._access_xattr(operation, f"user.{path.name}")
            case _, "rename" | "rename_exclusive":
                client.rename(source_path, path, replace=operation.kind == "rename")
            case _, "exchange":
                client.exchange(source_path, path)
            case _, "list":
                require_name(path.name, list(client.scandir(path.parent)))
            case "file" | "inode", _:
                self._access_file(operation, path, temporary_path)
            case "nested_directory", "read":
                operation.tokens = [str(stat.S_IMODE(client.stat(path).mode))]
            case _, "read":
                operation.tokens = [name.split(".")[1] for name in client.listdir(path)]
            case _, "chmod":
                client.chmod(path, operation.mode or 0)
            case _, "create":
                client.mkdir(path, INITIAL_MODE)
            case _, "link":
                client.mkdir(temporary_path)
                client.symlink(operation.token, temporary_path / temporary_path.name)
                client.rename(temporary_path, path)
            case "directory", "unlink":
                client.rename(path, temporary_path)
            case _, "unlink":
                client.rmdir(path)

    def _get_file_key(self, operation: Operation) -> tuple[str, int]:
        return operation.key, 0 if operation.object_type == "inode" else operation.name_index

    def _get_file(self, operation: Operation, path: Path) -> RawFile:
        file_key = self._get_file_key(operation)
        if file_key not in self._files or operation.kind == "open":
            file = self._client.open_raw(path, os.O_RDWR)
            self.close_files(operation.key)
            self._files[file_key] = file
        return self._files[file_key]

    def _access_file(self, operation: Operation, path: Path, temporary_path: Path) -> None:
        client = self._client
        block, offset = make_block(operation.token), operation.block_index * BLOCK_SIZE
        match operation.kind:
            case "open":
                self._get_file(operation, path)
            case "read":
                content = self._get_file(operation, path).pread(MAX_READ_SIZE, 0)
                operation.tokens = parse_blocks(content)
            case "stat":
                is_open = operation.object_type == "inode"
                status = self._get_file(operation, path).stat() if is_open else client.stat(path)
                operation.size, operation.inode = status.size, status.inode
                operation.mtime_ns, operation.ctime_ns = status.mtime_ns, status.ctime_ns
                operation.link_count, operation.mode = status.link_count, stat.S_IMODE(status.mode)
            case "append":
                self._get_file(operation, path).append(block)
            case "overwrite":
                self._get_file(operation, path).pwrite(block, offset)
            case "truncate" if (operation.object_type, operation.variant) == ("file", "open"):
                client.open_raw(path, os.O_WRONLY | os.O_TRUNC).close()
            case "truncate":
                self._get_file(operation, path).truncate(offset)
            case "create":
                client.open_raw(path, CREATION_FLAGS, INITIAL_MODE).close()
            case "link" | "replace":
                with client.open_raw(temporary_path, CREATION_FLAGS, INITIAL_MODE) as file:
                    file.pwrite(block, 0)
                    if operation.kind == "link":
                        client.link(temporary_path, path)
                    else:
                        client.rename(temporary_path, path)
            case "unlink":
                client.unlink(path)

    def _access_xattr(self, operation: Operation, name: str) -> None:
        client, path = self._client, self._get_xattr_path(operation)
        match operation.kind:
            case "read":
                operation.tokens = [client.getxattr(path, name).decode()]
            case "list":
                require_name(name, client.listxattr(path))
            case "link" | "replace":
                client.open_raw(path, os.O_RDONLY | os.O_CREAT).close()
                flags = os.XATTR_CREATE if operation.kind == "link" else 0
                client.setxattr(path, name, operation.token.encode(), flags)
            case "unlink":
                client.removexattr(path, name)
