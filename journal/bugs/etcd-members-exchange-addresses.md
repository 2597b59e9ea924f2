# etcd kept old peer URLs after two members moved

**Found by** an independent test of the fix for moved members, by a model.

**Symptom.** After two members exchanged addresses, `status` was `ok`, but etcd tolerated fewer failures. Of two members that moved to new
addresses, one could stay down until another restart.

**Cause.** A URL counted as current if any configured member had it. The update went through the moved member, which serves no client
until it reaches the leader; two moved members dial each other's old URLs.

**Fix.** A URL is compared with that of the member's own name, and the member id at each address decides which is right. Updates go
through any member with a quorum. etcd refuses a URL that another member has, so an exchange first uses another spelling of the same
address, with a leading zero in the port. A joining member no longer removes a running member that has merely left its address, and
makes the updates itself before it joins.

**Tests.** `test_members_exchange_their_addresses` and `test_members_move_with_their_data[etcd-4]` fail without the fix.
**Cost:** two more requests per join.
