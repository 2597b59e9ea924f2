// Usage: fork_during_logging CONFIG. Forks while the library's thread holds the logger's mutex.
// Requires a cluster that refuses connections, and EPOCHFS_LOG_LEVEL=debug.
#define _GNU_SOURCE
#include <assert.h>
#include <epochfs/epochfs.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static pid_t parent_id;
static atomic_bool has_logged;

static ssize_t write_log(void* context, const char* data, size_t length) {
  (void)context, (void)data;
  if (getpid() != parent_id) _exit(0);
  if (!atomic_exchange(&has_logged, 1)) usleep(500000);
  return (ssize_t)length;
}

static void* connect_client(void* config_path) {
  epochfs_client* client;
  epochfs_connect(config_path, &client);
  return NULL;
}

int main(int argc, char** argv) {
  parent_id = getpid();
  stderr = fopencookie(NULL, "w", (cookie_io_functions_t){.write = write_log});
  pthread_t thread;
  assert(argc == 2 && pthread_create(&thread, NULL, connect_client, argv[1]) == 0);
  while (!has_logged) usleep(1000);
  if (fork() == 0) {
    alarm(30);
    connect_client(argv[1]);
    _exit(1);
  }
  int status;
  _exit(wait(&status) < 0 || status != 0);
}
