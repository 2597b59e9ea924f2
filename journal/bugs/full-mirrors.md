# Full disks among the mirrors stopped every shard

Found by an independent test of the changes in map-lineage.md, by a model.

Other data filled the disks of three of nine storage nodes. They were among the five mirrors of the map, so no commit
got three copies, no journal segment was granted, and every shard stayed `recovering` after a restart. `status` did not
say why. The leader chose mirrors only by their ids and failure domains.

| Case | Fix |
| --- | --- |
| Other nodes have space | For each mirror whose put has failed or taken over 0.5 s within a minute, the leader also writes to a spare node |
| Fewer than three nodes have space | A full node creates the empty file `map-backup/missed.COMMIT`, and that counts in place of a copy |
| Mirrors need 1 s per write, and each retry of a registration timed out anew | Spares as above, and a registration waits 4 s for its copies |
| Full disks | `status` reports `node_full` with the node's error |

The second fix keeps the rule on which a restore relies: each of three nodes either has the commit or does not count as
an answer. With three such nodes, a restore needs `--force`. The file goes once the node has caught up. If a file system
refuses even an empty file, shards wait, and `status` names the nodes.

Dropping a failing mirror was rejected, because it may hold the only evidence of a rollback of etcd. A reserve file was
rejected, because the other writer would take the space as soon as it is released.

Tests: `tests/integration/test_full_mirrors.py`. Cost: up to five more puts per commit while mirrors fail, and one
directory listing per put. On full disks a commit can have fewer than three copies besides etcd's.
