# The clients' herd at a successor

## Problem

At full size, the loss of a metadata host stalled the median host for 15.2 s, against a target of 3 s (`where-the-time-goes.md`). All 4,000 clients came to the successor as soon as
the map named it. Its host handles 5,000 to 15,000 packets a second, and the recovery's own round trips waited behind theirs.
