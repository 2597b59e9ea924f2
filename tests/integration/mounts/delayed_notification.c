// A preloaded library. The first size notification of a mount for a size of DELAYED_SIZE creates
// the file DELAY_MARKER_PATH, and is sent only once that file is removed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static bool is_delayed_notification(const struct iovec* parts) {
  const struct fuse_out_header* header = parts->iov_base;
  const struct fuse_notify_store_out* store = (const void*)(header + 1);
  return parts->iov_len == sizeof(*header) + sizeof(*store) && header->error == FUSE_NOTIFY_STORE &&
         store->offset + store->size == strtoull(getenv("DELAYED_SIZE"), NULL, 10);
}

long syscall(long number, ...) {
  static atomic_flag has_delayed = ATOMIC_FLAG_INIT;
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; ++index) arguments[index] = va_arg(list, long);
  va_end(list);
  if (number == SYS_writev && is_delayed_notification((const struct iovec*)arguments[1]) &&
      !atomic_flag_test_and_set(&has_delayed)) {
    const char* marker_path = getenv("DELAY_MARKER_PATH");
    close(creat(marker_path, 0600));
    while (access(marker_path, F_OK) == 0) usleep(1000);
  }
  long (*make_call)(long, ...) = dlsym(RTLD_NEXT, __func__);
  return make_call(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                   arguments[5]);
}
