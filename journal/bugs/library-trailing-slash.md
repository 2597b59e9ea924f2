# The libraries accepted empty paths and misplaced trailing slashes

**Found by** a review of the path walker, by a model, and then reproduced.

**How it showed.** `stat("")` described the root. `rename("file", "missing/")`, and `link` and `symlink`
to `"missing/"`, created a file of that name.

**Cause.** The walker treated no components as the root. `ResolveParent` had one rule for a trailing
slash, but Linux has one for each operation.

**Fix.** An empty path is `ENOENT`, and each C function applies its own rule. A first version aborted the
process: fmt 9 threw on `{:?}` with a `const char*`, so the messages pass a `string_view`.

**Test.** `test_library_paths.py` compares the errors and results of eight operations with the local file
system. Only a path with a trailing slash costs an extra lookup.
