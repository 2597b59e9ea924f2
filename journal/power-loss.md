# Power loss on separate machines

Killing a process keeps its unsynced writes in the page cache, so the local scenarios cannot show that a
sync is missing. `docs/fault-tests.md` has the method on eleven virtual machines. These are its two runs on
41ac9b0; `audit.md` has the totals of other commits.

A power loss killed a machine's processes and dropped its unsynced writes, which a control file confirmed.
One of the two client machines lost power together with all servers. The other also had a library client.

| Faults | Calls | Feed records | Violations |
| --- | --- | --- | --- |
| Each of three pairs of storage machines; all metadata machines; all servers and one client machine, twice, once with two other mounts killed | 172,244 | 139,373 | 0 |
| All servers and one client machine four times, also during recovery; a pair behind a partition; a pair off while two killed mounts were recovered | 123,661 | 118,575 | 0 |

These machines keep direct I/O without a sync. In the second run a preloaded library therefore removed
`O_DIRECT`; a build without the containers' sync then loses its data.
