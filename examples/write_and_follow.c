// Writes a file, reads it back asynchronously, and prints its record from the change feed.
//
//   cc write_and_follow.c $(pkg-config --cflags --libs epochfs) && ./a.out epochfs.toml
#include <epochfs/epochfs.h>
#include <fcntl.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>

static int64_t check_result(int64_t result) {
  if (result >= 0) return result;
  fprintf(stderr, "error: %s\n", epochfs_get_error_message());
  exit(EXIT_FAILURE);
}

static void finish_read(void* semaphore, int64_t result) {
  check_result(result);
  sem_post(semaphore);
}

static void print_bytes(epochfs_bytes bytes) { fwrite(bytes.data, 1, bytes.length, bytes.context); }

int main(int argc, char** argv) {
  const char* config_path = argc > 1 ? argv[1] : "epochfs.toml";
  epochfs_feed* feed;
  check_result(epochfs_feed_connect(config_path, &feed));
  check_result(epochfs_feed_register(feed, "example"));

  epochfs_client* client;
  check_result(epochfs_connect(config_path, &client));
  const int64_t file =
      check_result(epochfs_open(client, "/example.txt", O_RDWR | O_CREAT | O_EXCL, 0644));
  check_result(epochfs_write(client, file, "ACGT", 4, EPOCHFS_APPEND));

  char content[16] = "";
  sem_t read_finished;
  sem_init(&read_finished, 0, 0);
  epochfs_read_async(client, file, content, sizeof(content) - 1, 0, finish_read, &read_finished);
  sem_wait(&read_finished);
  puts(content);
  check_result(epochfs_close(client, file));
  check_result(epochfs_unlink(client, "/example.txt"));
  epochfs_disconnect(client);

  epochfs_feed_reader* reader;
  check_result(epochfs_feed_open_reader(feed, "example", NULL, &reader));
  check_result(epochfs_feed_read_batch(reader, 60000, print_bytes, stdout));
  epochfs_feed_close_reader(reader);
  check_result(epochfs_feed_deregister(feed, "example"));
  epochfs_feed_disconnect(feed);
  return EXIT_SUCCESS;
}
