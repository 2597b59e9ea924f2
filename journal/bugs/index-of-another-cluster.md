# `feed index` continued the database of another cluster

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With a wrong `EPOCHFS_CONFIG` and a consumer of the same name, the indexer mixed both
namespaces, acknowledged records that it had not read, and exited with 0.

**Cause.** An acknowledgement binds any unbound cursor to its database. The indexer relied on that also for
a database that already had cursors.

**Fix.** A database with cursors requires that the consumer is already bound to it. A cluster id in the
database would need a new format, and would miss a consumer that was deregistered and registered again.

**Test.** `test_feed_index.py::test_index_refuses_the_database_of_another_cluster`. The cost is one request
at each start.
