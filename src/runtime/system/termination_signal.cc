#include "runtime/system/termination_signal.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/eventfd.h>

#include <atomic>
#include <csignal>

#include "base/file_descriptor.h"

namespace epochfs {
namespace {

std::atomic<int> waiter_count = 0;

// It is never closed, because the handler may run on any thread.
int GetSignalEvent() {
  static const int kEvent = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  return kEvent;
}

void SetSignalHandler(sighandler_t handler) {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, handler);
}

}  // namespace

Task<> CatchTerminationSignal(SystemRuntime& runtime) {
  // An event loop can watch each descriptor only once.
  const FileDescriptor event(fcntl(GetSignalEvent(), F_DUPFD_CLOEXEC, 0));
  ++waiter_count;
  SetSignalHandler([](int /*signal_number*/) { eventfd_write(GetSignalEvent(), 1); });
  const absl::Cleanup restore_handler = [] {
    if (--waiter_count == 0) SetSignalHandler(SIG_DFL);
  };
  co_await runtime.WaitUntilReadable(event.get());
  eventfd_t signal_count = 0;
  eventfd_read(event.get(), &signal_count);
}

}  // namespace epochfs
