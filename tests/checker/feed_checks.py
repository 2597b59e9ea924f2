"""Checks delivered feed records against the recorded operations."""

import stat
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence

from checker.history import JsonObject, Operation, get_file_name, get_temporary_name
from checker.linearizability import is_indeterminate

# A record's type, its name or xattr_name, and its new_name or xattr_value.
Change = tuple[str, str, str | None]
CHANGE_TYPES = set("create mkdir symlink link unlink rmdir rename exchange xattr".split())


def check_feed_sequence(
    records: Iterable[JsonObject], record_ranges: Mapping[str, Sequence[int]]
) -> Iterator[str]:
    next_records = {int(shard): first for shard, (first, _) in record_ranges.items()}
    for record in records:
        shard, number = record["shard"], record["record"]
        if number != next_records[shard]:
            yield f"shard={shard} delivered record={number}, expected {next_records[shard]}"
        next_records[shard] = number + record.get("count", 1)
    for shard, (_, last) in record_ranges.items():
        if next_records[int(shard)] <= last:
            yield f"shard={shard} did not deliver records {next_records[int(shard)]} to {last}"


def list_changes(operation: Operation) -> list[Change]:
    """Return the records of a successful `operation`. The last is its effect on the key."""
    name = get_file_name(operation.key, operation.name_index)
    temporary_name = get_temporary_name(operation)
    match operation.object_type, operation.kind:
        case "xattr", "link" | "replace":
            return [("xattr", f"user.{name}", operation.token)]
        case "xattr", "unlink":
            return [("xattr", f"user.{name}", None)]
        case "directory", "link":
            return [
                ("mkdir", temporary_name, None),
                ("symlink", temporary_name, None),
                ("rename", temporary_name, name),
            ]
        case "directory", "unlink":
            return [("rename", name, temporary_name)]
        case "empty_directory" | "nested_directory", "create":
            return [("mkdir", name, None)]
        case "empty_directory" | "nested_directory", "unlink":
            return [("rmdir", name, None)]
        case _, "create":
            return [("create", name, None)]
        case _, "hard_link":
            return [("link", name, None)]
        case _, "link" if operation.variant == "unnamed":
            return [("link", name, None)]
        case _, "link":
            return [("create", temporary_name, None), ("link", name, None)]
        case _, "replace":
            return [("create", temporary_name, None), ("rename", temporary_name, name)]
        case _, "unlink":
            return [("unlink", name, None)]
        case _, "rename" | "rename_exclusive" | "exchange":
            source_name = get_file_name(operation.key, operation.source_index)
            return [(operation.kind.removesuffix("_exclusive"), source_name, name)]
    return []


def check_feed_changes(
    operations: Iterable[Operation], records: Iterable[JsonObject], prefix: str
) -> Iterator[str]:
    """Require one record for each change, in an order on each shard that real time allows."""
    candidates: dict[Change, list[Operation]] = defaultdict(list)
    min_counts: Counter[Change] = Counter()
    for operation in operations:
        changes = list_changes(operation)
        if operation.error and not is_indeterminate(operation):
            changes = changes[:-1]
        for change in changes:
            candidates[change].append(operation)
            min_counts[change] += not is_indeterminate(operation) and operation.error != "ENOSPC"

    record_counts: Counter[Change] = Counter()
    min_commit_ns: dict[int, int] = defaultdict(int)  # A lower bound for each shard's last record.
    for record in records:
        name = record.get("name", record.get("xattr_name", ""))
        # Names that are not those of a key have "." after the prefix. check_feed_replay has them.
        if record.get("type") not in CHANGE_TYPES or f"{prefix}-" not in name:
            continue
        change = record["type"], name, record.get("new_name", record.get("xattr_value"))
        record_counts[change] += 1
        if len(candidates[change]) == 1:
            operation, shard = candidates[change][0], record["shard"]
            if not is_indeterminate(operation) and (operation.end_ns or 0) < min_commit_ns[shard]:
                yield f"shard={shard} delivered record={record['record']} out of commit order"
            min_commit_ns[shard] = max(min_commit_ns[shard], operation.start_ns)

    for change, matches in candidates.items():
        count, min_count = record_counts[change], min_counts[change]
        if not min_count <= count <= len(matches):
            yield f"{change} has {count} feed records, expected {min_count} to {len(matches)}"


