# A truncation or hole punch reserved quota until the file's close

**Found by** an independent test of `zeroing-after-the-reply.md`, by a model. That fix caused it.

**Symptom.** After 40 open sparse files were shrunk or punched, another file got `EDQUOT` at 44 of 64 MiB. No file was mapped.

**Cause.** Both calls acquire a page grant, which reserves 512 KiB of the file's holes. Only a close or another client ended it.

**Fix.** The call starts the grant's release, unless the file is open with `O_RDWR` and a page has been read. The release still waits for the kernel's zeroing.

**Test.** `test_zeroing_of_an_unmapped_file_keeps_no_reservation`. **Cost.** A commit in the background, and a new stream for the file's next write, truncation or punch.
