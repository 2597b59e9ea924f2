#include "fuse/process_mappings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/text_file.h"

namespace epochfs::fuse {

Result<std::vector<SharedMapping>> ReadSharedMappings(pid_t thread_id) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(fmt::format("/proc/{}/maps", thread_id)));
  std::vector<SharedMapping> mappings;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    // The address range, the permissions, the offset, the device, the inode number and the path.
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    SharedMapping mapping;
    if (fields.size() < 5 || fields[1].size() != 4 || fields[1][3] != 's' ||
        !absl::SimpleAtoi(fields[4], &mapping.inode_number)) {
      continue;
    }
    mapping.is_writable = fields[1][1] == 'w';
    mappings.push_back(mapping);
  }
  return mappings;
}

}  // namespace epochfs::fuse
