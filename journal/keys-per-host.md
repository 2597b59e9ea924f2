# A key per host, and subdirectory mounts

## Problem

One client key served every host. Excluding a single stolen or retired host meant stopping the cluster and copying
a new key to all the others, and `client evict` did not help, because the host rejoined at once. A lab could
not mount one group's directory either.

## Where keys live

Only the last option was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Random keys stored in etcd | Every server needs every secret, so the map, its mirrors and its backups become secret |
| The map service checks each handshake | 4,000 clients connect to 632 servers, and no connection would open during an election |
| Short-lived tickets | A revocation takes a ticket's lifetime, and an outage of the map service ends all access |
| Derived keys, with a list of revoked ones | A key that an old backup lacks would work, but could be neither listed nor revoked |
| Derived keys, with a list of active ones in the map | Chosen |

A key is an HMAC, under the server key, of its role, name, creation epoch and a random salt. The handshake carries these, so it still
has three frames. The map holds one fingerprint per name, and a new key of that name replaces it: the old one cannot return.

The creation epoch tells "revoked" from "not yet known". A server whose map is older answers with a transient error, and any
other refuses an unlisted key for good. The salt makes a retried request idempotent, and separates keys if two restores repeat an epoch.
Shared keys keep their derivation, so existing files work, and are listed only once revoked.

The cost is about 45 bytes per key in every snapshot of the map, calculated as 180 kB for 4,000 hosts. Clients get them too,
which a second kind of map would avoid. That was not measured at scale.

## Evicting a key's clients

A registration stores only a counter, and a record per instance would add an etcd value for each short-lived library client.
The relays already know who follows the map, so the leader asks them after it has committed the revocation. An instance that they
miss cannot reach any server, and ends as a crashed one does.

A mutation in flight may have taken effect when its connection closes. `EACCES` would claim that it has not, so the handshake's refusal
has the error code of an eviction: calls in progress get `EIO`, and only later ones `EACCES`. The revoked client cannot confirm
its eviction, so others wait for its lease: the test that reads its open file takes 10.6 s.

## What failed

- The command first returned at the commit, like `client evict`. In the checker's scenario with a killed map leader, the revoked mount then
  completed a write *after* the command had returned: the servers had not found the new leader yet. The command now
  waits until every running server has the epoch.
- A storage node serves reads before it has a map, so a restart would have readmitted a revoked shared key. Refusing all clients until the first
  map would cost every cluster that availability, and storing the key list costs a write on each node for each new key. A marker file,
  written once, limits the refusal to clusters that use these keys.

## Subdirectory mounts

The kernel calls its root node 1, and the mount uses inode ids as node ids. A bind mount of a hidden full mount needs root. Translating in each
handler and cache touches most of the adapter. The session instead rewrites the id where requests enter and in three notifications.

Servers do not enforce the subdirectory. Requests name inodes, a file with hard links has no single ancestor, and storage nodes know no
paths, so a real boundary needs signed read grants for segments. The manual says that it is none.
