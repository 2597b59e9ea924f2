"""Finds the objects that buffer data for a file, such as a TextIOWrapper around a GzipFile.

fsspec and applications create them, and a file has no reference to its wrappers, so only the
garbage collector can list them. See journal/python-file-wrappers.md.
"""

import gc
import io
import zipfile
from collections.abc import Iterable
from typing import Any

_CLOSED_BY_DESTRUCTOR = io.IOBase, zipfile.ZipFile


def _list_writable_objects() -> list[Any]:
    is_frozen = gc.get_freeze_count() > 0
    gc.unfreeze()  # `get_objects` omits frozen objects.
    try:
        return [item for item in gc.get_objects() if hasattr(type(item), "write")]
    finally:
        if is_frozen:
            gc.freeze()


def _get_referent_ids(referrer: object) -> set[int]:
    """Include the objects to which `referrer` refers through a dictionary."""
    referents = gc.get_referents(referrer)
    referents += gc.get_referents(*(item for item in referents if type(item) is dict))
    return set(map(id, referents))


def list_file_wrappers(files: Iterable[io.IOBase]) -> list[Any]:
    """Return the direct and indirect wrappers of `files`, each before the objects that it wraps."""
    inner_layers: list[Any] = list(files)
    layers = {id(file): file for file in inner_layers}
    file_count = len(layers)
    candidates = _list_writable_objects() if layers else []
    while inner_layers:
        inner_ids = set(map(id, inner_layers))
        inner_layers = [
            item
            for item in candidates
            if id(item) not in layers and not inner_ids.isdisjoint(_get_referent_ids(item))
        ]
        layers.update((id(layer), layer) for layer in inner_layers)

    def count_reachable_layers(wrapper: object) -> int:
        reachable_ids, pending = {id(wrapper)}, [wrapper]
        while pending:
            new_ids = (_get_referent_ids(pending.pop()) & layers.keys()) - reachable_ids
            reachable_ids |= new_ids
            pending += map(layers.__getitem__, new_ids)
        return len(reachable_ids)

    wrappers = list(layers.values())[file_count:]
    # The sort is stable, so a wrapper precedes its own buffer if they form a reference cycle.
    wrappers.sort(key=count_reachable_layers, reverse=True)
    return [wrapper for wrapper in wrappers if isinstance(wrapper, _CLOSED_BY_DESTRUCTOR)]
