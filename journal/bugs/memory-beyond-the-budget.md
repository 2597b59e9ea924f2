# Memory beyond `memory_budget`

**Found by** the memory tests (165 MiB with a budget of 128), and by an overload test on four cores, by a model.

## A burst of large writes

```sh
epochfs bench --case streams --clients 200 --concurrency 400 --size 4MiB --private-connections --max-bytes 1600MiB
```

Six storage nodes with a budget of 64 MiB peaked at 574 to 872 MiB. The RPC server reads requests ahead of their execution, and
its only limit was 256 MiB for each connection. Enough writers could therefore get every node killed for lack of memory.

**Fix.** A client's payload above 96 KiB is allocated only after a reservation from an eighth of the budget. The same run now
peaks at 84 to 87 MiB, of which the idle program has 33. It took 20 s, against 28 (one run each).

| Hazard of a connection that is not read | Rule |
| --- | --- |
| Its pings get no answer, so the client would resend, or be evicted | The server sends a ping every second |
| A client stops within a payload | Its reservation ends after 1 s, and is made again when the payload is complete |
| Journals would wait behind file data | Servers are exempt |

Reserving after the read would be simpler, but leaves about 2 MiB for each connection.

**Cost.** At the limit, a client's reads and small appends wait behind its own large append to that node.

**Tests.** `PayloadMemoryTest`, and `test_overload.py`, in which a node grew by 172 MiB before, against a limit of 64.

## A metadata server with additional shards

Each shard's share was fixed at its start, for the usual number of shards and at most four. After failovers, the limits of the
caches added up to more than the budget: 1.3 times with two active shards, and 2.6 times with four (by calculation).

**Fix.** The server divides its budget by its actual roles, and resizes the store's cache, the grant limit, the listing cache
and RocksDB when they change. One active and one standby shard get the same as before.

**Cost.** Smaller caches after a failover, and a quarter less on a server with one role. RocksDB's block cache shrinks at once,
and the others as they are used. A replica that has lost its role keeps its database until it is discarded, and is not counted.

**Tests.** `DividesItsMemoryAgainWhenItGainsOrLosesAShard` and `KeyValueStoreEvictsBlocksWhenItsBudgetShrinks`.

## Still open

The budget limits caches and buffers, not resident memory. With 128 MiB, an overloaded node reaches 174 MiB: the idle program has
37, and a heap on huge pages keeps its peak. `test_resident_memory_stays_within_the_budget` is the expected failure.
