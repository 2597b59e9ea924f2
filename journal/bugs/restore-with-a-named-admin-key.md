# `map restore` with an administrator's own key

Found by a model's independent test of the operator's procedures.

After the loss of etcd, `status` and `map restore` timed out with "the server needs a newer cluster map"
if `admin.key` was a named key. If the shared admin key had been replaced on every host, nothing could restore
the map.

A map service without its state cannot tell whether a named key was revoked, and must not let a revoked key
choose the restored state. So `map restore` now uses the host's `server.key` unless it has the shared admin
key, and the error of every other admin command names that remedy.

Test: `test_restore_with_named_key.py`.
