#include "fuse/cache/inode_updater.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/process_mappings.h"
#include "protocol/limits.h"

namespace epochfs::fuse {
namespace {

using Outcome = InodeUpdater::Outcome;

constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 50ms;
// Distinguishes the lock of a read from the brief ones of a fault or another drop.
constexpr Duration kMinPageReadLockDuration = 50ms;
// The kernel ignores a reply that another change of its inode has overtaken.
constexpr int kMaxFetchCount = 100;

std::string GetDescriptorPath(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

// After an eviction, the thread's descriptors can refer to several nodes of the file.
void VisitFilesOfThread(pid_t thread_id, dev_t device, InodeId inode,
                        const std::function<void(const FileDescriptor&)>& visit_file) {
  const auto is_file = [&](const std::string& path) {
    const Result<FileIdentity> file = ReadFileIdentity(path);
    return file && file->device == device && file->inode_number == ToInteger(inode);
  };
  auto links = ListProcEntries(fmt::format("/proc/{}/fd", thread_id));
  links.emplace_back(fmt::format("/proc/{}/cwd", thread_id));
  for (const auto& link : links) {
    if (!is_file(link)) continue;
    // The thread can replace its descriptor, but not this one.
    const FileDescriptor file(open(link.c_str(), O_PATH | O_CLOEXEC));
    if (!is_file(GetDescriptorPath(file))) continue;
    visit_file(file);
  }
}

bool ReadAttributes(const FileDescriptor& file, int flags, struct statx& attributes) {
  return statx(file.get(), "", AT_EMPTY_PATH | flags, STATX_BASIC_STATS, &attributes) == 0;
}

Outcome FetchUntilCached(const FileDescriptor& file, bool needs_size) {
  struct statx attributes{};
  const auto get_size_and_permissions = [&] {
    return std::tuple(needs_size ? attributes.stx_size : 0, attributes.stx_mode, attributes.stx_uid,
                      attributes.stx_gid);
  };
  for (int count = 0; count < kMaxFetchCount; ++count) {
    if (!ReadAttributes(file, AT_STATX_FORCE_SYNC, attributes)) return Outcome::kFailed;
    const auto size_and_permissions = get_size_and_permissions();
    if (ReadAttributes(file, AT_STATX_DONT_SYNC, attributes) &&
        get_size_and_permissions() == size_and_permissions)
      return Outcome::kCached;
  }
  const bool is_evicted = attributes.stx_size == kMaxFileSize;  // See KernelSizes::kEvictedSize.
  return is_evicted ? Outcome::kFailed : Outcome::kIgnored;
}

// The kernel takes the lock before it sends the request, which the mount refuses at once.
bool TryAcquireInodeLock(const FileDescriptor& file) {
  return file.is_valid() &&
         removexattr(GetDescriptorPath(file).c_str(), "system.epochfs_lock_probe") != 0 &&
         errno == EOPNOTSUPP;
}

}  // namespace

void InodeUpdater::SetMount(std::string mount_point, dev_t device) {
  mount_point_ = std::move(mount_point);
  device_ = device;
}

Task<> InodeUpdater::DropAllPages(KernelNode node) {
  return drops_.RunCall([this, node] { session_.InvalidatePages(node); });
}

Task<> InodeUpdater::DropPage(KernelNode node, uint64_t offset) {
  return RunUntilBlocked([=, this] { session_.InvalidatePages(node, offset, /*length=*/1); },
                         kMinPageReadLockDuration);
}

Task<> InodeUpdater::RaiseSize(KernelNode node, uint64_t size) {
  return RunUntilBlocked([=, this] { session_.RaiseSize(node, size); }, kMinPollInterval);
}

Task<> InodeUpdater::RunUntilBlocked(std::move_only_function<void()> notify_kernel,
                                     Duration poll_interval) {
  const auto call = notifications_.StartCall(std::move(notify_kernel));
  while (!co_await RunUntil(call->ended.Wait(), runtime_.Sleep(poll_interval))) {
    if (GetProcInspector().IsBlockedOnPage(call->thread_id)) break;
    poll_interval = std::min(2 * poll_interval, kMaxPollInterval);
  }
}

Task<> InodeUpdater::RefreshSize(KernelNode node, std::vector<pid_t> thread_ids, std::string path) {
  if (path.empty()) path = GetInodePath(node);
  co_await RefreshAttributes({node, std::move(thread_ids), std::move(path)}, nullptr);
}

Task<Outcome> InodeUpdater::RefreshAttributes(Target target, KnownAttributesGetter get_attributes) {
  if (calls_.is_stopped()) co_return Outcome::kCached;
  const auto job = std::make_shared<Job>();
  const auto refresh =
      refreshes_.insert(refreshes_.end(), {target.node.inode(), job, std::move(get_attributes)});
  const absl::Cleanup remove_refresh = [&] { refreshes_.erase(refresh); };
  job->call = calls_.StartCall([this, job, target] { RunJob(*job, target); });
  jobs_.Spawn([this, job, inode = target.node.inode()]() -> Task<> {
    const auto entry = running_jobs_.emplace(inode, job);
    co_await job->call->ended.Wait();
    running_jobs_.erase(entry);
  });
  const auto outcome = co_await RunUntil(WaitUntilBlocked(*job), job->call->ended.Wait());
  co_return outcome.value_or(job->outcome.load());
}

Task<> InodeUpdater::WaitForEarlierJobs(InodeId inode) {
  std::vector<std::shared_ptr<Job>> jobs;
  for (auto [entry, end] = running_jobs_.equal_range(inode); entry != end; ++entry)
    jobs.push_back(entry->second);
  for (const std::shared_ptr<Job>& job : jobs) co_await job->call->ended.Wait();
}

bool InodeUpdater::IsRefreshing(pid_t thread_id) const {
  return thread_id != 0 && std::ranges::any_of(refreshes_, [&](const Refresh& refresh) {
           return refresh.job->call->thread_id == thread_id;
         });
}

std::optional<pb::Attributes> InodeUpdater::FindReply(pid_t thread_id, InodeId inode) const {
  if (thread_id == 0) return std::nullopt;
  for (const Refresh& refresh : refreshes_) {
    if (refresh.inode != inode || refresh.job->call->thread_id != thread_id ||
        !refresh.get_attributes)
      continue;
    KnownAttributes known = refresh.get_attributes();
    if (known.includes_own_writes) return std::move(known.attributes);
  }
  return std::nullopt;
}

Task<bool> InodeUpdater::ProbeInodeLock(KernelNode node, std::vector<pid_t> thread_ids) {
  const auto is_acquired = std::make_shared<bool>(false);
  co_await calls_.RunCall([=, this] { *is_acquired = RunLockProbe(node, thread_ids); });
  co_return *is_acquired;
}

bool InodeUpdater::RunLockProbe(KernelNode node, const std::vector<pid_t>& thread_ids) const {
  bool is_acquired = TryAcquireInodeLock(OpenNode(node));
  for (const pid_t thread_id : thread_ids) {
    if (is_acquired) break;
    VisitFilesOfThread(thread_id, device_, node.inode(), [&](const FileDescriptor& file) {
      is_acquired |= TryAcquireInodeLock(file);
    });
  }
  const std::string path = GetInodePath(node);
  return is_acquired || TryAcquireInodeLock(FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC)));
}

