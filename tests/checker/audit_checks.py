"""Checks the audit traces for the promises that a client cannot observe."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path

from checker.history import JsonObject, read_json_lines

TraceReader = Callable[[], Iterable[JsonObject]]  # Returns one process's events, in order.


class AuditChecker:
    """Compares each process's events with those of the map leaders and the shards."""

    def __init__(self, trace_readers: Iterable[TraceReader]) -> None:
        self.event_counts: Counter[str] = Counter()
        self._trace_readers = list(trace_readers)
        self.blocklist_epochs: dict[int, int] = {}  # By instance id.
        # By instance id and inode: the lowest barrier epoch that a shard has sent.
        self.min_barrier_epochs: dict[tuple[int, int], int] = {}
        for read_trace in self._trace_readers:
            for event in read_trace():
                self._index_event(event)

    @classmethod
    def from_files(cls, paths: Iterable[Path]) -> "AuditChecker":
        return cls(partial(read_json_lines, path) for path in paths)

    def check_traces(self) -> Iterator[str]:
        for read_trace in self._trace_readers:
            yield from self._check_trace(read_trace())

    def _index_event(self, event: JsonObject) -> None:
        self.event_counts[event["type"]] += 1
        instance_id = event["instance_id"]
        if event["type"] == "blocklisted":
            epoch = event["epoch"]
            self.blocklist_epochs[instance_id] = min(
                epoch, self.blocklist_epochs.get(instance_id, epoch)
            )
        elif event["type"] == "grant_issued":
            key, epoch = (instance_id, event["object_id"]), event["barrier_epoch"]
            self.min_barrier_epochs[key] = min(epoch, self.min_barrier_epochs.get(key, epoch))

    def _check_trace(self, events: Iterable[JsonObject]) -> Iterator[str]:
        adopted_epoch = 0
        for event in events:
            epoch, instance_id = event["epoch"], event["instance_id"]
            match event["type"]:
                case "epoch_adopted":
                    if epoch < adopted_epoch:
                        yield f"epoch decreased from {adopted_epoch}: {event}"
                    adopted_epoch = epoch
                case "append_applied" if instance_id in self.blocklist_epochs:
                    if max(epoch, adopted_epoch) >= self.blocklist_epochs[instance_id]:
                        yield f"append from a blocklisted instance: {event}"
                case "grant_used":
                    sent_epoch = self.min_barrier_epochs.get((instance_id, event["object_id"]), 0)
                    if epoch < max(event["barrier_epoch"], sent_epoch):
                        yield f"grant used before its barrier epoch: {event}"
                case "state_used" if epoch < event["barrier_epoch"]:
                    yield f"reply used before its barrier epoch: {event}"
                case "grant_released" if epoch == 0:
                    yield f"release without an epoch: {event}"
