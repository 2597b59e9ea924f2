#include "client/snapshots/node_queries.h"
#include "fuse/ops/listing_budget.h"
#include "fuse/ops/operations.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {

// An open directory.
struct DirectoryStream {
  DirectoryStream(ListingBudget& budget, InodeId directory) : page(budget), directory(directory) {}

  ListingBudget::Page page;
  uint64_t last_returned_cookie = 0;
  InodeId directory;
  // Set if the thread that opened the stream looks up entries between two reads, as `ls -l` does.
  // Prefetching costs two grants per entry, so a listing of names alone must not do it.
  bool should_prefetch = false;
};

namespace {

// Both kinds of handle are keys of MountState::abandoned_requests.
constexpr uint64_t kDirectoryHandleBit = uint64_t{1} << 63;

Task<Status> OpenDirectory(Request& request, KernelNode node, fuse_file_info* /*file_info*/) {
  MountState& mount = request.mount();
  fuse_file_info file_info{};
  file_info.fh = kDirectoryHandleBit | ++mount.last_directory_handle;
  if (request.Reply(fuse_reply_open, &file_info)) {
    const auto stream = std::make_shared<DirectoryStream>(mount.listing_budget, node.inode());
    mount.directory_streams.emplace(file_info.fh, stream);
    if (!node.is_snapshot()) mount.open_directories.emplace(file_info.fh, node);
    request.thread().directory_stream = stream;
  }
  co_return {};
}

Task<Status> CloseDirectory(Request& request, fuse_ino_t /*inode*/, fuse_file_info* file_info) {
  request.mount().directory_streams.erase(file_info->fh);
  request.mount().open_directories.erase(file_info->fh);
  co_return {};
}

Task<Result<DirectoryPage>> FetchPage(Request& request, KernelNode node, uint64_t cookie,
                                      bool should_prefetch) {
  // The kernel checked the permission at open, and a later chmod does not affect the descriptor.
  const Credentials caller = MakePrivilegedCredentials(request.caller().uid());
  InodeId directory = node.inode();
  Node source{.inode = directory};
  if (node.is_snapshot()) {
    source = request.mount().snapshot_nodes.GetNode(node);
    CO_ASSIGN_OR_RETURN(const auto attributes,
                        co_await request.client().snapshots().GetAttributes(source));
    directory = InodeId{attributes.inode()};
    should_prefetch = true;  // It needs no grants.
  }
  auto page =
      co_await ReadNodeDirectory(request.client(), caller, source,
                                 cookie > ListingPage::kDotDotOffset ? cookie : 0, should_prefetch);
  if (HasErrorCode(page, ErrorCode::kStale) && source.is_live())
    co_return DirectoryPage{.is_end = true};
  if (page && cookie < ListingPage::kDotDotOffset) {
    page->entries.insert(page->entries.begin(),
                         {{".", directory, S_IFDIR, ListingPage::kDotOffset},
                          {"..", page->parent, S_IFDIR, ListingPage::kDotDotOffset}});
  }
  co_return page;
}

Task<Status> ReadDirectory(Request& request, KernelNode node, size_t buffer_size, uint64_t cookie,
                           fuse_file_info* file_info) {
  const std::shared_ptr<DirectoryStream> stream =
      request.mount().directory_streams.at(file_info->fh);
  if (!stream->page.CoversOffset(cookie)) {
    CO_ASSIGN_OR_RETURN(DirectoryPage page,
                        co_await FetchPage(request, node, stream->page.GetFetchCookie(cookie),
                                           stream->should_prefetch));
    cookie = stream->page.Replace(cookie, std::move(page));
  }
  const MutableBytes buffer(buffer_size);
  size_t used_size = 0;
  for (const DirectoryPage::Entry& entry : stream->page.GetEntriesAfter(cookie)) {
    struct stat values{};
    values.st_ino = ToInteger(entry.inode);
    values.st_mode = entry.file_type;
    const size_t entry_size =
        fuse_add_direntry(nullptr, buffer.data() + used_size, buffer_size - used_size,
                          entry.name.c_str(), &values, entry.cookie);
    if (entry_size > buffer_size - used_size) break;
    used_size += entry_size;
    stream->last_returned_cookie = entry.cookie;
  }
  request.Reply(fuse_reply_buf, buffer.data(), used_size);
  request.mount().listing_budget.RecordRead(stream->page,
                                            used_size > 0 ? stream->last_returned_cookie : cookie);
  co_return {};
}

}  // namespace

void RecordLookupDuringListing(Request& request, InodeId parent) {
  const std::shared_ptr<DirectoryStream> stream = request.thread().directory_stream.lock();
  if (!stream || stream->directory != parent) return;
  // The entries that the kernel has not read yet are fetched again, with their attributes.
  if (!std::exchange(stream->should_prefetch, true) &&
      !stream->page.GetEntriesAfter(stream->last_returned_cookie).empty()) {
    stream->page.Discard();
  }
}

void BindDirectoryOperations(fuse_lowlevel_ops& operations) {
  BindHandler<OpenDirectory>(operations.opendir, "opendir");
  BindHandler<ReadDirectory>(operations.readdir, "readdir");
  BindHandler<CloseDirectory>(operations.releasedir, "releasedir");
}

}  // namespace epochfs::fuse
