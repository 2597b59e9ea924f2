# An evicted lock holder continued without its lock

**Symptoms**, each with an expected failure in 0.2.0:

- `flock FILE COMMAND` lost an update. Only descriptors from before the eviction failed, and the command opened its files anew.
  SQLite overwrote another client's rollback journal in the same way.
- SQLite in WAL mode lost a commit if its mount died between the stores to the WAL index and the unlock, whose error it ignores.

## Options for the lock

| Option | Result |
| --- | --- |
| Fail the mount until it is mounted again, as CephFS does by default | Safe, but every eviction needs an operator |
| Kill the holder | Not exact: the child of `flock --close` survives, and a library must not kill its process |
| Fence the client until its old locks are released | Safe, and needs no format. But one idle HDF5 or LevelDB process stops its whole host. Feature level 1 does this |
| Also reclaim the locks that nobody took | Chosen |

The client records what its callers were granted, and asks for exactly that. So a lock whose response was lost is neither
reclaimed nor counted as lost. The request lists each instance that may hold the lock, which covers a second eviction
before the response.

## What the first design lacked

- **A change in flight on another shard.** The lock's shard can see the blocklist entry seconds before the data's shard, which then applies
  a change that was waiting for a revocation. Locks now expire only once every shard has confirmed the epoch. The price is that an unavailable shard
  delays the end of an evicted client's locks on all others. Asking the servers' map relays would avoid that, but says nothing about
  a predecessor whose journal is not fenced yet.
  The window is narrow, and four versions of its test missed it: a server cut off from the map service learns the map from storage
  nodes in 3 s, a cancelled call is dropped if the cancellation arrives with it, and the client's own confirmation ends its session.
- **`F_GETLK`.** A program may act on "no lock", so that answer deletes the expired lock too.
- **A killed caller's change.** Its close would end the fence before the change reached it. So an unlock waits for such changes
  across evictions, and the queue of lock requests belongs to the client instead of its instance.
- **The unlock's result.** Always returning `EIO` is simpler. But by SQLite's `posixUnlock`, it then skips the unlock of its shared range, and a reclaimed lock would block
  other clients until the connection closes. So the unlock of a reclaimed lock succeeds.

## Options for the stores

A prototype had measured which of two committed rows survive: both if the other user of the index dies at once, and one if it
closes normally or a newcomer opens the database beside it. So failing only locks is not enough, and the file is poisoned.

- The mark is a field of the inode, which every open, read and lock already loads. It is set before the stream ends, since
  page loads wait for that. The first open without another user clears it, so nothing scans for it.
- A reclaimed lock counts as a user: SQLite takes a shared lock on the index for proof that it is valid. Refusing the reclaim would also
  be safe, but would fence a whole mount for one file.
- An unlock on a full pool now writes back too. That ends the page grant, so the next access gets `SIGBUS` instead of a silent loss.

**Cost.** No request outside an eviction. An eviction with locks adds one round trip to each shard, shared by concurrent evictions, and one
journaled request for each owner and file.

**Test under faults.** Three mounts ran `flock FILE COMMAND` and SQLite in both journal modes for 90, 100 and 150 s, through 132 rounds of evictions: of running, paused
and killed mounts, twice in a row, during failovers and on a full pool. The logs had 45 lost locks and 17 poisoned files. None of 3,636 acknowledged increments and 2,961
acknowledged commits was missing.
The first run also saw "database disk image is malformed" three times, with an intact database. That looks like SQLite's text for `EIO` from a read:
the later runs counted it only without a failing descriptor, and saw none.

**A shard of 0.2.0** refuses the reclaim as an unknown method. With all servers or only the metadata servers of 0.2.0, an evicted `flock FILE COMMAND` was fenced
at once, contended or not, lost no update, and its exit ended the fence. The list had no path.

[locks-across-mounts.md](locks-across-mounts.md) extends the fence to a new mount on the same directory.
