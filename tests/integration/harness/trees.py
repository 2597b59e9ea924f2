"""Directory trees with every kind of inode, and their comparison."""

import os
import stat
from pathlib import Path
from typing import Any

from harness.acl import ACCESS_ACL, DEFAULT_ACL, encode_user_acl

MIB = 1 << 20
ACL_USER_ID = 61001


def create_project(root: Path) -> None:
    (root / "data" / "raw").mkdir(parents=True)
    (root / "empty-directory").mkdir()
    (root / "empty").touch()
    (root / "notes.txt").write_text("notes\n")
    (root / os.fsdecode(b"name with \xff\n")).write_text("binary name")
    (root / "data" / "raw" / "large").write_bytes(os.urandom(3 * MIB + 17))
    with open(root / "data" / "sparse", "wb") as file:
        for offset in range(0, 100 * 8192, 8192):  # More extents than a lookup returns.
            os.pwrite(file.fileno(), os.urandom(4096), MIB + offset)
        file.truncate(4 * MIB)
    os.link(root / "notes.txt", root / "data" / "hard-link")
    (root / "data" / "relative-link").symlink_to("../notes.txt")
    (root / "dangling-link").symlink_to("missing")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "notes.txt", "user.origin", b"lab")
    os.setxattr(root / "data" / "sparse", ACCESS_ACL, encode_user_acl([ACL_USER_ID], 4))
    os.setxattr(root / "empty-directory", DEFAULT_ACL, encode_user_acl([ACL_USER_ID], 7))
    (root / "data" / "raw").chmod(0o2750)


def describe_tree(root: Path) -> dict[str, Any]:
    """Return everything that `cp -a` preserves, by relative path."""
    descriptions = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        content: object = None
        if stat.S_ISREG(status.st_mode):
            content = hash(path.read_bytes())
        elif stat.S_ISLNK(status.st_mode):
            content = os.readlink(path)
        names = os.listxattr(path, follow_symlinks=False)
        descriptions[str(path.relative_to(root))] = (
            (status.st_mode, status.st_uid, status.st_gid, status.st_nlink, status.st_mtime_ns),
            {name: os.getxattr(path, name, follow_symlinks=False) for name in names},
            content,
        )
    return descriptions
