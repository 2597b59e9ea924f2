"""Random calls on one tree. Each changes the tree in exactly one system call."""

import mmap
import os
import random
import stat
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from checker.audit.tree_model import (
    SCRATCH_DIRECTORY,
    XATTR_NAME,
    Inode,
    Tree,
    is_within,
    move_subtrees,
)
from harness.system_calls import (
    FALLOC_FL_ZERO_RANGE,
    RENAME_EXCHANGE,
    fallocate,
    link_descriptor,
    punch_hole,
    renameat2,
)

MIB = 1 << 20
MAX_ENTRY_COUNT = 28
MAX_FILE_SIZE = 3 * MIB
MAX_OPEN_FILE_COUNT = 6
# Few names, so that a stale cached entry refers to a name that is in use again.
NAMES = [f"n{index}" for index in range(14)]
UIDS = (0, 61001, 61002)
STAGING_DIRECTORY = "staging"

# The description of a call, and the function that makes it.
Call = tuple[str, Callable[[], object]]


class CallPlanner:
    """Each plan_* method changes `tree`, and returns the call that must have the same effect."""

    def __init__(self, tree_name: str, generator: random.Random) -> None:
        self.tree: Tree = {}
        self._tree_name = tree_name
        self._random = generator
        self._mount_path = Path()
        self._is_upgraded = False
        # These stay open, so their writes are usually uncommitted at a fault or a snapshot.
        self._descriptors: dict[tuple[Path, Inode], int] = {}

    def plan_call(self, mount_path: Path, is_upgraded: bool, may_map: bool) -> Call:
        self._mount_path, self._is_upgraded = mount_path, is_upgraded
        if SCRATCH_DIRECTORY not in self.tree:
            return self._plan_mkdir(SCRATCH_DIRECTORY)
        weights = {
            self._plan_write: 12,
            self._plan_append: 4,
            self._plan_store: 2 * may_map,
            self._plan_truncation: 2,
            self._plan_fallocate: 3,
            self._plan_attribute_change: 3,
            self._plan_creation: 4,
            self._plan_copy: 3,
            self._plan_removal: 3,
            self._plan_rename: 3,
            self._plan_exchange: 2 * is_upgraded,
        }
        while True:
            (plan,) = self._random.choices(list(weights), list(weights.values()))
            if call := plan():
                return call

    def close_files(self) -> None:
        while self._descriptors:
            with suppress(OSError):
                os.close(self._descriptors.popitem()[1])

    def _resolve_path(self, path: str) -> Path:
        return self._mount_path / self._tree_name / path

    def _get_descriptor(self, path: str) -> int:
        key = self._mount_path, self.tree[path]
        if key not in self._descriptors:
            if len(self._descriptors) == MAX_OPEN_FILE_COUNT:
                with suppress(OSError):  # It may be of an evicted mount.
                    os.close(self._descriptors.pop(next(iter(self._descriptors))))
            self._descriptors[key] = os.open(self._resolve_path(path), os.O_RDWR)
        return self._descriptors[key]

    def _choose_path(self, has_type: Callable[[int], bool] = bool) -> str:
        """Return a random path of that type, or "" without one."""
        paths = [
            path
            for path, inode in self.tree.items()
            if has_type(inode.mode) and path != SCRATCH_DIRECTORY
        ]
        return self._random.choice(paths) if paths else ""

    def _choose_target(self) -> str:
        """Return a path that may exist, in a directory that exists."""
        parent = self._random.choice(["", "", SCRATCH_DIRECTORY, self._choose_path(stat.S_ISDIR)])
        return os.path.join(parent, self._random.choice(NAMES))

    def _make_data(self) -> bytes:
        (limit,) = self._random.choices([300, 20_000, 200_000, 2 * MIB], [8, 8, 3, 1])
        return self._random.randbytes(self._random.randint(1, limit))

    def _plan_write(self) -> Call | None:
        path, data = self._choose_path(stat.S_ISREG), self._make_data()
        if not path:
            return None
        inode = self.tree[path]
        offset = self._random.randint(0, min(len(inode.content) + 5000, MAX_FILE_SIZE - len(data)))
        inode.write_range(offset, data)
        return (
            f"pwrite {path} offset={offset} length={len(data)}",
            lambda: os.pwrite(self._get_descriptor(path), data, offset),
        )

    def _plan_append(self) -> Call | None:
        path, data = self._choose_path(stat.S_ISREG), self._make_data()
        if not path or len(self.tree[path].content) + len(data) > MAX_FILE_SIZE:
            return None
        self.tree[path].set_content(self.tree[path].content + data)

        def append_data() -> None:
            with open(self._resolve_path(path), "ab", buffering=0) as file:
                file.write(data)

        return f"append {path} length={len(data)}", append_data

    def _plan_store(self) -> Call | None:
        path, data = self._choose_path(stat.S_ISREG), self._random.randbytes(1)
        if not path or not self.tree[path].content:
            return None
        offset = self._random.randrange(len(self.tree[path].content))
        self.tree[path].write_range(offset, data)

        def store_data() -> None:
            with mmap.mmap(self._get_descriptor(path), 0) as mapping:
                mapping[offset] = data[0]
                mapping.flush()

        return f"store {path} offset={offset}", store_data

    def _plan_truncation(self) -> Call | None:
        if not (path := self._choose_path(stat.S_ISREG)):
            return None
        inode = self.tree[path]
        size = self._random.randint(0, len(inode.content) + 5000)
        inode.set_content(inode.content[:size].ljust(size, b"\0"))
        return f"truncate {path} size={size}", lambda: os.truncate(self._resolve_path(path), size)

    def _plan_fallocate(self) -> Call | None:
        if not (path := self._choose_path(stat.S_ISREG)):
            return None
        inode = self.tree[path]
        size = len(inode.content)
        offset, length = self._random.randint(0, size), self._random.randint(1, 50_000)
        arguments = f"{path} offset={offset} length={length}"
        if not self._is_upgraded or self._random.random() < 0.3:
            inode.write_range(offset, bytes(min(length, size - offset)))
            return (
                f"punch_hole {arguments}",
                lambda: punch_hole(self._get_descriptor(path), offset, length),
            )
        mode = self._random.choice([0, FALLOC_FL_ZERO_RANGE])
        inode.write_range(*((offset, bytes(length)) if mode else (offset + length, b"")))
        return (
            f"fallocate {arguments} mode={mode}",
            lambda: fallocate(self._get_descriptor(path), mode, offset, length),
        )

    def _plan_attribute_change(self) -> Call | None:
        if not (path := self._choose_path(lambda mode: not stat.S_ISLNK(mode))):
            return None
        inode, real_path = self.tree[path], self._resolve_path(path)
        match self._random.randrange(3):
            case 0:
                inode.mode = stat.S_IFMT(inode.mode) | self._random.randrange(0o1000)
                return f"chmod {path}", lambda: real_path.chmod(stat.S_IMODE(inode.mode))
            case 1:
                inode.uid = self._random.choice(UIDS)
                return f"chown {path}", lambda: os.chown(real_path, inode.uid, -1)
            case _:
                inode.xattr = self._random.randbytes(4).hex().encode()
                return f"setxattr {path}", lambda: os.setxattr(real_path, XATTR_NAME, inode.xattr)

    def _plan_mkdir(self, path: str) -> Call:
        self.tree[path] = Inode(stat.S_IFDIR | 0o700)
        return f"mkdir {path}", lambda: self._resolve_path(path).mkdir(0o700)

    def _plan_creation(self) -> Call | None:
        path, source = self._choose_target(), self._choose_path(stat.S_ISREG)
        if path in self.tree or len(self.tree) >= MAX_ENTRY_COUNT:
            return None
        real_path = self._resolve_path(path)
        match self._random.randrange(6):
            case 0:
                return self._plan_mkdir(path)
            case 1:
                target = self._random.randbytes(4).hex()
                self.tree[path] = Inode(stat.S_IFLNK | 0o777)
                self.tree[path].set_content(target.encode())
                return f"symlink {path}", lambda: real_path.symlink_to(target)
            case 2 | 3 if source:
                self.tree[path] = self.tree[source]
                real_source = self._resolve_path(source)
                return f"link {source} {path}", lambda: os.link(real_source, real_path)
        self.tree[path] = Inode(stat.S_IFREG | 0o600)
        return f"create {path}", lambda: real_path.touch(0o600, exist_ok=False)

    def _plan_copy(self) -> Call | None:
        """Write a file outside the tree, copy or clone a range into it, and then name it."""
        path = self._choose_target()
        files = [name for name, inode in self.tree.items() if stat.S_ISREG(inode.mode)]
        if not files or (
            path not in files and (path in self.tree or len(self.tree) >= MAX_ENTRY_COUNT)
        ):
            return None
        source = max(
            self._random.choices(files, k=3), key=lambda name: len(self.tree[name].content)
        )
        content, data = self.tree[source].content, self._make_data()
        source_offset = self._random.randint(0, len(content) // 8)
        target_offset = self._random.randint(0, min(len(data), source_offset + 5000))
        is_unnamed = self._is_upgraded and path not in self.tree
        inode = self.tree[path] = Inode(stat.S_IFREG | 0o600, content=data)
        inode.write_range(target_offset, content[source_offset:])
        staging_path = self._mount_path / STAGING_DIRECTORY
        if not is_unnamed:
            staging_path /= self._random.randbytes(8).hex()
        flags = os.O_RDWR | (os.O_TMPFILE if is_unnamed else os.O_CREAT | os.O_EXCL)

        def publish_copy() -> None:
            with (
                open(os.open(staging_path, flags, 0o600), "wb", buffering=0) as output,
                open(self._resolve_path(source), "rb", buffering=0) as source_file,
            ):
                output.write(data)
                output.seek(target_offset)
                source_file.seek(source_offset)
                while os.copy_file_range(source_file.fileno(), output.fileno(), 2 * MAX_FILE_SIZE):
                    pass
                if is_unnamed:
                    link_descriptor(output.fileno(), self._resolve_path(path))
                else:
                    staging_path.rename(self._resolve_path(path))

        verb = "copy_unnamed" if is_unnamed else "copy"
        return f"{verb} {source} {path} length={len(content) - source_offset}", publish_copy

    def _plan_removal(self) -> Call | None:
        path = self._choose_path()
        if not path or sum(is_within(other, path) for other in self.tree) > 1:
            return None
        if stat.S_ISDIR(self.tree.pop(path).mode):
            return f"rmdir {path}", self._resolve_path(path).rmdir
        return f"unlink {path}", self._resolve_path(path).unlink

    def _plan_rename(self) -> Call | None:
        source, target = self._choose_path(), self._choose_target()
        if not source or is_within(target, source):
            return None
        moved, replaced = self.tree[source], self.tree.get(target)
        if replaced and (
            replaced is moved or stat.S_ISDIR(moved.mode) or stat.S_ISDIR(replaced.mode)
        ):
            return None
        move_subtrees(self.tree, (source, target))
        paths = self._resolve_path(source), self._resolve_path(target)
        return f"rename {source} {target}", lambda: os.rename(*paths)

    def _plan_exchange(self) -> Call | None:
        first, second = self._choose_path(), self._choose_path()
        if not first or not second or is_within(first, second) or is_within(second, first):
            return None
        move_subtrees(self.tree, (first, second), (second, first))
        paths = self._resolve_path(first), self._resolve_path(second)
        return f"exchange {first} {second}", lambda: renameat2(*paths, RENAME_EXCHANGE)
