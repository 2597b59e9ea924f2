// Preloaded. Stops the process with SIGSTOP directly before it mounts EpochFS.
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int mount(const char* source, const char* target, const char* type, unsigned long flags,
          const void* options) {
  if (type && strcmp(type, "fuse.epochfs") == 0) raise(SIGSTOP);
  return (int)syscall(SYS_mount, source, target, type, flags, options);
}
