// A model of the kernel's page cache, which calls a real PageCache as the request handlers do.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <map>
#include <set>

#include "fuse/pages/page_cache.h"
#include "support/client_files.h"

namespace epochfs::fuse {

inline const uint64_t kPageSize = getpagesize();

// The pages of one inode. A read locks its page until the reply, and a drop waits for that lock.
class FakePages {
 public:
  using Reader = std::function<Task<Result<BytesList>>(uint64_t offset)>;
  using Writer = std::function<Task<>(uint64_t offset, Bytes data)>;
  struct Page {
    std::string content;
    bool is_dirty = false;
  };

  explicit FakePages(Runtime& runtime) : runtime_(runtime) {}

  // The result is valid until the next suspension.
  Task<Result<Page*>> GetPage(uint64_t offset, Reader read_page) {
    const uint64_t start = offset - (offset % kPageSize);
    co_await LockPage(start);
    Result<BytesList> data;
    if (!pages_.contains(start)) {
      data = co_await read_page(start);
      if (data) pages_[start].content = Concatenate(*data).view();
    }
    UnlockPage(start);
    CO_RETURN_IF_ERROR(data);
    co_return &pages_.at(start);
  }
  Task<> WriteBack(PageSet pages, bool should_drop) {
    co_await runtime_.Sleep(50us);
    std::set<uint64_t> offsets = locked_offsets_;
    for (const auto& [offset, page] : pages_) offsets.insert(offset);
    for (const uint64_t offset : offsets) {
      if (!boost::icl::contains(pages, offset)) continue;
      if (!should_drop && !pages_.contains(offset)) continue;
      co_await LockPage(offset);
      if (pages_.contains(offset) && std::exchange(pages_[offset].is_dirty, false))
        co_await write_page(offset, Bytes::Copy(pages_[offset].content));
      if (should_drop) pages_.erase(offset);
      UnlockPage(offset);
    }
  }
  // As under memory pressure, without a request.
  void ReclaimCleanPages() {
    std::erase_if(pages_, [&](const auto& entry) {
      return !entry.second.is_dirty && !locked_offsets_.contains(entry.first);
    });
  }
  bool HasPage(uint64_t offset) const { return pages_.contains(offset); }

  Writer write_page;

 private:
  Task<> LockPage(uint64_t offset) {
    while (!locked_offsets_.insert(offset).second) co_await unlocked_.Wait();
  }
  void UnlockPage(uint64_t offset) {
    locked_offsets_.erase(offset);
    unlocked_.NotifyAll();
  }

  Runtime& runtime_;
  std::map<uint64_t, Page> pages_;
  std::set<uint64_t> locked_offsets_;
  Condition unlocked_;
};

// A mount that uses one file.
class FakeMount final : KernelChannel, MappingScanner, KernelCacheObserver {
 public:
  FakeMount(Runtime& runtime, Client& client) : runtime_(runtime), client_(client) {
    client_.SetKernelCacheObserver(this);
  }
  FakeMount(const FakeMount&) = delete;
  ~FakeMount() override { client_.SetKernelCacheObserver(nullptr); }

  PageCache& cache() { return cache_; }
  // Of the drop for another client's change.
  void set_drop_delay(Duration delay) { drop_delay_ = delay; }
  FakePages& hidden_pages() { return hidden_pages_; }
  FakePages& visible_pages() { return visible_pages_; }

  Task<Result<FileHandle>> Open(int flags, Duration hidden_open_delay = 0s) {
    CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(client_, "file", flags));
    inode_ = *client_.GetInodeId(file);
    cache_.RecordOpen(ToInteger(inode_), file, flags);
    CO_RETURN_IF_ERROR(co_await cache_.PrepareOpenReply(file, /*thread_id=*/0));
    if (hidden_open_delay > 0s) co_await runtime_.Sleep(hidden_open_delay);
    CHECK(cache_.RecordHiddenOpen(kHiddenNodeId, /*thread_id=*/0) == file, "file={}", file);
    if (flags == O_RDWR) {
      hidden_pages_.write_page = [this, file](uint64_t offset, Bytes data) -> Task<> {
        co_await cache_.WriteBack(file, offset, std::move(data), [](const Status&) {});
      };
    }
    co_return file;
  }

  void Close(FileHandle file) {
    cache_.RecordClose(file);
    std::ignore = client_.Close(file);
  }

