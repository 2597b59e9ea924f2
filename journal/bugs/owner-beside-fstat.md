# `fchmod` gave the new owner EPERM beside an `fstat`

Found by an independent test of [the kernel's updates](confirmation-after-a-timeout.md), by a model: 1 in 10 calls after another
client's `chown` had returned.

A mount refreshed its kernel only if the owner differed from the last one that it had reported. A concurrent getattr had already reported the
new owner, but the kernel ignored that reply. A changed owner now counts as unknown to the kernel until a refresh has ended.

Test: `test_new_owner_can_change_the_mode_by_descriptor[True]`. Cost: at most one more `statx` per change of owner.
