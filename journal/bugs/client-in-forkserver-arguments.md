# A `forkserver` worker did not close a client from its arguments

**Found by** an independent test of the clients, by a model. Buffered data was lost, and other clients waited for the eviction.

**Cause.** The child unpickles its arguments and imports the main module before it becomes a worker. A client that connected
then registered no finalizer, and the worker's start would have cleared one.

**Fix.** A client that connects outside a worker registers its finalizer once its own process becomes one.

**Test.** `test_client_in_the_arguments_of_a_worker_flushes`. **Cost.** None.
