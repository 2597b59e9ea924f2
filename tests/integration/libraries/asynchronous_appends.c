// Usage: asynchronous_appends CONFIG. Disconnects while 1,000 appends are in progress.
#include <assert.h>
#include <epochfs/epochfs.h>
#include <errno.h>
#include <fcntl.h>

enum { kAppendCount = 1000 };
static int completion_count;

static void count_completion(void* client, int64_t offset) {
  assert(offset >= 0);
  assert(epochfs_mkdir(client, "/refused", 0755) == -EDEADLK);
  ++completion_count;
}

int main(int argc, char** argv) {
  epochfs_client* client;
  assert(argc == 2 && epochfs_connect(argv[1], &client) == 0);
  const int64_t file = epochfs_open(client, "/appends", O_WRONLY | O_CREAT, 0644);
  for (int index = 0; index < kAppendCount; ++index) {
    epochfs_write_async(client, file, &index, sizeof(index), EPOCHFS_APPEND, count_completion,
                        client);
  }
  epochfs_disconnect(client);
  assert(completion_count == kAppendCount);
}
