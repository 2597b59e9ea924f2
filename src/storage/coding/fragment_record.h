#pragma once

#include "base/result.h"
#include "map/replica_group.h"
#include "proto/storage.pb.h"

namespace epochfs {

// Fails with kCorrupt unless `header` is of a stripe with `code`, and lists `checksum` for the
// fragment that is stored under `storage_id`.
inline Status CheckFragmentRecord(StripeCode code, GroupId storage_id,
                                  const pb::FragmentHeader& header, uint32_t checksum) {
  const size_t index = GetFragmentIndex(storage_id);
  if (StripeCode::Create(header.data_count(), header.parity_count()) == code &&
      std::cmp_equal(header.checksums_size(), code.fragment_count()) &&
      header.checksums(static_cast<int>(index)) == checksum) {
    return {};
  }
  return MakeError(ErrorCode::kCorrupt,
                   "checksum={:08x} is not that of fragment {} of source_segment_id={}", checksum,
                   index, header.source_segment_id());
}

}  // namespace epochfs
