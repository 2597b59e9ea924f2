// Preloaded. Advances the wall clock by a minute once $CLOCK_SKEW_DIRECTORY/PID exists.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock_id, time);
  if (result != 0 || clock_id != CLOCK_REALTIME) return result;
  const int saved_errno = errno;
  char path[PATH_MAX];
  snprintf(path, sizeof(path), "%s/%d", getenv("CLOCK_SKEW_DIRECTORY"), getpid());
  if (access(path, F_OK) == 0) time->tv_sec += 60;
  errno = saved_errno;
  return 0;
}
