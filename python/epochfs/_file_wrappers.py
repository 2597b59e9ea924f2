"""Finds the objects that buffer data for a file, such as a TextIOWrapper around a GzipFile.

fsspec and applications create them, and a file has no reference to its wrappers, so only the
garbage collector can list them. See journal/bugs/python-file-wrappers.md.
"""

import gc
import io
import sys
import zipfile
from collections.abc import Iterable
from typing import Any

_CLOSED_BY_DESTRUCTOR = io.IOBase, zipfile.ZipFile


def _has_frozen_objects() -> bool:
    """Python 3.12 counts its immortal objects as frozen. `gc.freeze` includes the module `sys`."""
    if gc.get_freeze_count() == 0:
        return False
    return not any(referrer is sys for referrer in gc.get_referrers(vars(sys)))


def _list_referrers(objects: list[Any]) -> list[Any]:
    """Return the referrers of `objects`, also those that refer to them through a dictionary."""
    is_frozen = _has_frozen_objects()
    gc.unfreeze()  # `get_referrers` omits frozen objects.
    try:
        referrers = gc.get_referrers(*objects)
        return referrers + gc.get_referrers(*(item for item in referrers if type(item) is dict))
    finally:
        if is_frozen:
            gc.freeze()


def list_file_wrappers(files: Iterable[io.IOBase]) -> list[Any]:
    """Return the direct and indirect wrappers of `files`, each before the objects that it wraps."""
    inner_layers: list[Any] = list(files)
    layers = {id(file): file for file in inner_layers}
    file_count = len(layers)
    while inner_layers:
        referrers = _list_referrers(inner_layers)
        inner_layers = [
            item for item in referrers if hasattr(type(item), "write") and id(item) not in layers
        ]
        layers.update((id(layer), layer) for layer in inner_layers)

    def count_reachable_layers(wrapper: object) -> int:
        reachable_ids, pending = {id(wrapper)}, [wrapper]
        while pending:
            referents = gc.get_referents(pending.pop())
            referents += gc.get_referents(*(item for item in referents if type(item) is dict))
            new_ids = (set(map(id, referents)) & layers.keys()) - reachable_ids
            reachable_ids |= new_ids
            pending += map(layers.__getitem__, new_ids)
        return len(reachable_ids)

    wrappers = list(layers.values())[file_count:]
    # The sort is stable, so a wrapper precedes its own buffer if they form a reference cycle.
    wrappers.sort(key=count_reachable_layers, reverse=True)
    return [wrapper for wrapper in wrappers if isinstance(wrapper, _CLOSED_BY_DESTRUCTOR)]
