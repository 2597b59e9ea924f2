// Keeps the mount's results independent of its free descriptors.
// See journal/bugs/mappings-exhausted-descriptors.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs::fuse {

// Returns the soft RLIMIT_NOFILE.
size_t GetDescriptorLimit();

// Returns whether a cache may keep `file`, which it could open again. Linux allocates the lowest
// free number, so all such caches together get at most an eighth of the limit.
bool MayCacheDescriptor(const FileDescriptor& file);

// Runs `function`. If that leaves EMFILE in errno, runs it again on a thread with an empty
// descriptor table, and waits for that. `function` must use only descriptors that it opens and
// closes itself.
void RunWithFreeDescriptors(absl::FunctionRef<void()> function);

// ReadTextFile within RunWithFreeDescriptors. Use it for each file in /proc whose absence would be
// taken for a fact about a caller.
Result<std::string> ReadProcFile(const std::string& path);

}  // namespace epochfs::fuse
