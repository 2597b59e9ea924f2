// A pass is the sum of a directory's partitions, each read at its own time. These functions find a
// link count that the directory really had. See journal/bugs/link-count-of-a-split-directory.md.
#pragma once

#include <span>

#include "proto/inode.pb.h"

namespace epochfs {

// Returns whether no partition's share of the link count changed between its two reads, given that
// `earlier` ended before `later` began. The directory then had that count at the start of `later`.
bool HasSameSubdirectories(const pb::Attributes& earlier, const pb::Attributes& later);

// Returns one of the last consecutive `passes` whose link count the directory had during them, or
// nullptr if none is known.
const pb::Attributes* FindAtomicPass(std::span<const pb::Attributes> passes);

}  // namespace epochfs
