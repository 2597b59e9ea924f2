#include "fuse/ops/set_id_bits.h"

#include "fuse/caller/path_calls.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {

// A 32-bit thread's call has no number.
std::optional<bool> IsInOwnerChange(Request& request, const SystemCall& call) {
  constexpr auto kOwnerChangeFunctions =
      std::to_array<std::string_view>({"chown_common", "do_fchownat", "ksys_fchown"});
  if (call.has_number()) return IsOwnerChange(call);
  if (request.is_answered()) return std::nullopt;
  return request.inspector().IsInKernelFunction(request.thread_id(), kOwnerChangeFunctions);
}

Task<Status> ClearSetIdBits(Request& request, FileHandle file) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await request.client().GetOpenFileAttributes(file));
  if (GetSetIdBits(attributes.mode()) == 0) co_return {};
  pb::AttributeChanges changes;
  changes.set_should_clear_set_id_bits(true);
  CO_RETURN_IF_ERROR(co_await ClearRemainingSetIdBits(
      request, changes,
      co_await request.client().SetAttributes(request.caller(), InodeId{attributes.inode()},
                                              changes, file)));
  co_return {};
}

Task<Result<pb::Attributes>> ClearRemainingSetIdBits(Request& request,
                                                     const pb::AttributeChanges& changes,
                                                     Result<pb::Attributes> attributes) {
  if (!attributes || !changes.should_clear_set_id_bits() || GetSetIdBits(attributes->mode()) == 0)
    co_return attributes;
  pb::AttributeChanges mode_change;
  mode_change.set_mode(attributes->mode() & ALLPERMS & ~GetSetIdBits(attributes->mode()));
  co_return co_await request.client().SetAttributes(request.caller(), InodeId{attributes->inode()},
                                                    mode_change);
}

}  // namespace epochfs::fuse
