# Starting etcd when no quorum runs

## Problem

A commit was on members 0, 1, 3 and 4 while member 2 was down. After a crash of all five, 0 and 1
came back with old disks, together with 2 and ten seconds before 3 and 4. The three elected a leader.
Members 3 and 4 then saw a quorum and discarded the only current logs. The storage nodes detected the
rollback, so nothing was lost, but the cluster halted until `map restore`.

Three members cannot distinguish this from a crash at the time of the copies with two members lost.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Wait for all five, then start all | The three outdated members can still win the election |
| Give outdated members a long election timeout | The flag lasts as long as the process, and would slow every later failover |
| `--force-new-cluster` on the newest log | Every cold start would pass through a state with one replica |
| Restore from the mirrors automatically | Evicts every client, and may lose a recent quota change |
| Ask the storage nodes whether a log is current | They know record versions, not Raft positions, and etcd would depend on them to start |
| **Compare logs; start a bare majority, newest first** | Its election needs all three votes, so Raft's election restriction does the rest |

etcd serves its status only after it has joined a quorum, so the launcher reads the last term and index
from the write-ahead log. A wrong position cannot harm intact disks: any majority of those is safe.

The other two members keep their data and start once a linearizable read succeeds. Rejoining under new
ids would leave three replicas for a moment in every cold start.

## Cost and limit

A cluster that has lost two members must still start, so the wait for all ends 60 s after a majority
has answered. A start without a quorum and with a member down takes that much longer. Two old disks
together with a member that is later than that still halt the map service, without loss
(`test_outdated_etcd_majority_halts_until_a_restore`). No rule can avoid that: even four members cannot tell
whether the fifth has a commit that two of them have forgotten, and waiting for it would survive no lost member.

The first version took 122 s instead: the first member stopped answering while it executed etcd, which
restarted the wait of the other two. A majority now counts for 10 s after its last answer.
