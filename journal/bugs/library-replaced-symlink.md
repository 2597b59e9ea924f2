# A path through a replaced symbolic link gave `ESTALE`

**Found by** an independent test of the libraries, by a model.

**How it showed.** While another client ran `ln -sfn release current`, 5% of the calls on `/current/file`
failed, and fsspec's `exists` returned False.

**Cause.** The walker looked the link up and then read it, and returned the error if it was deleted in
between. Its callers repeated only their own operation.

**Fix.** The walker looks the name up again. That costs nothing unless the link was replaced.

**Test.** `test_library_paths.py::test_paths_resolve_while_a_symbolic_link_is_replaced`.
