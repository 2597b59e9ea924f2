"""Checks the listings of listing_workload against the lifetime of each entry."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from checker.history import Operation
from checker.linearizability import get_max_effect_ns, is_indeterminate


@dataclass(slots=True)
class Lifetime:
    """The entry was added at some time in the first interval, and removed in the second."""

    min_add_ns: float
    max_add_ns: float
    min_remove_ns: float = math.inf
    max_remove_ns: float = math.inf


def compute_lifetimes(operations: Sequence[Operation]) -> dict[str, dict[str, Lifetime]]:
    """Return the lifetimes by key and token."""
    lifetimes_by_key: dict[str, dict[str, Lifetime]] = defaultdict(dict)
    lifetimes: dict[str, Lifetime] = {}
    for call in sorted(operations, key=lambda call: call.start_ns):
        if call.error and not is_indeterminate(call):
            continue
        added_tokens = {"add": [call.token], "move": [call.token], "populate": call.tokens}
        for token in added_tokens.get(call.kind) or ():
            lifetime = Lifetime(call.start_ns, get_max_effect_ns(call))
            lifetimes[token] = lifetimes_by_key[call.key][token] = lifetime
        if call.kind in ("move", "remove", "replace") and call.tokens:
            lifetime = lifetimes[call.tokens[0]]
            lifetime.min_remove_ns, lifetime.max_remove_ns = call.start_ns, get_max_effect_ns(call)
    return lifetimes_by_key


def check_listing(listing: Operation, lifetimes: dict[str, Lifetime]) -> Iterator[str]:
    start_ns, end_ns = listing.start_ns, get_max_effect_ns(listing)
    counts = Counter(listing.tokens or [])
    possible_tokens, required_tokens = set(), set()
    for token, lifetime in lifetimes.items():
        if lifetime.min_add_ns <= end_ns and start_ns <= lifetime.max_remove_ns:
            possible_tokens.add(token)
            if lifetime.max_add_ns < start_ns and end_ns < lifetime.min_remove_ns:
                required_tokens.add(token)
    for problem, tokens in (
        ("repeats", {token for token, count in counts.items() if count > 1}),
        ("omits", required_tokens - counts.keys()),
        ("has the nonexistent", counts.keys() - possible_tokens),
    ):
        if tokens:
            yield f"the listing with token={listing.token} {problem} entries {sorted(tokens)[:10]}"


def check_listings(operations: Sequence[Operation]) -> Iterator[str]:
    """Require once each entry that exists throughout a listing, and none that never does in it."""
    lifetimes_by_key = compute_lifetimes(operations)
    for call in operations:
        if call.error in ("ENOENT", "EEXIST") or (call.error, call.kind) == ("ENOSPC", "list"):
            yield f"unexpected error: {call}"
        elif call.kind == "list" and call.tokens is not None:
            yield from check_listing(call, lifetimes_by_key[call.key])
