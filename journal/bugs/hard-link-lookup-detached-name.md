# A lookup of two hard links detached the second name

**Found by** an independent test of the clients, by a model.

**How it showed.** After `realpath first second` on two links of one file, `/proc/PID/exe` of a program that ran
from `second` ended in "(deleted)", and a container's bind mount on that name was gone.

**Cause.** The kernel answers a rename by itself if both names have one node. So that it does not when another
client moves the file between the two lookups, the second of any two consecutive lookups of one file got an alias
node. The kernel detaches a name whose node changes.

**Fix.** `NeedsAlias` looks the first name up again. If the inode's version is unchanged, both names existed at
once, and the kernel's own answer is right. Otherwise it reads the system call, and uses the alias only for a rename
or an unreadable call. The system call alone was not enough: a mount may have no ptrace access.

**Test.** `test_lookup_of_two_hard_links_detaches_neither`. **Cost.** One more lookup, usually cached, in that case.

Writes change the version too, so it now compares `name_change_count` (`test_rename_between_links_of_a_changing_file_detaches_neither`).
A change of the file's names between the two lookups of such a rename still detaches the name. Two separate calls no longer
showed that, even without ptrace access: a getattr for the directory separates their lookups.
