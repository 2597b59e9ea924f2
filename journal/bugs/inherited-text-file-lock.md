# A forked child hung at exit on an inherited text file

**Found by** an independent test of the Python package, by a model: 5 of 5 children hung while a thread of the parent
logged to a text file.

**Cause.** `logging` flushes at exit, and the file's lock belonged to a thread that the child does not have.

**Fix.** In a child, a text file whose lock is held raises `ValueError`, like any call on an inherited connection.

**Test.** `test_child_exits_beside_a_write_to_an_inherited_text_file`, which failed before.
