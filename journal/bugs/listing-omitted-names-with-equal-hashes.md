# A listing omitted names with equal hashes

**Found by** an independent test of the mount, by a model.

**Symptom.** Of 1,500 chosen names, `readdir` returned only those that fit its first buffer, so a user could hide files from backups.
With 145,000 such names, the listing gave `EIO`.

**Cause.** An entry's cookie is the XXH3 hash of its name, without a seed, and XXH3 ignores 8 bytes that follow the start of its secret. Shards and
libraries never end a page among equal cookies. The kernel's buffer does, and the mount resumed after the cookie. A page with all of them can exceed an RPC frame.

**Rule.** Each offset that the kernel gets names one entry, and a page has a bounded size.

**Fix.** `ListingPage` gives the entries of one cookie the offsets that end at it. They are a function of the page, so a descriptor that is opened
for each read, as by nfsd, resumes there too. An open directory also stays exact if chosen cookies are adjacent.
`CookieCollisions` refuses a name with `ENOSPC` once about 4,096 in its partition have its cookie.

| Rejected | Why |
| --- | --- |
| A seeded hash | The cookie is part of each stored key, of the protocol and of a split's progress |
| Refusing every collision | Equal cookies can be in different partitions, and stored directories have them |
| Counting for every new name | A scan cannot use the Bloom filter, so each create in a large, uncached directory would wait for the disk |

**Cost.** One hash for each new name. In a partition with 4,096 entries or more, one name in 256 also scans from its cookie.

**Remains.** A directory that got about 145,000 such names under an earlier release still gives `EIO` until some are removed by name.

**Tests.** `test_listing_has_every_name_with_an_equal_hash`, `ListingPageTest` and `CookieCollisionTest`.
