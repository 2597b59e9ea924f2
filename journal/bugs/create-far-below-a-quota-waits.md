# A create far below a quota waits for an unavailable shard

**Open. Found by** an independent review of the quotas, by a model. A shard was restarted, and later another became unavailable in an outage of the map service.
A user with 5 files and a limit of 10^9 then hung on the restarted shard, and afterwards on a shard that had never moved.

**Cause.** A new server has no allowance. `AllowanceAuthority::RunRound` grants one only after every shard has reported its usage and suspended its own allowance.

**Options.** These are from reading the code; none was built.

| Option | Difficulty |
| --- | --- |
| Run a round for each quota at a takeover | It calls every shard for each quota, and still hangs if the two faults overlap |
| Count an unavailable shard at its last usage plus its allowance | This is the likely fix. The authority must journal those bounds, or its own successor lacks them, and a round must tolerate late answers |
| Admit the create without an allowance | The quota is no longer exact |

**Test.** `test_create_far_below_a_quota_needs_no_other_shard` is an expected failure.
