"""POSIX ACLs in the format of their extended attributes."""

import os
import random
import struct
from collections.abc import Iterable, Sequence
from pathlib import Path

ACCESS_ACL = "system.posix_acl_access"
DEFAULT_ACL = "system.posix_acl_default"
OWNER, USER, OWNING_GROUP, GROUP, MASK, OTHER = (1 << index for index in range(6))
NO_ID = 0xFFFFFFFF


def encode_acl(entries: Iterable[tuple[int, int, int]]) -> bytes:
    """Each entry is a tag, permissions and an id."""
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def encode_user_acl(user_ids: Iterable[int], permissions: int) -> bytes:
    """Return an ACL that admits only the owner and `user_ids`."""
    entries = [(OWNER, 7, NO_ID), (OWNING_GROUP, 0, NO_ID), (MASK, 7, NO_ID), (OTHER, 0, NO_ID)]
    return encode_acl(sorted(entries + [(USER, permissions, user_id) for user_id in user_ids]))


def draw_acl(generator: random.Random, ids: Sequence[int]) -> bytes:
    """Return a random ACL. Some lack a required mask."""
    keys = [(OWNER, NO_ID), (OWNING_GROUP, NO_ID), (OTHER, NO_ID)]
    keys += [(tag, named_id) for tag in (USER, GROUP) for named_id in ids]
    keys = [key for key in keys if key[1] == NO_ID or generator.random() < 0.4]
    if generator.random() < 0.85:
        keys.append((MASK, NO_ID))
    permissions = [7] * 6 + list(range(7))
    return encode_acl((key[0], generator.choice(permissions), key[1]) for key in sorted(keys))


def read_acls(path: Path) -> dict[str, bytes]:
    names = {ACCESS_ACL, DEFAULT_ACL}.intersection(os.listxattr(path, follow_symlinks=False))
    return {name: os.getxattr(path, name) for name in names}
