# Restores, checkpoints and stalls of a large shard

`earlier-scale-runs.md` has the figures. Each is from one run. The question was whether two documented limits
are bounded and harmless at 94 million files: the upload of the whole shard after a takeover, and the
stall during a long outage of the map service.

## Fixed

| Problem | How it was found | Change | Result |
| --- | --- | --- | --- |
| A stalled shard's memory grew by 1.4 MiB a second, from 1.9 to 2.3 GiB | A map outage of 12 minutes with 1,536 calls in flight. Clients repeat a call after 5 s, and every copy waited for the journal | After 15 s of a stall, the shard treats new requests as it does during a takeover | 496 to 502 MiB throughout a stall of 2 minutes. That build had 2 MiB journal segments, to stall sooner |
| `status --wait` returned while a standby was still restoring, so a rolling restart could stop the only usable replica | Reading the code, in search of a way to time the restore | The warning `standby_catching_up` | It shows for the 42 s of a restore |
| A standby never synced its memtables, so after a restart it was behind the trimmed journal | Reading the code | Above 256 MiB, it syncs after each checkpoint | A restarted standby restored nothing. A restore takes 42 s; the old version's restart was not run |
| The journal size gauge stood still during an upload and an outage | It showed 249 MB for 80 s, and then 858 MB | It is set with each heartbeat | |

A standby that is down for more than one checkpoint still restores. Keeping more journal would avoid
that, but stream recovery lists every retained record, which would slow each failover. It was not built.

## The upload after a takeover stays

It takes 80 s for 6 GB and costs a fifth of the saturated rate meanwhile. The guess was that the
untrimmed journal would make a second failover slow. It does not: the takeover took 1.1 s during an
upload, and 1.6 s with 359,000 untrimmed batches (on tmpfs, in a build without the limit of 100 batches
a second). Failovers that keep coming faster than the upload do prevent all trimming.

A server that has just restored the checkpoint uploads the same files again. Names and sizes do not
identify RocksDB tables across replicas, so reuse needs a content hash. It would also keep references to
segments that an etcd restore may have lost, which the whole upload now repairs. It was not built.

## The stall stays

At 17,000 to 38,000 creations a second, the 16 spare segments lasted 5 minutes and 7.9 million files. The
shard then stalled for 7 minutes, and continued within a second of the map servers' start. No call
failed, nobody was evicted, and the checker found no violation in 165,062 calls. This ran on one machine
and on a shard that started empty, since the spares do not depend on its size. The limit of 87 minutes
is computed from the batch count, and was not waited for.

## Unexplained

After both disks were erased and the shard was restored, one storage node with 1 vCPU was marked down
twice during the upload, for 1.0 s and 0.1 s. Its heartbeats arrived 7 s and 6 s apart. It logged no
failed heartbeat and counted no RPC timeout, so its event loop did not run, as opposed to a loss of
packets. The other four nodes, and the earlier uploads, showed nothing like it. About 150 machines
had just been added to the same virtual network, which makes a stall of the machine plausible, but a blocking
call on the event loop is not excluded. The run was not repeated.
