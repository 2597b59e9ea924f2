#include "metadata/capabilities/grant_holder.h"

namespace epochfs {

std::vector<HeldGrant*> GrantHolder::ListWriteGrants() {
  std::vector<HeldGrant*> write_grants;
  for (GrantList* list : {&open_and_write_grants, &revoked_grants}) {
    for (HeldGrant& grant : *list) {
      if (IsWriteCapability(grant.capability)) write_grants.push_back(&grant);
    }
  }
  return write_grants;
}

}  // namespace epochfs
