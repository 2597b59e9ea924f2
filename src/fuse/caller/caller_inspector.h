#pragma once

#include <liburing.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/client_types.h"
#include "fuse/caller/system_call.h"

namespace epochfs::fuse {

enum class ThreadState : uint8_t {
  kRunning,   // Also for a thread that cannot be seen.
  kSleeping,  // As in a wait for a reply. The thread has then finished with each earlier reply.
  kUninterruptible,  // As in a wait for a lock.
  kStopped,
  kExited,
};

// How long a thread has waited for a core since its start, and how often it has got one.
struct CoreWaits {
  Duration total_duration{};
  int64_t count = 0;
};

// The io_uring submission queues of a process.
struct IoUringQueues {
  struct Submission {
    io_uring_sqe entry{};
    // The kernel may be running it within io_uring_enter. The process cannot reuse it meanwhile.
    bool may_be_unconsumed = false;
  };

  bool has_queue = false;
  bool is_worker = false;  // The thread is one of io_uring's workers for blocking calls.
  // A submission stays until its queue wraps. Unset without ptrace access.
  std::optional<std::vector<Submission>> submissions;
};

// Tells what a request does not say about its calling thread. Thread-safe.
class CallerInspector {
 public:
  virtual ~CallerInspector() = default;

  // Unlike the runtime's clock, this one stops during a system suspension, as the threads do.
  virtual TimePoint ReadClock() = 0;
  // The same, but lagging: a kernel timeout that ends before this time has expired.
  virtual TimePoint ReadJiffyClock() { return ReadClock(); }
  // Returns 0 for a thread that cannot be seen.
  virtual pid_t ReadProcessId(pid_t thread_id) = 0;
  // Sets only the supplementary groups, and the ids that root in a user namespace covers.
  virtual Credentials ReadGroupsAndIdMaps(pid_t thread_id, uid_t request_uid) = 0;
  virtual ThreadState ReadState(pid_t thread_id) = 0;
  // Returns Duration::max() if it is unknown, as after the thread's exit.
  virtual Duration ReadCpuTime(pid_t thread_id) = 0;
  // Returns zeros if they are unknown.
  virtual CoreWaits ReadCoreWaits(pid_t thread_id) = 0;
  // Returns whether the thread will exit as soon as its request is answered.
  virtual bool HasFatalSignalPending(pid_t thread_id) = 0;
  // Returns RLIMIT_FSIZE.
  virtual std::optional<uint64_t> ReadFileSizeLimit(pid_t thread_id) = 0;

  // The next six block while the thread is in execve, which can wait for this mount. The event
  // loop may use them only for its own threads, and for one whose call waits for an unanswered
  // request other than a flush. For any other, see ReadBlockedCall.
  // Returns whether the thread waits for the lock or the writeback of a page.
  virtual bool IsBlockedOnPage(pid_t thread_id) = 0;
  // Returns the core on which the thread last ran.
  virtual std::optional<int> ReadCore(pid_t thread_id) = 0;
  // Returns nullopt for a thread that has yet to block. The type is relative to `inode`.
  virtual std::optional<SystemCall> ReadSystemCall(pid_t thread_id, InodeId inode) = 0;
  // Returns whether the thread's kernel stack has a function whose name has one of `prefixes`,
  // or nullopt if the stack is unreadable or incomplete.
  virtual std::optional<bool> IsInKernelFunction(pid_t thread_id,
                                                 std::span<const std::string_view> prefixes) = 0;
  // Returns the descriptors of files with a path.
  virtual std::vector<int> ListDescriptors(pid_t thread_id) = 0;
  // `descriptor` may be AT_FDCWD. Returns an empty path on failure.
  virtual std::string ReadDescriptorPath(pid_t thread_id, int descriptor) = 0;

  // The next three can block without a limit, so they must not run on the event loop.
  // Returns nullopt unless `descriptor` refers to `inode`. It takes the lock of an epoll instance.
  virtual std::optional<uint64_t> ReadFilePosition(pid_t thread_id, int descriptor,
                                                   InodeId inode) = 0;
  // Returns how many leading bytes of `buffers` it has copied to `target`.
  virtual size_t ReadMemory(pid_t thread_id, std::span<const iovec> buffers, iovec target) = 0;
  // Returns nullopt if not even the thread's mappings can be read.
  virtual std::optional<IoUringQueues> ReadIoUringQueues(pid_t thread_id) = 0;

  bool HasStateOrExited(pid_t thread_id, ThreadState expected_state) {
    const ThreadState state = ReadState(thread_id);
    return state == expected_state || state == ThreadState::kExited;
  }
  // Returns no element if the memory is unreadable.
  template <typename Element>
  std::vector<Element> ReadArray(pid_t thread_id, uint64_t address, size_t element_count) {
    std::vector<Element> elements(element_count);
    const iovec source{std::bit_cast<void*>(address), element_count * sizeof(Element)};
    if (ReadMemory(thread_id, {&source, 1}, {elements.data(), source.iov_len}) != source.iov_len)
      elements.clear();
    return elements;
  }
};

// The implementation that reads /proc.
CallerInspector& GetProcInspector();

}  // namespace epochfs::fuse
