#include "fuse/caller/descriptor_limit.h"

#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <climits>
#include <thread>

#include "base/text_file.h"

namespace epochfs::fuse {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{1};

struct IsolatedCall {
  absl::FunctionRef<void()> function;
  bool has_run = false;
};

void* RunIsolatedCall(void* argument) {
  IsolatedCall& call = *static_cast<IsolatedCall*>(argument);
  call.has_run = close_range(0, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0;
  if (call.has_run) call.function();
  return nullptr;
}

}  // namespace

size_t GetDescriptorLimit() { return sysconf(_SC_OPEN_MAX); }

bool MayCacheDescriptor(const FileDescriptor& file) {
  return file.is_valid() && std::cmp_less(file.get(), GetDescriptorLimit() / 8);
}

// Waiting for a free descriptor instead could deadlock, because the event loop closes most of them.
void RunWithFreeDescriptors(absl::FunctionRef<void()> function) {
  while (true) {
    errno = 0;
    function();
    if (errno != EMFILE) return;
    IsolatedCall call{function};
    if (pthread_t thread{}; pthread_create(&thread, nullptr, RunIsolatedCall, &call) == 0)
      pthread_join(thread, nullptr);
    if (call.has_run) return;
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Result<std::string> ReadProcFile(const std::string& path) {
  Result<std::string> content;
  RunWithFreeDescriptors([&] { content = ReadTextFile(path); });
  return content;
}

}  // namespace epochfs::fuse
