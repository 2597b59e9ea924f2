"""The expected state of a directory tree, and the same description of a real one."""

import os
import stat
import zlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from checker.audit.events import Entries

XATTR_NAME = "user.audit"
SHARED_TREE = "shared"  # Several processes move its entries at once, so it has no model.
SCRATCH_DIRECTORY = "scratch"  # In each tree. It is excluded from snapshots.


@dataclass(eq=False)
class Inode:
    mode: int
    uid: int = 0
    xattr: bytes = b""
    content: bytes = b""  # Of a symbolic link, its target.
    checksum: int = 0

    def set_content(self, content: bytes) -> None:
        self.content, self.checksum = content, zlib.crc32(content)

    def write_range(self, offset: int, data: bytes) -> None:
        head = self.content[:offset].ljust(offset, b"\0")
        self.set_content(head + data + self.content[offset + len(data):])

    def format_description(self, link_count: int, size: int) -> str:
        text = f"mode={self.mode:o} uid={self.uid} xattr={self.xattr.decode()}"
        if stat.S_ISDIR(self.mode):
            return text
        return f"{text} links={link_count} size={size} crc={self.checksum:08x}"


Tree = dict[str, Inode]  # By relative path.


def describe_model(tree: Tree) -> Entries:
    link_counts = Counter(tree.values())
    return {
        path: inode.format_description(link_counts[inode], len(inode.content))
        for path, inode in tree.items()
    }


def is_within(path: str, ancestor: str) -> bool:
    return path == ancestor or path.startswith(f"{ancestor}/")


def move_subtrees(tree: Tree, *moves: tuple[str, str]) -> None:
    """Apply all `moves`, each from a source to a target path, at once."""
    moved_inodes = {
        target + path[len(source):]: tree.pop(path)
        for source, target in moves
        for path in list(tree)
        if is_within(path, source)
    }
    tree.update(moved_inodes)


@dataclass
class Observation:
    inode: Inode
    status: os.stat_result

    def format_description(self) -> str:
        return self.inode.format_description(self.status.st_nlink, self.status.st_size)


def read_inode(path: Path) -> Observation:
    status = path.lstat()
    inode = Inode(status.st_mode, status.st_uid)
    if stat.S_ISLNK(status.st_mode):
        inode.set_content(os.readlink(path).encode())
        return Observation(inode, status)
    if XATTR_NAME in os.listxattr(path):
        inode.xattr = os.getxattr(path, XATTR_NAME)
    if stat.S_ISREG(status.st_mode):
        inode.set_content(path.read_bytes())
    return Observation(inode, status)


def scan_directory(root: Path, prefix: str = "") -> Iterator[tuple[str, Observation]]:
    """Yield everything below `root`. Unlike os.walk, this raises each error."""
    names = os.listdir(root)
    assert len(names) == len(set(names)), f"the listing of {root} repeats a name: {names}"
    for name in names:
        observation = read_inode(root / name)
        yield prefix + name, observation
        if stat.S_ISDIR(observation.inode.mode):
            yield from scan_directory(root / name, f"{prefix}{name}/")
