# What the fixes after 0.1.0 cost the main job

The fixes of `negative-answers.md`, `space-admission.md`, `shared-mappings.md` and `directory-cache.md`, and
those for locks, kernels and overloaded RPC queues, came before any speed work. Each adds work to a hot path:
a recipient check per append, an admission per mutation, about three kernel requests per file, and 0.4 us per call.

The saturated main job ran through 8 mounts on a new default cluster, for 20 s after 12 s of warm-up, alternately
on a quiet machine with 32 vCPUs (steal under 0.5%). No run had an error.

| Commit | Files/s | p99 (ms) | Longest stall (s) | CPU of servers and mounts per file (ms) |
| --- | --- | --- | --- | --- |
| 5e7367d | 3,778; 4,115; 4,336 | 79; 56; 57 | 3.6; 1.7; 2.4 | 3.44; 3.30; 3.12 |
| e090f37, all fixes | 4,142; 4,204; 4,191 | 54; 66; 56 | 2.1; 3.4; 2.2 | 3.34; 3.26; 3.20 |

Together they cost less than these runs resolve. Measured alone, the directory cache added 5 to 10% to a
mount's CPU time.