Task<> InodeUpdater::RaiseLinkCount(KernelNode node, uint32_t min_link_count) {
  return calls_.RunCall([=, this] {
    const FileDescriptor file = OpenNode(node);
    struct statx cached{};
    for (int count = 0; count < kMaxFetchCount && cached.stx_nlink < min_link_count; ++count) {
      if (!ReadAttributes(file, AT_STATX_FORCE_SYNC, cached) ||
          !ReadAttributes(file, AT_STATX_DONT_SYNC, cached)) {
        return;
      }
    }
  });
}

Task<> InodeUpdater::Stop() {
  for (BlockingCalls* calls : {&calls_, &drops_, &notifications_}) co_await calls->Stop();
}

// Unlike a path in the mount, this and VisitFilesOfThread need no lock of a directory.
FileDescriptor InodeUpdater::OpenNode(KernelNode node) const {
  const NodeHandle handle{
      .words = {static_cast<uint32_t>(node.id >> 32), static_cast<uint32_t>(node.id), 0}};
  const auto try_open = [&]() -> FileDescriptor {
    const FileDescriptor root(open(mount_point_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!root.is_valid()) return {};
    const Result<FileIdentity> identity = ReadFileIdentity(GetDescriptorPath(root));
    if (!identity || identity->device != device_) return {};
    return FileDescriptor(
        static_cast<int>(syscall(SYS_open_by_handle_at, root.get(), &handle, O_PATH | O_CLOEXEC)));
  };
  while (true) {
    errno = 0;
    FileDescriptor file = try_open();
    if (file.is_valid() || errno != EMFILE || calls_.is_stopped()) return file;
    std::this_thread::sleep_for(kMaxPollInterval);
  }
}

void InodeUpdater::RunJob(Job& job, const Target& target) const {
  const auto fetch_attributes = [&](const FileDescriptor& file) {
    job.is_fetching = true;
    job.outcome = FetchUntilCached(file, target.needs_size);
    job.is_fetching = false;
  };
  FileDescriptor file = OpenNode(target.node);
  if (!file.is_valid()) {
    std::vector<pid_t> thread_ids = target.thread_ids;
    if (target.should_search_all_processes)
      std::ranges::copy(ListProcessIds(), std::back_inserter(thread_ids));
    for (const pid_t thread_id : thread_ids) {
      VisitFilesOfThread(thread_id, device_, target.node.inode(), fetch_attributes);
      if (job.outcome != Outcome::kFailed) return;
    }
    job.is_fetching = true;  // The lookup stores the attributes too.
    job.is_resolving_path = true;
    file = FileDescriptor(open(target.path.c_str(), O_PATH | O_CLOEXEC));
    const bool is_unreachable = errno == ENOENT || errno == EACCES;
    job.is_resolving_path = false;
    if (!file.is_valid()) {
      if (is_unreachable && target.should_search_all_processes) job.outcome = Outcome::kCached;
      return;
    }
  }
  fetch_attributes(file);
}

// The kernel stores the attributes before it locks any page in order to drop it. The sum of the
// intervals omits a pause of this process.
Task<Outcome> InodeUpdater::WaitUntilBlocked(const Job& job) {
  Duration lock_wait_duration{};
  for (Duration interval = kMinPollInterval; lock_wait_duration < kRootLockTimeout;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await runtime_.Sleep(interval);
    const pid_t thread_id = job.call->thread_id;
    if (job.is_fetching && GetProcInspector().IsBlockedOnPage(thread_id))
      co_return Outcome::kCached;
    if (job.is_resolving_path &&
        GetProcInspector().HasStateOrExited(thread_id, ThreadState::kUninterruptible))
      lock_wait_duration += interval;
  }
  co_return Outcome::kFailed;
}

}  // namespace epochfs::fuse