  // An error stands for SIGBUS.
  Task<Result<char>> LoadByte(FileHandle file, uint64_t offset) {
    CO_ASSIGN_OR_RETURN(const FakePages::Page* page, co_await FaultPage(file, offset));
    co_return page->content.at(offset % kPageSize);
  }
  Task<Status> StoreByte(FileHandle file, uint64_t offset, char value) {
    CO_ASSIGN_OR_RETURN(FakePages::Page* const page, co_await FaultPage(file, offset));
    page->content.at(offset % kPageSize) = value;
    page->is_dirty = true;
    co_return {};
  }
  // As sendfile does.
  Task<Result<char>> CopyByte(FileHandle file, uint64_t offset) {
    const auto read_page = [&](uint64_t start) -> Task<Result<BytesList>> {
      co_await runtime_.Sleep(kRequestDelay);
      co_return co_await cache_.ReadVisiblePages(
          file, start, kPageSize, [&] { return client_.Read(file, start, kPageSize); },
          [] { return false; });
    };
    CO_ASSIGN_OR_RETURN(const FakePages::Page* page,
                        co_await visible_pages_.GetPage(offset, read_page));
    co_return page->content.at(offset % kPageSize);
  }
  Task<Result<char>> ReadByte(FileHandle file, uint64_t offset) {
    CO_RETURN_IF_ERROR(co_await cache_.WriteBackStores(inode_, offset, 1));
    CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client_, file, offset, 1));
    CO_RETURN_IF_ERROR(co_await cache_.PrepareReadReply(inode_));
    co_return content.at(0);
  }
  Task<Result<uint64_t>> StatSize() {
    CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await client_.GetAttributes(inode_));
    co_await cache_.PrepareSizeReply(inode_, attributes.size());
    co_return attributes.size();
  }
  Task<Status> WriteByte(FileHandle file, uint64_t offset, char value) {
    CO_ASSIGN_OR_RETURN(const auto change, co_await cache_.BeginChange(file, offset, 1));
    CO_RETURN_IF_ERROR(co_await client_.Write(file, offset, Bytes::Copy({&value, 1})));
    co_return {};
  }
  // The change reaches the client only after `delay`.
  Task<Status> Truncate(InodeId inode, uint64_t size, Duration delay = 0s) {
    CO_ASSIGN_OR_RETURN(const auto change, co_await cache_.BeginTruncation(inode, size));
    co_await runtime_.Sleep(delay);
    pb::AttributeChanges changes;
    changes.set_size(size);
    CO_RETURN_IF_ERROR(co_await client_.SetAttributes(GetSuperuser(), inode, changes));
    co_return {};
  }

 private:
  static constexpr uint64_t kHiddenNodeId = 2;
  // From the kernel's locking of a page to the arrival of its read.
  static constexpr Duration kRequestDelay = 100us;

  class FakeHiddenInode final : public HiddenInode {
   public:
    explicit FakeHiddenInode(FakeMount& mount) : mount_(mount) {}

    uint64_t node_id() const override { return kHiddenNodeId; }
    int backing_id() const override { return 1; }
    void MarkAsUsed() override {}
    Task<Result<std::shared_ptr<void>>> LimitSize() override { co_return nullptr; }
    Task<> DropPages(PageSet pages) override {
      return mount_.RunCall(mount_.hidden_pages_.WriteBack(pages, /*should_drop=*/true));
    }
    Task<> WaitForInodeLock() override { co_return; }
    Task<> ReceiveQueuedRequests() override { co_return; }
    Task<Status> OpenDescriptor() override { co_return {}; }
    void CloseDescriptor() override {}
    bool MayBeCached(PageRange /*range*/) const override { return true; }
    Task<> StartWriteback(PageSet /*pages*/) override { co_return; }
    Task<> WriteBackStores(PageRange range) override {
      return mount_.RunCall(mount_.hidden_pages_.WriteBack(PageSet(range), /*should_drop=*/false));
    }
    Task<References> ReferencePages(uint64_t /*offset*/, size_t /*length*/) override {
      co_return {};
    }
    void StartDiscardOfUnusedPages(PageRange /*range*/) override {}

   private:
    FakeMount& mount_;
  };

  Task<Result<FakePages::Page*>> FaultPage(FileHandle file, uint64_t offset) {
    return hidden_pages_.GetPage(offset, [this, file](uint64_t start) -> Task<Result<BytesList>> {
      co_await runtime_.Sleep(kRequestDelay);
      ThreadRecord thread(/*thread_id=*/0);
      co_return co_await cache_.ReadHiddenPages(file, start, kPageSize, thread,
                                                [] { return false; });
    });
  }
  // Like a system call on a worker, `call` continues if its caller is cancelled.
  Task<> RunCall(Task<> call) {
    const auto ended = std::make_shared<Event>();
    calls_.Spawn([call = std::move(call), ended]() mutable -> Task<> {
      co_await call;
      ended->Set();
    });
    co_await ended->Wait();
  }

  Task<Result<std::shared_ptr<HiddenInode>>> CreateHiddenInode() override {
    hidden_pages_.ReclaimCleanPages();  // They belong to the previous hidden inode.
    co_return std::make_shared<FakeHiddenInode>(*this);
  }
  Task<> DropVisiblePages(KernelNode /*node*/, PageSet pages) override {
    return RunCall(visible_pages_.WriteBack(pages, /*should_drop=*/true));
  }

  Task<bool> MayHaveWritableMapping(pid_t /*thread_id*/, InodeId /*inode*/) override {
    co_return true;
  }
  Task<std::optional<PagesByInode>> ScanForActiveReads(
      absl::flat_hash_set<pid_t> /*known_processes*/) override {
    co_return PagesByInode();
  }
  Task<> FindMappingProcesses(KernelNode /*node*/,
                              std::function<void(ProcessIdentity)> /*handle*/) override {
    co_return;
  }

  Task<> WaitForPageReads(InodeId /*inode*/) override { co_return; }
  Task<> DropPages(InodeId inode) override {
    if (drop_delay_ > 0s) co_await runtime_.Sleep(drop_delay_);
    co_await cache_.DropOutdatedPages(inode);
  }
  Task<> UpdateAttributes(InodeId /*inode*/, KnownAttributesGetter /*getter*/) override {
    co_return;
  }
  Task<> UpdateOwner(pb::Attributes /*attributes*/) override { co_return; }
  bool MayHaveOpenDirectoryOrFifo(ShardId /*shard_id*/) const override { return false; }

  Runtime& runtime_;
  Client& client_;
  InodeId inode_{};
  Duration drop_delay_{};
  FakePages hidden_pages_{runtime_};
  FakePages visible_pages_{runtime_};
  PageLeaseTable leases_;
  PageCache cache_{runtime_, client_, *this,
                   *this,    leases_, [](KernelNode, uint64_t) -> Task<> { co_return; }};
  TaskScope calls_;
};

}  // namespace epochfs::fuse
