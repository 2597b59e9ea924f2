# A second `feed index` ended the running one

**Found by** a model that followed the manual, and ran `--until-current` to wait for the index. The running indexer exited at its next commit.

**Cause.** Only a commit counter excluded two indexers, so the later one won. A refused run also left its consumer's name in its new database.

**Fix.** An indexer holds `flock` on its database, and the second one is refused at once. A database belongs to a consumer only from its first commit.

**Test.** `test_refused_runs_disturb_no_indexer_and_bind_no_database`.
