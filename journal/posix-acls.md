# POSIX ACLs and user namespaces

## Problem

A file with mode 600 and an ACL for one user arrived through `tar --acls` as 660: the mask became the group's
permissions. And shards knew only uid 0 as root, so they refused what the kernel allowed root in a rootless container.

## Where ACLs are stored

As extended attributes, they would need a second row for each file under a default ACL, a request for each check in a
client, and their own cache and replication to partitions. In the attributes, every check of a mode has them. The
entries that the mode already holds are left out, so `chmod` needs no code, and an ACL with two named entries takes
about 10 bytes instead of 52. Attributes are copied into replies and feed records, hence the limit of 128 entries.
[directory-quotas.md](directory-quotas.md) has the measured cost of both features together.

Reading the code for partitions showed that `chmod` of a split directory did not revoke their cached permissions. It does now.

## The kernel's cache

With `FUSE_POSIX_ACL`, the kernel keeps an ACL, or its absence, without a timeout. `stat` renews a directory's attributes
without dropping it, so a change that keeps the mode could stay unseen.

| Option | Result |
| --- | --- |
| Drop `default_permissions` and check in the mount | Nothing would check a cached directory in a path |
| Invalidate before every reply | Two requests for each path component that the caller does not own |
| Invalidate when the client's grant ends | Chosen: one invalidation for each node whose ACL the kernel read |

Every mount pays, with or without ACLs: a check by a caller other than the owner adds one `getxattr` request after each
refresh of the attributes. The client answers it from its cache. That cost is not measured.

## Root in a user namespace

Letting every owner override modes on a mount would need no `/proc`, since the kernel has checked already. But it would
miss a container's subordinate ids, and the kernel has checked nothing when a create finds that another client made the
file. So the credentials carry the namespace's id ranges, read with the groups once a second. A process can enter a
namespace within that second. After a refusal the mount therefore reads them again, and if they changed, it answers
`ESTALE`, which makes the kernel repeat a call by path.
