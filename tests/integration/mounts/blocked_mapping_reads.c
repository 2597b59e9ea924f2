// Preloaded into a mount. If $BLOCKED_PROCESS_DIRECTORY/PID is a symbolic link, the next open of
// /proc/PID/maps removes it, and blocks until its target is removed too.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void WaitWhileBlocked(const char* path) {
  const char* directory = getenv("BLOCKED_PROCESS_DIRECTORY");
  if (directory == NULL || strncmp(path, "/proc/", strlen("/proc/")) != 0) return;
  char* suffix = NULL;
  const long process_id = strtol(path + strlen("/proc/"), &suffix, 10);
  if (strcmp(suffix, "/maps") != 0) return;
  char link_path[PATH_MAX];
  char marker_path[PATH_MAX];
  snprintf(link_path, sizeof(link_path), "%s/%ld", directory, process_id);
  if (realpath(link_path, marker_path) == NULL || unlink(link_path) != 0) return;
  while (access(marker_path, F_OK) == 0) usleep(10000);
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  WaitWhileBlocked(path);
  return openat(AT_FDCWD, path, flags, mode);
}
