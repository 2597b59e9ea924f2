#include "protocol/partition_passes.h"

namespace epochfs {

bool HasSameSubdirectories(const pb::Attributes& earlier, const pb::Attributes& later) {
  return earlier.subdirectory_removal_count() == later.subdirectory_removal_count() &&
         earlier.link_count() + earlier.subdirectory_delta() ==
             later.link_count() + later.subdirectory_delta();
}

const pb::Attributes* FindAtomicPass(std::span<const pb::Attributes> passes) {
  const size_t count = passes.size();
  if (count >= 2 && HasSameSubdirectories(passes[count - 2], passes.back())) return &passes.back();
  // Between two passes with equal removal counts, the link count only increases, in steps of 1.
  if (count >= 3 &&
      passes[count - 3].subdirectory_removal_count() == passes.back().subdirectory_removal_count())
    return &passes[count - 2];
  return nullptr;
}

}  // namespace epochfs
