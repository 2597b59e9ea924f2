#pragma once

#include "map/server/placement/placement_rules.h"

namespace epochfs {

// Returns the widest code that leaves one failure domain for repair, or nullopt if the cluster is
// too small. A domain counts by its quota, relative to the largest one. The code fits
// without the nodes that are down and whose groups have been repaired elsewhere.
std::optional<StripeCode> ChooseStripeCode(const ClusterMap& map);

// While coding is enabled, keeps 64 memberships of active coded groups for each node, and a few
// groups without a full member. Retires the groups that are narrower than ChooseStripeCode or
// leave no spare domain, and all of them while coding is disabled. Their stripes stay.
void CreateAndRetireCodedGroups(Runtime& runtime, MapEditor& editor,
                                const NodeList& eligible_nodes);

}  // namespace epochfs
