# `chmod` of a directory gives `ESTALE` beside two removals (open)

**Found by** the checker, in a long scenario without a fault: 1 of 18,974 calls. The checker does not accept it, so it can fail a scenario.

**Cause.** A `chmod` whose directory is removed after the lookup gets `ESTALE`, and the kernel restarts it, but only once. Other clients
created and removed the name again during the second attempt.

**Failed attempt.** In commit 595e8df, the mount resolved the thread's last name again and changed the directory that it found.
An independent test of it, by a model, found two worse bugs, so it was undone:

- A path through a bind mount or `/proc/self/fd` that ended in the same name changed the wrong directory.
- The kernel had checked capabilities and the setgid bit against the removed directory, not against the new one.

**Rejected by reasoning.** Reporting success for the removed directory, because the feed would have no record of it.

**Not tried.** Giving `ENOENT` if the name is missing by then. That changes nothing, but covers only a part of the cases.

**Test.** An expected failure in `test_known_issues_removed_directories.py`.
