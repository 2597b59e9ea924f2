// The directory entries of one shard, ordered by a hash of the name. That hash is the entry's
// cookie, so a listing can resume after any change. These functions ignore locks and grants.
#pragma once

#include "proto/cross_shard.pb.h"
#include "proto/metadata.pb.h"
#include "protocol/directory_cookie.h"
#include "protocol/listing_block.h"
#include "shard/shard_store.h"

namespace epochfs {

// The result's inode is 0 if `name` does not exist.
Result<pb::EntryTarget> FindEntry(Transaction& transaction, InodeId directory,
                                  std::string_view name);

// Deletes the entry if the inode of `target` is 0.
void StoreEntry(Transaction& transaction, InodeId directory, std::string_view name,
                const pb::EntryTarget& target);

// Visits the first `page_size` entries with a cookie in (`cookie`, `max_cookie`], and any that
// share the last one's cookie. Returns whether no entry of that range follows them.
Result<bool> ScanEntries(Transaction& transaction, InodeId directory, uint64_t cookie,
                         size_t page_size, EntryVisitor visitor, uint64_t max_cookie = kMaxCookie);

// Stops counting at `max_count`.
Result<size_t> CountEntriesWithCookie(Transaction& transaction, InodeId directory, uint64_t cookie,
                                      size_t max_count);

pb::DirectoryEntry MakeDirectoryEntry(const EntryView& view);

}  // namespace epochfs
