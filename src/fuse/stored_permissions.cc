#include "fuse/stored_permissions.h"

#include <algorithm>

namespace epochfs::fuse {
namespace {

// Bounds the receipts of threads that send no further request.
constexpr size_t kMaxReceiptCount = 256;

}  // namespace

bool StoredPermissions::RecordReply(KernelNode node, const pb::Attributes& attributes,
                                    ThreadRecord& thread) {
  const std::tuple permissions(attributes.mode(), attributes.uid(), attributes.gid());
  const auto [entry, is_new] = nodes_.try_emplace(node.id);
  Node& state = entry->second;
  if (state.permissions != permissions) {
    // The kernel creates each inode but the root from its first reply. It may ignore the first
    // reply after a change, whose request can be older than the invalidation.
    state = {.permissions = permissions, .is_stored = is_new};
    return false;
  }
  if (state.is_stored) return true;
  if (std::ranges::any_of(state.receipts, [](const auto& receipt) {
        return receipt->confirmation_time.has_value();
      })) {
    state = {.permissions = permissions, .is_stored = true};
    return true;
  }
  if (state.receipts.size() == kMaxReceiptCount) state.receipts.erase(state.receipts.begin());
  state.receipts.push_back(thread.GetReceipt());
  return false;
}

}  // namespace epochfs::fuse
