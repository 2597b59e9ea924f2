# Six small bugs of the libraries and the feed

**Found by** an independent test of the clients, by a model. Each test failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| fsspec's `put` and `rm` raised after the main thread had ended | Thread pools then refuse tasks | The caller runs them | `test_bulk_calls_work_after_the_main_thread` |
| A finished `multiprocessing` worker delayed writers by 12 s | It runs no `atexit` handler | A finalizer closes the client after the worker's threads | `test_multiprocessing_worker_disconnects` |
| A worker's thread that connected after the target's return lost its buffers (found by a test of that fix) | The finalizers had run | Its exit thread starts at once | `test_client_that_connects_after_a_worker_has_returned_flushes` |
| `Client.close` beside an `open` raised and dropped buffers | It iterated a growing set | It copies the references atomically | `test_close_flushes_beside_an_open` |
| An empty append returned 0 | No write took place | It returns the size | `test_empty_append_returns_the_size` |
| `feed index --until-current` exited with 0 on `SIGTERM` | It shared the daemon's handler | The signal ends it | `test_terminated_indexer_does_not_claim_to_be_current` |
| A `write` record named another user of the mount | A stream has one uid | Another user's write starts a new stream | `test_write_records_name_each_user_of_one_mount` |

**Cost.** Users who alternate on one file and mount pay two commits per change of user.

**Not fixed** until `user-of-a-page-stream.md`. A page stream kept its uid. Closing it waits for writebacks, which need the mutex that the write holds,
and the kernel does not say whose stores a page contains.
