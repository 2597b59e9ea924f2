# Open directories took a mount's memory without a bound

**Found by** an independent test of the mount at its limits, by a model.

**Cause.** Each open directory kept its last page of up to 131,072 entries. With 33,000 entries that was 6 MiB, so 300 streams took 1.8 GiB.

**Fix.** All pages share 128 MiB. A page that does not fit keeps only its next 2,048 entries, and then the least recently read pages are freed. Their directories fetch the rest again by its cookie.

**Rejected.** With eviction alone, a few dozen processes that list one large directory would each copy the rest of it for every `getdents`.

**Cost.** Beyond the budget, a listing fetches once for each 2,048 entries, usually from the client's cache.

**Tests.** `test_open_directories_take_bounded_memory`, which failed before, and `listing_budget_test.cc`.
