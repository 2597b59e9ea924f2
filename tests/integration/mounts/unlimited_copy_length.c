// A preloaded library. It gives each FUSE_COPY_FILE_RANGE request of a mount the length
// COPY_LENGTH, as a kernel before 6.17 passes it on from the caller.
#define _GNU_SOURCE
#include <linux/fuse.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int descriptor, void* buffer, size_t capacity) {
  const ssize_t size = syscall(SYS_read, descriptor, buffer, capacity);
  struct fuse_in_header* header = buffer;
  struct fuse_copy_file_range_in* copy = (void*)(header + 1);
  if (size == sizeof(*header) + sizeof(*copy) && header->len == size &&
      header->opcode == FUSE_COPY_FILE_RANGE) {
    copy->len = strtoull(getenv("COPY_LENGTH"), NULL, 10);
  }
  return size;
}
