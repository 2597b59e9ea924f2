# Two messages about lost data misled the operator

**Found by** independent tests of full mirrors and of accepted losses, by a model.

`map restore` advised starting storage nodes that were running, but whose full disks had missed commits. It now names that cause too.
`fsck` said that a file's "last writes" may be lost, but a lost write can precede intact ones. It now says that any recent write may
read as zeros or older bytes. Only the texts changed.
