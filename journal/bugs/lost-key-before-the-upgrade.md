# `replace-keys` refused an earlier release's cluster whose server key was lost

Found by an independent test of upgrades, by a model. Without `server.key`, the command reads the cluster id from the
data directories, and those of a release before 0.2.0 have none, so the cluster could not start. If this host has
storage or metadata directories and none names a cluster, the new key now defines the id.

Test: `test_stored_cluster_starts_after_its_lost_server_key_is_replaced`.
