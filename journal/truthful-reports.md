# Free space and replica checks: ask the node that knows

## Free space

The map service computed `(quota - used) / 3`. `df` showed 1,312 MiB at `ENOSPC`. A 64 MiB node refuses
file data at 65% of its quota, so the warning at 75% never came.

- Recomputing the limits in the map service needs no new field, but duplicates the admission rule and
  cannot see a disk that other data fills.
- Chosen: each node reports what it would still admit. `df`, the warning and the alert use that number.

With free space `d` in each failure domain, `x` bytes fit if the sum of `min(d, x)` is at least `3x`.
A new map leader refuses the query until every node has reported, and shards keep the previous answer;
otherwise `df` would show 0 after each failover.

## fsck during rebalancing

`fsck` took each member's short replica for damage, also on a member that was still copying.

- Waiting for the copy makes the check as slow as a repair, which can take hours.
- Skipping members that are untrusted in `fsck`'s map races with the map in both directions.
- Chosen: after a short answer, read the extent's last byte. That read already distinguishes
  "missing on a trusted member" from "untrusted" by the node's own map. Intact replicas cost nothing more.

The same race made a new group look unknown, so an inode dump now carries the shard's epoch.
