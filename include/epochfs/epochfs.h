// The C API of EpochFS. Link with -lepochfs.
//
// A function with an integer result returns a negative errno value on failure, and otherwise 0
// unless its comment names another result. Calls block, and wait through failovers. Any number of
// threads may share a handle, but no call may overlap or follow the one that frees it. Handles do
// not survive fork(2).
//
// Paths are relative to the file system's root. Permissions are checked against the effective user
// and groups that the process had when it connected. No umask applies.
#pragma once

// NOLINTBEGIN: C has neither the naming rules nor the syntax of the C++ code.
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

// Describes the calling thread's latest failure. Valid until that thread's next call.
const char* epochfs_get_error_message(void);

typedef struct epochfs_bytes {
  const char* data;  // Valid until the visitor returns.
  size_t length;
  void* context;  // The argument that followed the visitor.
} epochfs_bytes;

// Receives a result of variable length, on the calling thread.
typedef void (*epochfs_bytes_visitor)(epochfs_bytes bytes);

// Returns nonzero to interrupt the call in progress.
typedef int (*epochfs_interrupt_check)(void* context);

// Makes the calling thread run `check`, which may be NULL, every 100 ms while it waits in a call.
// An interrupted call fails with EINTR. A write or another mutation may still take effect, later
// and completely, so it must not be repeated blindly. Calls that `check` makes are not interrupted.
void epochfs_set_interrupt_check(epochfs_interrupt_check check, void* context);

// Clients.

typedef struct epochfs_client epochfs_client;

// `config_path` is the cluster's epochfs.toml. The process must be able to read the client key.
int epochfs_connect(const char* config_path, epochfs_client** client);
// Waits for asynchronous operations, releases the client's files and locks, and frees it.
void epochfs_disconnect(epochfs_client* client);
// Returns the id that `epochfs client list` shows. It changes after an eviction.
int64_t epochfs_get_instance_id(epochfs_client* client);
int epochfs_get_space_usage(epochfs_client* client, uint64_t* total_bytes,
                            uint64_t* available_bytes);

// Attributes. The fields are those of stat(2); times are nanoseconds since 1970.

typedef struct epochfs_attributes {
  uint64_t inode;
  uint64_t size;
  int64_t atime_ns;
  int64_t mtime_ns;
  int64_t ctime_ns;
  uint32_t mode;
  uint32_t uid;
  uint32_t gid;
  uint32_t link_count;
} epochfs_attributes;

int epochfs_stat(epochfs_client* client, const char* path, epochfs_attributes* attributes);
int epochfs_lstat(epochfs_client* client, const char* path, epochfs_attributes* attributes);
int epochfs_chmod(epochfs_client* client, const char* path, uint32_t mode);
// A `uid` or `gid` of UINT32_MAX stays unchanged.
int epochfs_chown(epochfs_client* client, const char* path, uint32_t uid, uint32_t gid);
int epochfs_set_times(epochfs_client* client, const char* path, int64_t atime_ns, int64_t mtime_ns);

int epochfs_getxattr(epochfs_client* client, const char* path, const char* name,
                     epochfs_bytes_visitor visit_value, void* context);
int epochfs_listxattr(epochfs_client* client, const char* path, epochfs_bytes_visitor visit_name,
                      void* context);
// `flags` is 0, XATTR_CREATE or XATTR_REPLACE.
int epochfs_setxattr(epochfs_client* client, const char* path, const char* name, const void* value,
                     size_t length, int flags);
int epochfs_removexattr(epochfs_client* client, const char* path, const char* name);

// Names.

int epochfs_mkdir(epochfs_client* client, const char* path, uint32_t mode);
int epochfs_rmdir(epochfs_client* client, const char* path);
int epochfs_unlink(epochfs_client* client, const char* path);
// Removes `path` and the entries up to `max_depth` levels below it; UINT32_MAX removes all. It
// follows no symbolic link at or below `path`, not even one that replaces a directory meanwhile.
int epochfs_remove_tree(epochfs_client* client, const char* path, uint32_t max_depth);
// With a nonzero `is_no_replace`, fails with EEXIST if `new_path` exists.
int epochfs_rename(epochfs_client* client, const char* path, const char* new_path,
                   int is_no_replace);
// Atomically swaps two existing names of any types, as RENAME_EXCHANGE does.
int epochfs_exchange(epochfs_client* client, const char* path, const char* other_path);
int epochfs_link(epochfs_client* client, const char* path, const char* new_path);
int epochfs_symlink(epochfs_client* client, const char* target, const char* path);
int epochfs_readlink(epochfs_client* client, const char* path, epochfs_bytes_visitor visit_target,
                     void* context);
// Visits each name but "." and "..". A name that exists throughout the call is visited once.
int epochfs_list_directory(epochfs_client* client, const char* path,
                           epochfs_bytes_visitor visit_name, void* context);

typedef struct epochfs_entry {
  epochfs_attributes attributes;  // As from epochfs_lstat.
  char name[256];                 // Ends with NUL.
} epochfs_entry;

// The same with attributes, much faster than a call for each name. Each visit receives an array of
// epochfs_entry.
int epochfs_scan_directory(epochfs_client* client, const char* path,
                           epochfs_bytes_visitor visit_entries, void* context);

// Files.

// As the offset of a write, appends atomically.
#define EPOCHFS_APPEND UINT64_MAX

