// Usage: calls_during_exit CONFIG. Uses the library after the exit handlers and destructors that
// its first use registers, as its own threads do in a program that never disconnects.
#include <assert.h>
#include <epochfs/epochfs.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>

static const char* config_path;

static void use_library(void) {
  epochfs_client* client;
  assert(epochfs_connect(config_path, &client) == 0);
  const int64_t file = epochfs_open(client, "/sparse", O_RDWR | O_CREAT, 0644);
  assert(epochfs_write(client, file, "x", 1, 4096) == 4096);
  int64_t hole = 1;
  assert(epochfs_read(client, file, &hole, sizeof(hole), 0) == sizeof(hole) && hole == 0);
  assert(epochfs_open(client, "/sparse", O_WRONLY | O_APPEND, 0) == -EINVAL);
  epochfs_disconnect(client);
  assert(strstr(epochfs_get_error_message(), "flags has O_APPEND") != NULL);
}

int main(int argc, char** argv) {
  assert(argc == 2);
  config_path = argv[1];
  atexit(use_library);
  use_library();
}
