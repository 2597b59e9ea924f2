# `node remove` reported a missing node after removing it

Found by `test_lost_groups.py` on an overloaded machine. The commit took longer than the 2 s after which the command repeats its request,
and the second request found no such node. `accept-loss` could fail in the same way.

Each `node` command now has a random request id, and the leader answers a retry of one that it has applied. A new leader does not
know those ids, so a removal during a change of leader can still give that error.

Test: `PlacementTest.RetryOfARemovalSucceeds`. Cost: none.
