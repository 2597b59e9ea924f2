// Prints and acknowledges a consumer's records of some types, with paths, until it is stopped.
//   cc print_paths.c $(pkg-config --cflags --libs epochfs) && ./a.out epochfs.toml NAME write
#include <epochfs/epochfs.h>
#include <err.h>
#include <stdio.h>
#include <stdlib.h>

static void exit_on_error(int result) {
  if (result < 0) errx(EXIT_FAILURE, "%s", epochfs_get_error_message());
}

static void print_lines(epochfs_bytes lines) { fwrite(lines.data, 1, lines.length, stdout); }

int main(int argc, char** argv) {
  if (argc != 4) errx(EXIT_FAILURE, "expected the arguments CONFIG CONSUMER TYPES");
  epochfs_feed* feed;
  exit_on_error(epochfs_feed_connect(argv[1], &feed));
  const epochfs_feed_reader_options options = {.should_add_paths = 1, .types = argv[3]};
  epochfs_feed_reader* reader;
  exit_on_error(epochfs_feed_open_reader_with_options(feed, argv[2], &options, &reader));
  while (1) {
    exit_on_error(epochfs_feed_read_batch(reader, 1000, print_lines, NULL));
    if (fflush(stdout) != 0 || ferror(stdout)) err(EXIT_FAILURE, "standard output");
    uint32_t shard;
    const uint64_t cursor = epochfs_feed_get_batch_cursor(reader, &shard);
    if (cursor != 0) exit_on_error(epochfs_feed_acknowledge(feed, argv[2], shard, cursor));
  }
}
