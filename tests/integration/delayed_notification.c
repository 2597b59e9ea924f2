// A preloaded library. The first page invalidation of a mount creates the file DELAY_MARKER_PATH,
// and is sent only once that file is removed.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

int fuse_lowlevel_notify_inval_inode(void* session, uint64_t node, off_t offset, off_t length) {
  static atomic_flag has_delayed = ATOMIC_FLAG_INIT;
  if (offset >= 0 && !atomic_flag_test_and_set(&has_delayed)) {
    const char* marker_path = getenv("DELAY_MARKER_PATH");
    close(creat(marker_path, 0600));
    while (access(marker_path, F_OK) == 0) usleep(1000);
  }
  int (*send_notification)(void*, uint64_t, off_t, off_t) = dlsym(RTLD_NEXT, __func__);
  return send_notification(session, node, offset, length);
}
