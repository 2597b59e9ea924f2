// A preloaded library that delays, blocks or fails the disk calls of `epochfs serve ...
// --name=NAME`. disk_faults.py changes the fault at run time, through the file
// $DISK_FAULT_DIRECTORY/NAME.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

// The fields of DiskFault in disk_faults.py, in the same order.
struct DiskFault {
  int64_t read_delay_ms, write_delay_ms, max_jitter_ms, bytes_per_s;
  int64_t is_hung, fails_reads, fails_writes, fails_syncs, is_full, blocks_aio_submissions;
  int64_t hangs_header_reads;
};

enum { kHangPollIntervalUs = 10000, kMaxSyscallArgumentCount = 6, kBlockSize = 4096 };

static const struct DiskFault kNoFault;
static const volatile struct DiskFault* fault = &kNoFault;
static pthread_mutex_t transfer_mutex = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void MapFaultFile(int argument_count, char** arguments) {
  static const char kNameOption[] = "--name=";
  if (argument_count < 2 || strcmp(arguments[1], "serve") != 0) return;
  for (int index = 2; index < argument_count; ++index) {
    if (strncmp(arguments[index], kNameOption, strlen(kNameOption)) != 0) continue;
    char path[PATH_MAX];
    snprintf(path, sizeof(path), "%s/%s", getenv("DISK_FAULT_DIRECTORY"),
             arguments[index] + strlen(kNameOption));
    const int descriptor = open(path, O_RDWR | O_CREAT, 0600);
    if (descriptor < 0 || ftruncate(descriptor, sizeof(*fault)) != 0) abort();
    fault = mmap(NULL, sizeof(*fault), PROT_READ, MAP_SHARED, descriptor, 0);
    if (fault == MAP_FAILED) abort();
    close(descriptor);
  }
}

static int GetErrorNumber(void) { return fault->is_full ? ENOSPC : EIO; }

// Delays a call that transfers `size` bytes. Returns false, with errno set, if `*should_fail`.
static bool InjectFault(int64_t delay_ms, size_t size, const volatile int64_t* should_fail) {
  while (fault->is_hung) usleep(kHangPollIntervalUs);
  const int64_t delay_us = delay_ms * 1000 + random() % (fault->max_jitter_ms * 1000 + 1);
  if (delay_us > 0) usleep(delay_us);
  const int64_t bytes_per_s = fault->bytes_per_s;
  if (bytes_per_s > 0) {
    pthread_mutex_lock(&transfer_mutex);
    usleep(size * 1000000 / bytes_per_s);
    pthread_mutex_unlock(&transfer_mutex);
  }
  if (!*should_fail) return true;
  errno = GetErrorNumber();
  return false;
}

static bool InjectReadFault(size_t size, off64_t offset) {
  while (fault->hangs_header_reads && offset == 0 && size == kBlockSize)
    usleep(kHangPollIntervalUs);
  return InjectFault(fault->read_delay_ms, size, &fault->fails_reads);
}

static bool InjectWriteFault(size_t size) {
  return InjectFault(fault->write_delay_ms, size, &fault->fails_writes);
}

static bool InjectSyncFault(void) {
  return InjectFault(fault->write_delay_ms, 0, &fault->fails_syncs);
}

static bool InjectVectorWriteFault(const struct iovec* vectors, int vector_count, int flags) {
  size_t size = 0;
  for (int index = 0; index < vector_count; ++index) size += vectors[index].iov_len;
  const bool fails_sync = (flags & RWF_DSYNC) != 0 && fault->fails_syncs;
  return fails_sync ? InjectSyncFault() : InjectWriteFault(size);
}

// Defines the libc function `name`, which forwards `arguments` if `injection` returns true.
#define INTERCEPT(result_type, name, parameters, arguments, injection)  \
  result_type name parameters {                                         \
    static __typeof__(name)* _Atomic next_function;                     \
    if (next_function == NULL) next_function = dlsym(RTLD_NEXT, #name); \
    return injection ? next_function arguments : -1;                    \
  }

INTERCEPT(ssize_t, pread, (int descriptor, void* buffer, size_t size, off_t offset),
          (descriptor, buffer, size, offset), InjectReadFault(size, offset))
INTERCEPT(ssize_t, pread64, (int descriptor, void* buffer, size_t size, off64_t offset),
          (descriptor, buffer, size, offset), InjectReadFault(size, offset))
INTERCEPT(ssize_t, pwrite, (int descriptor, const void* buffer, size_t size, off_t offset),
          (descriptor, buffer, size, offset), InjectWriteFault(size))
INTERCEPT(ssize_t, pwritev2,
          (int descriptor, const struct iovec* vectors, int count, off_t offset, int flags),
          (descriptor, vectors, count, offset, flags),
          InjectVectorWriteFault(vectors, count, flags))
INTERCEPT(ssize_t, pwritev64v2,
          (int descriptor, const struct iovec* vectors, int count, off64_t offset, int flags),
          (descriptor, vectors, count, offset, flags),
          InjectVectorWriteFault(vectors, count, flags))
INTERCEPT(int, fdatasync, (int descriptor), (descriptor), InjectSyncFault())
INTERCEPT(int, fsync, (int descriptor), (descriptor), InjectSyncFault())

static bool DelaysWrites(void) {
  return fault->write_delay_ms || fault->max_jitter_ms || fault->bytes_per_s || fault->is_hung;
}

// Linux AIO has no libc functions. A slow disk refuses a submission, as a congested device does
// with RWF_NOWAIT, so that pwritev2 delays the write. A failing disk reports EIO as its completion.
long syscall(long number, ...) {
  static __typeof__(syscall)* _Atomic next_function;
  if (next_function == NULL) next_function = dlsym(RTLD_NEXT, "syscall");
  while (number == SYS_io_submit && fault->blocks_aio_submissions) usleep(kHangPollIntervalUs);
  if (number == SYS_io_submit && DelaysWrites()) {
    errno = EAGAIN;
    return -1;
  }
  long arguments[kMaxSyscallArgumentCount];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < kMaxSyscallArgumentCount; ++index)
    arguments[index] = va_arg(list, long);
  va_end(list);
  const long result = next_function(number, arguments[0], arguments[1], arguments[2], arguments[3],
                                    arguments[4], arguments[5]);
  if (number == SYS_io_getevents && (fault->fails_writes || fault->fails_syncs)) {
    for (long index = 0; index < result; ++index)
      ((struct io_event*)arguments[3])[index].res = -GetErrorNumber();
  }
  return result;
}
