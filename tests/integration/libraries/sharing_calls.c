// Usage: sharing_calls CONFIG. Uses ACLs, a quota and the feed's selection from C. The directory
// /limited has a quota of 1000 bytes and 1 file.
#include <assert.h>
#include <epochfs/epochfs.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <stdio.h>
#include <string.h>

enum { kMaxShardCount = 16, kWorkerCount = 2 };
static const char kConsumer[] = "sharing-calls";
static const struct {
  struct posix_acl_xattr_header header;
  struct posix_acl_xattr_entry entries[5];
} kAcl = {{POSIX_ACL_XATTR_VERSION},
          {{ACL_USER_OBJ, 6, ACL_UNDEFINED_ID},
           {ACL_USER, 4, 1234},
           {ACL_GROUP_OBJ, 0, ACL_UNDEFINED_ID},
           {ACL_MASK, 4, ACL_UNDEFINED_ID},
           {ACL_OTHER, 0, ACL_UNDEFINED_ID}}};

static void compare_acl(epochfs_bytes value) {
  *(int*)value.context = value.length == sizeof(kAcl) && !memcmp(value.data, &kAcl, value.length);
}

static void print_lines(epochfs_bytes lines) { fwrite(lines.data, 1, lines.length, stdout); }

static void change_files(const char* config_path) {
  epochfs_client* client;
  assert(epochfs_connect(config_path, &client) == 0);
  assert(epochfs_setxattr(client, "/limited", "system.posix_acl_default", &kAcl, sizeof(kAcl), 0) ==
         0);
  const int64_t file = epochfs_open(client, "/limited/file", O_WRONLY | O_CREAT, 0666);
  int is_inherited = 0;
  assert(epochfs_getxattr(client, "/limited/file", "system.posix_acl_access", compare_acl,
                          &is_inherited) == 0);
  assert(is_inherited);

  const char data[600] = {0};
  assert(epochfs_write(client, file, data, sizeof(data), EPOCHFS_APPEND) == 0);
  assert(epochfs_write(client, file, data, sizeof(data), EPOCHFS_APPEND) == -EDQUOT);
  assert(epochfs_mkdir(client, "/limited/directory", 0755) == -EDQUOT);
  epochfs_attributes attributes;
  assert(epochfs_fstat(client, file, &attributes) == 0);
  assert(attributes.size == sizeof(data) && (attributes.mode & 0777) == 0640);
  assert(epochfs_open(client, "/unselected", O_WRONLY | O_CREAT, 0666) > 0);
  epochfs_disconnect(client);
}

// Prints the selected records of one worker, from options->cursors through `last_records`.
static void print_records(epochfs_feed* feed, const epochfs_feed_reader_options* options,
                          const uint64_t* last_records) {
  epochfs_feed_reader* reader;
  assert(epochfs_feed_open_reader_with_options(feed, kConsumer, options, &reader) == 0);
  uint64_t cursors[kMaxShardCount];
  memcpy(cursors, options->cursors, sizeof(cursors));
  for (uint32_t shard = options->worker_index; shard < options->cursor_count;
       shard += kWorkerCount) {
    while (cursors[shard] < last_records[shard]) {
      assert(epochfs_feed_read_batch(reader, 1000, print_lines, NULL) >= 0);
      uint32_t batch_shard;
      const uint64_t cursor = epochfs_feed_get_batch_cursor(reader, &batch_shard);
      if (cursor == 0) continue;
      assert(batch_shard % kWorkerCount == options->worker_index && cursor > cursors[batch_shard]);
      cursors[batch_shard] = cursor;
    }
  }
  epochfs_feed_close_reader(reader);
}

int main(int argc, char** argv) {
  epochfs_feed* feed;
  assert(argc == 2 && epochfs_feed_connect(argv[1], &feed) == 0);
  assert(epochfs_feed_register(feed, kConsumer) == 0);
  const int shard_count = epochfs_feed_get_shard_count(feed);
  uint64_t cursors[kMaxShardCount] = {0};
  assert(epochfs_feed_get_last_records(feed, cursors) == 0);
  change_files(argv[1]);

  uint64_t last_records[kMaxShardCount] = {0, UINT64_MAX};
  assert(epochfs_feed_list_last_records(feed, last_records, 1) == shard_count);
  assert(last_records[1] == UINT64_MAX);
  assert(epochfs_feed_list_last_records(feed, last_records, kMaxShardCount) == shard_count);
  epochfs_feed_reader_options options = {.cursors = cursors,
                                         .cursor_count = shard_count,
                                         .worker_count = kWorkerCount,
                                         .under = "/limited",
                                         .types = "create,write"};
  for (; options.worker_index < kWorkerCount; ++options.worker_index) {
    print_records(feed, &options, last_records);
  }

  const epochfs_feed_reader_options invalid_options[] = {
      options,
      {.under = "/a/.."},
      {.types = "close"},
      {.cursors = cursors, .cursor_count = kMaxShardCount}};
  for (size_t index = 0; index < sizeof(invalid_options) / sizeof(options); ++index) {
    epochfs_feed_reader* reader;
    assert(epochfs_feed_open_reader_with_options(feed, kConsumer, &invalid_options[index],
                                                 &reader) == -EINVAL);
  }
  assert(epochfs_feed_deregister(feed, kConsumer) == 0);
  epochfs_feed_disconnect(feed);
}
