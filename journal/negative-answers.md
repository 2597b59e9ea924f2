# Whose "I do not have it" counts

## Problem

A node restarted with an empty disk and copied a group. Its source then restarted with an empty disk
too. A node serves reads before it registers, so the source answered the remaining fetches with no
records, and the copy took each for a deleted segment. If its report reached the map service before
the source's registration, it was trusted. `status` was `ok` with one replica, and the next lost disk
destroyed 1,473 of 2,000 files.

The listing was tied to the group's version, but the fetches were not. The wrong assumption was that
a source's restart changes the version and so cancels the copy. It does, but only at registration.

## Where an absence leads to a decision

| Answer | Decision | Finding |
| --- | --- | --- |
| A fetch returns no record | Skip the segment, then be trusted | The defect above |
| A listing is empty | Be trusted | It named a version but no node. A new node at a member's address answered for the member |
| The third member lacks a record that is damaged at the source | It was never acknowledged | An erased member counted as that proof |
| A fenced length | Recovery trims the stream | Epoch, version and trust were checked, but not the node, so one member could count twice. Appends had the same gap |
| A retired group is empty | Remove the group | Sound: all three trusted members report it at the current version |
| An authority does not know a segment | Delete it | Sound: the id was issued, and the answer follows a commit, which a replaced authority cannot make |
| A group is not in the map | Its segments are empty | Sound: recovery first waits for the segment's and the blocklist's epoch |
| Two trusted members lack a range | The reader reloads the extents, or fails | Nothing durable follows |

## Options

1. Refuse every request until registration. Reads would stop whenever nodes restart during an outage
   of the map service, and a node at another's address would still answer.
2. Fail the copy at any empty fetch, and list again. That fixes only the first row, and a group whose
   files are being deleted might never finish.
3. Name the node and the group's version in each append, query and listing, and check both in one
   function. Each start of a member changes the version, so the pair identifies a process and its
   disk. Queries and listings check before and after their work, because a node that leaves the group
   meanwhile deletes its replica.

The third was chosen; the others were rejected without being built. It adds 2 or 3 bytes to an append
and no round trip. On real processes under heavy load, 0.1.0 trusted an incomplete replica in 4 of 13
trials, and the fixed code in 0 of 13.

The third row has a price. If a never-acknowledged record is damaged on its only node and another
member is erased, the group stays degraded until that segment is deleted. Nothing on the nodes tells
this from an acknowledged record behind a transient read error and a rolled-back disk.

A later attempt let one intact member's lack of the record suffice. It failed `EmptyMemberDoesNotProveARecordUnacknowledged`
and `DamagedRecordBlocksCatchUpWhileTheThirdMemberIsDown`, in which a member without an acknowledged record must not be trusted.
A snapshot of a running node passes the disk check, so the disks are equal in both histories, and only the writer knows which
one happened. If it is dead, every automatic rule hides a loss in one of them. So the group keeps waiting, and the operator
decides by erasing the node with the damage.

## Replicas that are already incomplete

The upgrade restarts every node, and the first member to be trusted copies from all others. A cluster
of 0.1.0 with 2,900 short replicas had none after the upgrade and `status --wait`.

The scrub also compares digests with both other members, and copies what the node lacks. Removing the
member's trust instead would reuse catch-up, but replicas differ legitimately by unacknowledged tails,
so all three could lose it. The comparison asks the authority first: otherwise it would restore each
segment whose deletion another member has missed. Without an answer it copies.

At first such a member still reported lengths to a recovery while it copied, although it knew that they
might be short. It now refuses until it holds all records of one other trusted member, which is the
condition of catch-up. Waiting for both members would stop recoveries whenever the third is down.

## Why 10,000 seeds missed it

The simulation destroyed two disks at the same instant, and only in a healthy cluster. So no source
ever lost its disk during a copy, whatever the seed. Replicas were checked only by the final `fsck`,
after later restarts had repaired them and later writes had replaced the data.

It now erases a second disk during the repair of the first. The first node is paused after a random
number of wake-ups, and the second restarts without the map service for a random time. Neither fault
refers to a protocol step or knows which node is the source. With the defect restored, seeds 1 to 300:

| Simulation | Failing seeds |
| --- | --- |
| With every change | 19 |
| Without listing each member when it becomes trusted | 8 |
| The paused node resumes at the second loss | 5 |
| One interrupted repair per fault instead of six | 4 |
| The restarted node reaches the map service at once | 1 |

Two seeds in five give the nodes 256 KiB of memory, so that fetches queue as they do in a large group.
They account for 12 of the 19.

Hung disks, slow processes, slow links and packet loss were added too. 1,800 seeds of the fixed code
found no further defect.
