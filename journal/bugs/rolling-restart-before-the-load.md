# The rolling-restart test could run before its load

**Found by** CI on an overloaded machine: an interrupted `bench` reported `files_per_s` 0 in
`test_rolling_restart_of_every_node_fails_no_call`.

**Cause,** inferred from the end of the log. The test began once the data pool had any bytes, which the preparation of either of its two
benchmarks satisfies. The one on mounts prepares 359 directories and files, and removed them at 3 to 7 a second in that run. At that
rate it was still preparing when the restarts ended after about 80 s. It had no error, so its report of no files was right.

**Fix.** The test waits until each benchmark has verified a file. That is stricter: both loads now run during every restart.
