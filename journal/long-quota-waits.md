# A refusal near a quota can take minutes

**Found by** an independent test of the quota fixes, by a model. A sparse mapping reserved most of a quota, and another process wrote
once a second. A refused write then took 129 s, and a page fault over 189 s. Both took 5 to 10 s before f190f47.

**Cause.** A request that would fit after commits waits while they progress. A mapping's reservation is never committed, each admitted
write counts as progress, and the limit of 60 s applies to each request of a call.

**Open.** No fix was tried. Clients should report a mapping's reservation apart from that of overwrites. The wait stays, because without it
concurrent overwrites failed at 78% of a quota. `test_refusal_beside_a_sparse_mapping_does_not_wait_for_other_writers` is the expected failure.
