# A client was evicted while it chose a relay

**Symptom.** In the [audit of 0.3.0](../audit-of-0.3.0.md), one mount was cut off from one metadata server, and a second server was isolated. The mount never began to relay,
missed its lease after 12 s, and gave `EIO` for its open files. No data was lost.

**Cause.** The client drew a relay at random, with replacement, and waited 3 s for each one that did not answer. It omitted the servers that it knew to be silent, but it knows that
only of a server to which it has a late call. The first attempt begins after 4 s, so three bad draws exceed the lease. After a period of slow answers it begins later.

| Option | Verdict |
| --- | --- |
| Draw without replacement | Each silent server still costs 3 s, and a lost rack has several |
| Overlap the attempts through several relays | Each attempt is a large probe of the silent server, which may only be overloaded |
| **Probe the candidates themselves, 200 ms apart, and try the first that answers** | Chosen. A candidate whose tunnel fails is not drawn again until all have been tried |

**Result.** 48 library clients of one source address were cut off from one server for 20 s, on real processes and a loaded machine.

| Faults | Evicted before | After |
| --- | --- | --- |
| The cut alone, also after slow answers | 0 of 96 | Not run |
| The cut and an isolated second server | 2 of 48 | 0 of 96 |
| Both after slow answers | 2 of 48 | 0 of 96 |

The second build also had other changes of the silence check. Each relay that answers the client but cannot reach the server still costs 3 s.

**Test.** `SilentServersDoNotDelayTheChoiceOfARelay` fails with each of the seeds 1 to 5 without this change alone, and passes with 1 to 10.