def check_feed_sizes(
    operations: Sequence[Operation], records: Iterable[JsonObject]
) -> Iterator[str]:
    """Require increasing inode versions, and each file's final size in its last record."""
    newest_attributes: dict[int, JsonObject] = {}
    for record in records:
        if attributes := record.get("attributes"):
            previous = newest_attributes.get(record["inode"], {"version": -1})
            if attributes["version"] <= previous["version"]:
                yield f"the inode version does not exceed {previous['version']}: {record}"
            newest_attributes[record["inode"]] = attributes
    verification_client = max(operation.client for operation in operations)
    for operation in operations:
        if operation.client == verification_client and operation.inode is not None:
            size = newest_attributes.get(operation.inode, {}).get("size")
            if size != operation.size:
                yield f"the last feed record has size={size}: {operation}"


def order_by_dependencies(records: Iterable[JsonObject]) -> Iterator[JsonObject]:
    """Delay each record, and the later ones of its shard, until after its dependencies."""
    queues: dict[int, deque[JsonObject]] = defaultdict(deque)
    last_records: dict[int, int] = defaultdict(int)

    def is_ready(record: JsonObject) -> bool:
        dependencies = record.get("dependencies", ())
        return all(last_records[other["shard"]] >= other["record"] for other in dependencies)

    for record in records:
        queues[record["shard"]].append(record)
        while ready := [queue for queue in queues.values() if queue and is_ready(queue[0])]:
            row = ready[0].popleft()
            last_records[row["shard"]] = row["record"] + row.get("count", 1) - 1
            yield row
    for queue in queues.values():  # Their dependencies lie outside the recording.
        yield from queue


def replay_entries(
    records: Iterable[JsonObject], entries: dict[tuple[int, str], int]
) -> Iterator[str]:
    """Apply `records` to `entries`, which maps a parent and a name to an inode."""
    for record in records:
        # A shard reports the attributes of exactly those parents whose entries it has changed.
        local_parents = {attributes["inode"] for attributes in record.get("other_inodes", ())}
        local_parents |= {partition["directory"] for partition in record.get("partitions", ())}
        if record.get("parent") in local_parents:
            key = record["parent"], record["name"]
            if record["type"] in ("unlink", "rmdir", "rename"):
                if entries.pop(key, None) != record["inode"]:
                    yield f"the record removes an entry that the feed has not added: {record}"
            elif record["type"] == "exchange":
                if entries.get(key) != record["new_inode"]:
                    yield f"the record exchanges an entry that the feed has not added: {record}"
                entries[key] = record["inode"]
            else:
                if key in entries and record["type"] != "entry_add":
                    yield f"the record adds an entry that the feed has not removed: {record}"
                entries[key] = record["inode"]
        is_local = record.get("new_entry_shard") == record.get("shard")
        if record.get("new_parent") in local_parents and is_local:
            entries[record["new_parent"], record["new_name"]] = record.get(
                "new_inode", record["inode"]
            )


def check_feed_replay(
    records: Sequence[JsonObject], scan_rows: Sequence[JsonObject], prefix: str
) -> Iterator[str]:
    """Require that the replay gives the entries and file attributes of the final scan."""
    entries: dict[tuple[int, str], int] = {}
    yield from replay_entries((row for row in records if prefix in row.get("name", "")), entries)
    scanned_entries = {(row["parent"], row["name"]): row["inode"] for row in scan_rows}
    for key, inode in sorted(entries.items() ^ scanned_entries.items()):
        source = "feed" if entries.get(key) == inode else "scan"
        yield f"only the {source} has (parent, name)={key} with inode={inode}"

    newest_attributes: dict[int, JsonObject] = {}
    for record in records:
        for attributes in (record.get("attributes"), *record.get("other_inodes", ())):
            if attributes:
                newest_attributes[attributes["inode"]] = attributes
    for row in scan_rows:
        attributes = newest_attributes.get(row["inode"], {})
        # The recorder may drop a directory's records that have no name, such as its first.
        is_directory = stat.S_ISDIR(row["attributes"].get("mode", 0))
        if not is_directory and not row["attributes"].items() <= attributes.items():
            yield f"the feed ends with attributes={attributes}, but the scan has {row}"
