# Stored state did not name its cluster

Found by an independent test of the storage layer, by a model. The cases of backups and epochs came from its reading
of the code, and were then reproduced.

## How it showed

A storage node was started with the disk that its namesake in another cluster had used. 1,200 of 3,000 reads returned
the other cluster's bytes, while `status` and `fsck` saw nothing. A foreign disk with a higher epoch halted the map
service instead, and `map restore` took a foreign backup's records wherever their versions were higher.

## Cause

Names, epochs, versions, group ids and segment ids are counters that repeat in every cluster.

## Options

| Option | Assessment |
| --- | --- |
| A random id in `epochfs.toml` | Existing clusters have a read-only copy on each host, so they cannot adopt one by themselves |
| A random id in the map only | An empty etcd has no id, so a foreign disk cannot be told from the loss of etcd |
| **The fingerprint of the first server key** | Every server of an existing cluster has it already. `replace-keys` writes it into the new key file |
| **And a random history id in the map** | Separates clusters that were created with the same keys. An existing cluster has history id 0 |

Both of the last two were built. A disk without ids is adopted if the map lists its random disk id, and a backup without
ids is accepted if its map shares a disk id with the mirrors'. A node that has no map yet serves a read only if the
request has the disk's history id. Among mirrors of different histories, a restore takes the majority.

## Failed attempts

- The ids were first the content of a file. `NodeFaultTest` damaged that file, the identity file and the index at once,
  and the node then refused its own disk. The ids are now the name of an empty file.
- A node that saw the empty map reported that once a second, and a late report halted the restored service. The report
  now counts only for the epoch that the node compared.

## Tests and cost

`tests/integration/cluster_map/test_cluster_identity.py`, with foreign state of this and both earlier releases. A read request is
9 bytes longer. A disk of an earlier release serves no read until its node has reached the map service once.
