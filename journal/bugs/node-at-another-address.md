# A node at a dead node's address was taken for it

Found by an independent test of the operator's tools, by a model.

A storage node was started at the address of another one that had died. `status` was `ok` although the dead node's
replicas were missing. The leader probes a server by its address, and took any answer as proof that it runs, so only
the much later heartbeat timeout marked it down. A restore counted answers by address too.

That test's script was lost. In the reproduction, `status` showed the dead node as up for about 30 s, but other
warnings kept the health from being `ok`.

A ping now returns the server's name, and another name counts as a refused connection. A restore matches answers by
name and disk id. Test: `test_node_at_the_address_of_a_dead_node_is_not_taken_for_it`.
