// Compares states of the map service. Versions alone cannot: after a rollback of etcd, or in
// another cluster, other commits get the same numbers. Each term of leadership has a random id, and
// its commits are consecutive, so a term id and a commit number identify a state.
#pragma once

#include "proto/map_state.pb.h"

namespace epochfs {

uint64_t GetCommitNumber(const pb::Lineage& lineage);
// Adds a commit of `term_id`. The oldest terms are then merged into the base.
void AppendCommit(pb::Lineage& lineage, uint64_t term_id);
// Returns the number of the last commit that both have. Requires equal history ids.
uint64_t FindLastCommonCommit(const pb::Lineage& left, const pb::Lineage& right);
// Returns whether the state `lineage` is `ancestor` or follows from it.
bool IncludesLineage(const pb::Lineage& lineage, const pb::Lineage& ancestor);

}  // namespace epochfs
