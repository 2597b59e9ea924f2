#pragma once

#include <sys/uio.h>

#include <condition_variable>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace epochfs::fuse {

// Writes replies to /dev/fuse on a thread of its own. Each write wakes the caller, which is a
// quarter of a busy event loop's time. A write fails only after the connection has ended.
class ReplyWriter {
 public:
  explicit ReplyWriter(int descriptor) : descriptor_(descriptor) {}
  ReplyWriter(const ReplyWriter&) = delete;
  // Writes the queued replies.
  ~ReplyWriter();

  // Copies `parts`.
  void EnqueueReply(std::span<const iovec> parts);

 private:
  void WriteReplies();

  const int descriptor_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::string> replies_;
  bool is_stopping_ = false;
  std::thread thread_{&ReplyWriter::WriteReplies, this};
};

}  // namespace epochfs::fuse
