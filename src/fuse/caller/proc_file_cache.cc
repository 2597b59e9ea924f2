#include "fuse/caller/proc_file_cache.h"

#include <fcntl.h>
#include <unistd.h>

#include "fuse/caller/descriptor_limit.h"

namespace epochfs::fuse {

std::optional<std::string_view> ProcFileCache::ReadPrefix(Key key, Buffer& buffer) {
  const std::pair map_key(key.thread_id, key.descriptor);
  std::unique_lock lock(mutex_);
  std::shared_ptr<FileDescriptor> file = files_.Find(map_key).value_or(nullptr);
  lock.unlock();
  const auto read_file = [&] { return pread(file->get(), buffer.data(), buffer.size(), 0); };
  ssize_t size = file ? read_file() : -1;
  if (size < 0) {  // A file stays bound to its thread when another one reuses the id.
    const std::string path = fmt::format(fmt::runtime(path_format_), key.thread_id, key.descriptor);
    file = std::make_shared<FileDescriptor>(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file->is_valid()) {
      const Result<std::string> text =
          errno == EMFILE ? ReadProcFile(path) : MakeSystemError(errno, "open");
      if (!text) return std::nullopt;
      return std::string_view(buffer.data(), text->copy(buffer.data(), buffer.size()));
    }
    size = read_file();
    if (MayCacheDescriptor(*file)) {
      lock.lock();
      files_.Store(map_key, file);
    }
  }
  if (size < 0) return std::nullopt;
  return std::string_view(buffer.data(), size);
}

}  // namespace epochfs::fuse
