// System calls on the cached pages of an open file. Only the first two cannot block on a page.
#pragma once

#include "fuse/pages/kernel_channel.h"

namespace epochfs::fuse {

bool MayHaveAllPages(int descriptor, PageRange range);
// Returns whether a page in `range` may be dirty or under writeback.
bool MayHaveUnwrittenPages(int descriptor, PageRange range);

void StartPageWriteback(int descriptor, const PageSet& pages);
// Returns when every page that was dirty or under writeback has been written, or has failed.
void WriteBackPages(int descriptor, PageRange range);
void DiscardUnusedPages(int descriptor, PageRange range);
// References the longest prefix of the range that `descriptor` can read.
HiddenInode::References ReferenceCachedPages(int descriptor, uint64_t offset, size_t length);

}  // namespace epochfs::fuse
