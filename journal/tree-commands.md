# Copying and removing trees

## Problem

`rm -r` of 20,000 files took 15 s and rsync 93 s, because each makes one call at a time and every change waits for a durable commit.
A lab's migration and its clean-up of scratch space are both such jobs.

## Options

| Option | For | Against |
| --- | --- | --- |
| **System calls on many threads** (chosen) | The kernel checks every call, so the caller gains no permission. No key is needed, and either side can be any file system | Linux locks a directory for each change, so one flat directory gains little. One mount's event loop limits the rate |
| A library client in the command | No kernel lock | Needs the client key, which ordinary users lack. A second implementation of each step, for the side that is not EpochFS |
| An `ioctl` that makes the mount remove many names | No kernel lock, and no key | It would bypass read-only bind mounts, Landlock and AppArmor, which FUSE does not report to the mount |
| A recursive removal on the shards | One request | A new cross-shard protocol that must still check and record each entry |

Only the first was built.

## Decisions

- **No state file.** The mtime is set last, so a copy with the source's size and mtime is complete. Each call is durable, so that holds after a crash too.
  That proved [too little evidence](bugs/equal-size-and-mtime.md), so a run now also compares the contents, and keeps a log to avoid repeating that.
- **`DESTINATION` is the copy itself.** With the rule of `cp`, a repeated command would copy into the first run's result. The price is that a user
  who names the parent would merge into it, so a destination that shares no name with the source is refused.
- **Each thread goes depth first.** A breadth-first walk keeps a whole level of directories open.
- **A limit of threads per directory,** 2 for a removal and 16 for a copy. Others would only wait for the directory's lock.
- **Files get their final mode at creation** if their directory is still private, which saves one of five commits.

## Measurements

5,000 files of 256 B to 32 KiB, on a cluster on tmpfs, on a 32-vCPU Xeon with a load average of 78. Seconds, one run each:

| | `cp -a` | `copy-tree` with 32; 64; 256 threads | `rm -r` | `remove-tree` |
| --- | --- | --- | --- | --- |
| 100 directories | 28.5 | 4.8; 3.9; 3.7 | 5.1 | 1.4; 1.1; 0.9 |
| One directory | | 11.6 | | 4.4 |

The final mode at creation took the copy with 64 threads from 3.9 s to 3.0 and 3.4. A removal costs the mount 127 us of processor time, 93 of them on
its event loop, which limits one mount to about 10,000 a second. [docs/performance.md](../docs/performance.md#everyday-jobs) has the figures of an idle machine.

## From 6.5 times toward 8

On an idle machine, the first version was 6.4 and 6.5 times as fast as `cp -a` and `rm -r`. The first guess was needless requests. There were some, but the walk
mattered too: its one stack of jobs put 16 threads into each directory of 20 files, so a copy used four directories at a time. It also kept all threads below one parent,
whose lock each `rmdir` needs for a commit. With 20 files per `rmdir`, that allows about 20 removals at once, whatever the thread count.

The mount's counters for 20,000 files in 1,011 directories, on a loaded machine, where only counts are reliable. The changes were not timed one by one on an idle machine.

| Change | Per file, before | After |
| --- | --- | --- |
| An idle thread joins the open directory with the fewest pending items, and shares a directory's files only if nothing else is left or it has over 1,000 for each thread | 0.73 removals waited at the [directory gate](directory-lock.md) | Under 0.02 |
| A new file takes its attributes from the creation's reply, and lists its extended attributes only if it or its source can have any | 12.5 requests for a copy | 10.6 |
| A listing uses the open descriptor and `getdents64`; `opendir` opened the directory again and asked for its attributes | 1.30 replies from the reply table for a removal | 1.21 |
| Removals no longer keep the [reply threads](mount-threads.md) off. Creations and renames still do, so the main job is unchanged | With the previous row: 158 and 141 us on the event loop | 151 and 129, with only some replies on threads at that low rate |

A removal still costs two permission checks, a lookup and the `unlink`, because no entry or attribute has a timeout. A copy has three commits: creation, data and mtime.

More threads gain nothing now. After the first two changes, on an otherwise idle 32-vCPU EPYC machine whose host withheld some CPU time, in seconds:

| Threads | `copy-tree` | `remove-tree` |
| --- | --- | --- |
| **64** | 8.6; 9.8; 6.9 | 3.0; 3.1; 2.2 |
| 128 | 9.8; 8.9; 7.4 | 3.1; 2.7; 2.4 |
| 256 | 9.3; 6.9; 6.8 | 3.2; 2.4; 2.5 |

In those runs, `cp -a` took 7.7, 10.0 and 6.9 s for a tenth of the tree, and `rm -r` 2.1, 4.1 and 1.7 s. Extrapolated, that is 8.9, 10.2 and 10.1 times for the copy, and 6.8, 13.1 and 7.9 for the removal,
which led to the last two changes. [docs/trees.md](../docs/trees.md#speed) has three other shapes that nothing was tuned to.

One flat directory stays as slow as with `rm -r`. Moving its names to other directories needs the same lock and a commit each, a second mount needs
privileges, and the `ioctl` above is unsafe.

## An independent test

By a model. A changing source, kills, failovers, and symbolic links that were exchanged with directories during both commands did no harm. It found these:

| Find | Fix |
| --- | --- |
| Two runs shared a temporary name. One renamed the other's empty file over the earlier copy, and exited with 0 | The name is unique to the run. A run lists each existing directory to remove leftovers. A lock was rejected, because one on a directory is local to its mount |
| `copy-tree data/run data` overwrote the source's files with those of `run/run` | No directory is copied onto the source. Refusing every ancestor would prevent the restore of a snapshot |
| An ordinary user could not copy a read-only entry with an ACL and a `user.` attribute, or update such an attribute | The copy is writable until its attributes are set, and the ACL comes after them |
| Both commands hung below a limit of threads or of address space | An error that names `--threads` |
| `copy-tree file new/` created the file `new` | An error |
