#include "client/files/open_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/files/file_writer.h"

namespace epochfs {
namespace {

uint32_t GetAccessMask(int flags) {
  const int access_mode = flags & O_ACCMODE;
  return (access_mode == O_WRONLY ? 0 : R_OK) | (access_mode == O_RDONLY ? 0 : W_OK);
}

}  // namespace

OpenFile::OpenFile(FileWriter& writer, InodeReference inode, Credentials opener, int flags)
    : writer_(writer),
      inode_(std::move(inode)),
      opener_(std::move(opener)),
      access_mask_(GetAccessMask(flags)) {
  inode_->last_uid = opener_.uid();
  inode_->cache.AddOpenFile(*inode_);
  // The stream of an earlier opener may remain, but the shard must check the new one.
  if ((access_mask_ & W_OK) != 0 && ++inode_->writable_open_count == 1)
    writer_.CloseStream(inode_->id);
}

OpenFile::~OpenFile() {
  inode_->cache.RemoveOpenFile(*inode_);
  if ((access_mask_ & W_OK) != 0 && --inode_->writable_open_count == 0)
    writer_.CloseStreamLater(inode_->id);
}

Status OpenFile::CheckAccessMode(uint32_t access_mask) const {
  if ((access_mask & ~access_mask_) == 0) return {};
  return MakeError(ErrorCode::kBadDescriptor, "inode={} is not open for {}", inode_->id,
                   access_mask == R_OK ? "reading" : "writing");
}

}  // namespace epochfs
