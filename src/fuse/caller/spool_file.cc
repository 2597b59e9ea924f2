#include "fuse/caller/spool_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>
#include <system_error>

namespace epochfs::fuse {
namespace {

const char* GetDirectory() {
  const char* const directory = secure_getenv("TMPDIR");
  return directory != nullptr ? directory : "/var/tmp";
}

std::unexpected<Error> MakeSpoolError(int error_number) {
  return MakeError(ErrorCode::kUnsupported,
                   "the write is atomic only with a temporary copy in directory={}: {}",
                   GetDirectory(), std::generic_category().message(error_number));
}

}  // namespace

Result<std::shared_ptr<SpoolFile>> SpoolFile::Create(size_t size) {
  FileDescriptor file(
      open(GetDirectory(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_valid()) return MakeSpoolError(errno);
  if (fallocate(file.get(), 0, 0, static_cast<off_t>(size)) != 0 && errno != EOPNOTSUPP)
    return MakeSpoolError(errno);
  return std::make_shared<SpoolFile>(std::move(file));
}

Status SpoolFile::WriteRange(size_t offset, const Bytes& data) const {
  const ssize_t size =
      pwrite(file_.get(), data.view().data(), data.size(), static_cast<off_t>(offset));
  if (std::cmp_not_equal(size, data.size())) return MakeSpoolError(size < 0 ? errno : ENOSPC);
  return {};
}

Result<Bytes> SpoolFile::ReadRange(size_t offset, size_t length) const {
  const MutableBytes data(length);
  const ssize_t size = pread(file_.get(), data.data(), length, static_cast<off_t>(offset));
  if (std::cmp_not_equal(size, length)) return MakeSpoolError(size < 0 ? errno : EIO);
  return data.Share();
}

}  // namespace epochfs::fuse
