# Which logs overwrite files of zeros

## Problem

A small commit took 240 to 500 us as an overwrite, and about 900 us if it extended its file. Extensions of a journal also
run one at a time. A log got a file of zeros after 32 consecutive extensions of at most 16 KiB. Counting both kinds of
commits showed how often that rule failed:

| Case on a new cluster | Commits that extended a file | Cause |
| --- | --- | --- |
| Shared directory, file data | All | 16 KiB and a header exceed the limit |
| Private directories, journals | All | Batches of about 25 KiB |
| Main job, journals | 18% in the first 10 s, then 2% | One large batch restarted the count, and zeros were written only after the previous file was full |
| 4 KiB appends | 6% | The latter |

## Options

`commit-latency.md` has the method. Each figure is a third of a run through 8 mounts, in files/s. The first two rows used
containers of 32 and 8 MiB, so that each interval paid for its own zeros. "Without" forces extensions, as the old rule did there.

| Change | Case | Without | With |
| --- | --- | --- | --- |
| **Zeros for journals with a mean commit of up to 256 KiB** | Private directories | 13,788; 14,274; 14,367 | 16,055; 18,477; 19,093 |
| **Zeros for file data with a mean of up to 48 KiB** | Shared directory | 1,609; 1,464; 1,455 | 1,759; 1,547; 1,612 |
| `fallocate` ahead, so that extensions can use AIO (`d3cbc87`) | Main job, first 10 s | 2,861; 4,187; 4,724 | 3,169; 4,112; 4,954 |
| | Private directories | 15,427; 10,210; 14,028 | 15,213; 11,587; 15,345 |
| The same, after the first two changes | Main job, first 10 s | 2,379; 3,891; 5,334 | 2,222; 4,342; 5,177 |
| | Private directories | 9,910; 10,615; 18,452 | 9,418; 10,821; 18,927 |

A log now reserves its next file 2 s ahead. Without the reservation, growing file data would take the journal's zeros. That
part was not timed alone; with it, under 1% of the main job's journal commits extend a file.

The mean covers 512 commits. By estimate, a window of 32 would often miss the main job's large files, and double its bytes.

## Cost

A busy log of small commits writes its bytes twice while the cluster grows. In the shared directory, the disk took 268 MiB/s
instead of 183. A short burst pays for zeros that it does not use. Whole programs, alternately for only 1 s, on a busy machine:

| Case | Before | After |
| --- | --- | --- |
| Shared directory, files/s | 2,332; 1,506; 1,699 | 1,809; 3,067; 1,589 |
| Appends/s | 1,185; 2,286; 1,989 | 1,297; 1,643; 1,679 |
| Private directories, files/s | 8,374; 7,322; 10,864 | 10,110; 8,590; 11,374 |
| The same in a cluster's first 2 s | 8,035; 11,341; 8,296 | 8,367; 7,126; 6,580 |

Whether the lower figures are that cost or noise was not established.
