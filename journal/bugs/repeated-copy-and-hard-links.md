# A copy linked unrelated files

**Found by** an independent test of the tree commands, by a model. A repeated `copy-tree` left two files as one inode, and changed modes in a `cp -al` of the destination.
A new file got the content of a removed one with the same inode number.

**Cause.** A link count no higher than the source's was taken as proof that the copy's other names belong to the same source file. The table of hard links had only the number as its key.

**Fix.** A destination inode with several names is never changed, and a run keeps it for at most one source inode. Otherwise it is replaced, which also repairs the earlier copies.
The table's key includes the birth time, or the ctime on a file system without one. The ctime alone would separate the names of a file that gets a link during the run.

**Cost.** A `chmod` of a file with several names makes the next run copy its data again. Each such file takes one more `statx` and 16 bytes of memory.

**Tests.** `test_repeated_copy_equals_cp_and_changes_no_linked_backup` (seeded), the two tests after it, and `test_file_with_a_reused_inode_number_gets_its_own_content`.

## A regression of the fix

An independent test of it, by a model, found that a file whose ctime changed between the visits of two names became two files, with exit code 0: a mount reports no birth time,
so the ctime was the inode's identity. Such a change is now an error, as any change of a source file is. Test: `test_linked_file_that_changes_between_its_names_is_not_split`.