// Opens a regular file and returns its positive handle. `flags` is an access mode with any of
// O_CREAT, O_EXCL, O_TRUNC and O_NOFOLLOW. O_APPEND is refused: use EPOCHFS_APPEND.
// With O_TMPFILE, it creates a file without a name in the directory `path`.
int64_t epochfs_open(epochfs_client* client, const char* path, int flags, uint32_t mode);
// Adds the name `new_path` to an open file. Fails with ENOENT if the file has lost its last name,
// or was created with O_TMPFILE and O_EXCL.
int epochfs_flink(epochfs_client* client, int64_t file, const char* new_path);
// Also releases the handle's locks. If it is interrupted, that continues in the background.
int epochfs_close(epochfs_client* client, int64_t file);
int epochfs_fstat(epochfs_client* client, int64_t file, epochfs_attributes* attributes);
int epochfs_ftruncate(epochfs_client* client, int64_t file, uint64_t size);
// Returns the byte count, which is below `length` only at the end of the file.
int64_t epochfs_read(epochfs_client* client, int64_t file, void* buffer, size_t length,
                     uint64_t offset);
// Durably writes all of `data` or, on ENOSPC or EDQUOT, none of it. Returns its first offset.
int64_t epochfs_write(epochfs_client* client, int64_t file, const void* data, size_t length,
                      uint64_t offset);

// Receives the result of the matching blocking function, exactly once, on the client's own thread.
// It must not block: a blocking call on that client fails with EDEADLK.
typedef void (*epochfs_completion)(void* context, int64_t result);

// `buffer` must stay valid until `completion` runs.
void epochfs_read_async(epochfs_client* client, int64_t file, void* buffer, size_t length,
                        uint64_t offset, epochfs_completion completion, void* context);
// Copies `data` before it returns. A later unlock or epochfs_close of `file` keeps its locks until
// the write has ended. Before unlocking another handle, wait for `completion`.
void epochfs_write_async(epochfs_client* client, int64_t file, const void* data, size_t length,
                         uint64_t offset, epochfs_completion completion, void* context);

// Sets a byte range lock that the handle owns, like F_OFD_SETLK. `type` is F_RDLCK, F_WRLCK or
// F_UNLCK, and a `length` of 0 has no end. A conflict fails with EAGAIN unless `should_wait`.
int epochfs_set_lock(epochfs_client* client, int64_t file, int type, uint64_t offset,
                     uint64_t length, int should_wait);

// The change feed. A consumer belongs to the key that registered it: with another key, the calls
// that change it fail with EPERM.

typedef struct epochfs_feed epochfs_feed;
typedef struct epochfs_feed_reader epochfs_feed_reader;

// The process must be able to read the consumer key.
int epochfs_feed_connect(const char* config_path, epochfs_feed** feed);
// Close the readers first.
void epochfs_feed_disconnect(epochfs_feed* feed);
// Returns the number of shards at the time of connection, which is the length of the arrays of
// epochfs_feed_get_last_records and epochfs_feed_open_reader. Readers also deliver later shards.
int epochfs_feed_get_shard_count(epochfs_feed* feed);
// Stores the number of each shard's newest record. Records are numbered from 1 on each shard.
int epochfs_feed_get_last_records(epochfs_feed* feed, uint64_t* last_records);
// The same for the first `capacity` of the current shards. Returns the current number of shards.
int epochfs_feed_list_last_records(epochfs_feed* feed, uint64_t* last_records, uint32_t capacity);
// Registers `consumer` at each shard's next record, unless it exists.
int epochfs_feed_register(epochfs_feed* feed, const char* consumer);
int epochfs_feed_deregister(epochfs_feed* feed, const char* consumer);
// Durably releases the records of `shard` up to and including `through_record`. One connection
// at a time may acknowledge for a consumer: this waits up to 8 s for another to end, and then
// fails with EBUSY.
int epochfs_feed_acknowledge(epochfs_feed* feed, const char* consumer, uint32_t shard,
                             uint64_t through_record);

// Follows every shard, and delivers each record after those that it depends on. `cursors` holds
// each shard's last processed record. A cursor of 0, or NULL for all, starts at the first
// unacknowledged record. While the reader is open, no other connection can start to acknowledge
// its shards for `consumer`.
int epochfs_feed_open_reader(epochfs_feed* feed, const char* consumer, const uint64_t* cursors,
                             epochfs_feed_reader** reader);

// A field of 0 selects the default.
typedef struct epochfs_feed_reader_options {
  const uint64_t* cursors;  // As above, for the first `cursor_count` shards.
  uint32_t cursor_count;
  // Reads the shards whose number modulo worker_count is worker_index. A record that depends on
  // another worker's shard waits until that worker has acknowledged the dependency.
  uint32_t worker_index;
  uint32_t worker_count;
  uint32_t should_add_paths;  // Adds `path` and `new_path`, as of each change.
  const char* under;          // Selects the records of this subtree, and adds their paths.
  const char* types;          // Selects these record types, comma-separated.
} epochfs_feed_reader_options;
int epochfs_feed_open_reader_with_options(epochfs_feed* feed, const char* consumer,
                                          const epochfs_feed_reader_options* options,
                                          epochfs_feed_reader** reader);
void epochfs_feed_close_reader(epochfs_feed_reader* reader);
// Visits the next records of one shard, as one text in the JSON Lines format of `epochfs feed
// read`. Returns their count: 0 if none arrives within `timeout_ms`. A failure consumes nothing.
int epochfs_feed_read_batch(epochfs_feed_reader* reader, uint32_t timeout_ms,
                            epochfs_bytes_visitor visit_records, void* context);
// Returns the last record that the latest epochfs_feed_read_batch consumed, or 0 if there is none,
// and stores its shard. With `under` or `types`, acknowledge it even if no record was visited.
// That call may be another thread's, so threads that share a reader hold a mutex across both.
uint64_t epochfs_feed_get_batch_cursor(const epochfs_feed_reader* reader, uint32_t* shard);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
// NOLINTEND
