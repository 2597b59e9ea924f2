# Buffered data was lost at exit while another thread was inside a call

Found by an independent test of the Python library, by a model. A program left a file open, and a daemon thread polled the client.
It exited with status 0, and the file lacked its data.

The exit handler skipped `Client.close` unless the client was idle, because a disconnect waits for every call, and a lock wait may
never end. The interpreter does not finalize objects that a daemon thread's frame refers to, so nothing flushed the buffer.

The handler now always closes the writable files and their wrappers, and skips only the disconnect.

Cost: during an outage, the exit waits for a daemon thread's write or truncation of a buffered file. Python ignores Ctrl-C in that wait.

Test: `test_wrappers_of_open_files_are_flushed[busy_thread]`. The original script now loses 0 of 5 files.
