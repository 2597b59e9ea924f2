# Checking a running file system

## Problem

A lab cannot stop 4,000 clients for a check, and there is no snapshot across shards.

## Options

- Walk the tree through a client. It cannot find unreachable inodes, and it revokes every writer.
- Scan the inode tables through two administrator methods without sessions. Chosen.

An inode is forgotten once its entries agree with it, so memory follows the directories and the
unmatched names. Every change of an inode's names sets its ctime, so a mismatch is reported only if
the ctime precedes the scan. Extent and replica problems are reported only if the inode's versions
are unchanged afterwards.

## What failed

The first version scanned each shard until it ran out of inodes. Under the main job at 1,000 files/s
it took 6.2 s and ended only at about the time that the job did, because new inodes kept extending the
scan. The scan now ends at an id allocated at its start.

## Measurement

1,240,005 inodes without data took 38.8 s on a busy machine, at one request per inode.
