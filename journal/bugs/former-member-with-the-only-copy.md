# A replaced member deleted the only copy

**Found by** an independent test of the core, by a model.

**Symptom.** A draining node was down while its successor still copied. The two other members lost their disks: one was empty, and one
was a snapshot of the running node. The group became healthy without the newer files, and the draining node deleted them when it returned.

**Cause.** Such a snapshot passes the disk check. Catch-up without a trusted member therefore copies from all members, but it left out
the former members, of which one had the third copy.

**Fix.** That catch-up copies from the former members too, and so waits for them. `status` already named them.

**Test.** `FormerMemberTest.CatchUpWithoutATrustedMemberIncludesTheFormerMember`.

**Cost.** If all members restart during the repair of a dead node, its groups wait until it starts or is declared lost.
