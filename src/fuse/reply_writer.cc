#include "fuse/reply_writer.h"

#include <unistd.h>

#include <tuple>

namespace epochfs::fuse {

ReplyWriter::~ReplyWriter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void ReplyWriter::EnqueueReply(std::span<const iovec> parts) {
  std::string reply;
  for (const iovec& part : parts)
    reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  {
    const std::lock_guard lock(mutex_);
    replies_.push_back(std::move(reply));
  }
  changed_.notify_one();
}

void ReplyWriter::WriteReplies() {
  for (std::vector<std::string> replies;; replies.clear()) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [this] { return is_stopping_ || !replies_.empty(); });
      replies.swap(replies_);
    }
    if (replies.empty()) return;
    for (const std::string& reply : replies)
      std::ignore = write(descriptor_, reply.data(), reply.size());
  }
}

}  // namespace epochfs::fuse
