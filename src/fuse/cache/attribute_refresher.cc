#include "fuse/cache/attribute_refresher.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "fuse/caller/caller.h"
#include "fuse/caller/process_mappings.h"
#include "protocol/limits.h"

namespace epochfs::fuse {
namespace {

using Outcome = AttributeRefresher::Outcome;

constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 50ms;
constexpr int kMaxFetchCount = 100;

std::string GetDescriptorPath(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

// Unlike a path in the mount, this and VisitFilesOfThread need no lock of a directory.
FileDescriptor OpenByNodeId(const std::string& mount_point, dev_t device, KernelNode node) {
  const FileDescriptor root(open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const Result<FileIdentity> identity = ReadFileIdentity(GetDescriptorPath(root));
  if (!identity || identity->device != device) return {};
  const NodeHandle handle{
      .words = {static_cast<uint32_t>(node.id >> 32), static_cast<uint32_t>(node.id), 0}};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_open_by_handle_at, root.get(), &handle, O_PATH | O_CLOEXEC)));
}

// After an eviction, the thread's descriptors can refer to several nodes of the file.
void VisitFilesOfThread(pid_t thread_id, dev_t device, InodeId inode,
                        const std::function<void(const FileDescriptor&)>& visit_file) {
  const auto is_file = [&](const std::string& path) {
    const Result<FileIdentity> file = ReadFileIdentity(path);
    return file && file->device == device && file->inode_number == ToInteger(inode);
  };
  for (const auto& link : ListProcEntries(fmt::format("/proc/{}/fd", thread_id))) {
    if (!is_file(link)) continue;
    // The thread can replace its descriptor, but not this one.
    const FileDescriptor file(open(link.c_str(), O_PATH | O_CLOEXEC));
    if (!is_file(GetDescriptorPath(file))) continue;
    visit_file(file);
  }
}

Outcome FetchUntilCached(const FileDescriptor& file) {
  struct statx attributes{};
  const auto read_attributes = [&](int flags) {
    return statx(file.get(), "", AT_EMPTY_PATH | flags, STATX_BASIC_STATS, &attributes) == 0;
  };
  const auto get_size_and_owner = [&] {
    return std::tuple(attributes.stx_size, attributes.stx_uid, attributes.stx_gid);
  };
  for (int count = 0; count < kMaxFetchCount; ++count) {
    if (!read_attributes(AT_STATX_FORCE_SYNC)) return Outcome::kFailed;
    const auto size_and_owner = get_size_and_owner();
    if (read_attributes(AT_STATX_DONT_SYNC) && get_size_and_owner() == size_and_owner)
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

void AttributeRefresher::SetMount(std::string mount_point, dev_t device) {
  mount_point_ = std::move(mount_point);
  device_ = device;
}

Task<Outcome> AttributeRefresher::RefreshAttributes(Target target,
                                                    KnownAttributesGetter get_attributes) {
  if (is_stopped_) co_return Outcome::kCached;
  const auto job = std::make_shared<Job>();
  const auto refresh =
      refreshes_.insert(refreshes_.end(), {target.node.inode(), job, std::move(get_attributes)});
  const absl::Cleanup remove_refresh = [&] { refreshes_.erase(refresh); };
  jobs_.Spawn([this, job, target = std::move(target)]() -> Task<> {
    const auto entry = running_jobs_.emplace(target.node.inode(), job);
    co_await workers_.RunOnWorker([this, job, target] { RunJob(*job, target); });
    running_jobs_.erase(entry);
    job->ended.Set();
  });
  const auto outcome = co_await RunUntil(WaitUntilBlocked(*job), job->ended.Wait());
  co_return outcome.value_or(job->outcome.load());
}

Task<> AttributeRefresher::WaitForEarlierJobs(InodeId inode) {
  std::vector<std::shared_ptr<Job>> jobs;
  for (auto [entry, end] = running_jobs_.equal_range(inode); entry != end; ++entry)
    jobs.push_back(entry->second);
  for (const std::shared_ptr<Job>& job : jobs) co_await job->ended.Wait();
}

std::optional<pb::Attributes> AttributeRefresher::FindReply(pid_t thread_id, InodeId inode) const {
  if (thread_id == 0) return std::nullopt;
  for (const Refresh& refresh : refreshes_) {
    if (refresh.inode != inode || refresh.job->thread_id != thread_id || !refresh.get_attributes)
      continue;
    KnownAttributes known = refresh.get_attributes();
    if (known.includes_own_writes) return std::move(known.attributes);
  }
  return std::nullopt;
}

Task<bool> AttributeRefresher::ProbeInodeLock(KernelNode node, std::vector<pid_t> thread_ids) {
  if (is_stopped_) co_return false;
  const auto is_acquired = std::make_shared<bool>(false);
  const auto ended = std::make_shared<Event>();
  jobs_.Spawn([=, this]() -> Task<> {
    co_await workers_.RunOnWorker([=, this] { *is_acquired = RunLockProbe(node, thread_ids); });
    ended->Set();
  });
  co_await ended->Wait();
  co_return *is_acquired;
}

bool AttributeRefresher::RunLockProbe(KernelNode node, const std::vector<pid_t>& thread_ids) const {
  bool is_acquired = TryAcquireInodeLock(OpenNode(node));
  for (const pid_t thread_id : thread_ids) {
    if (is_acquired) break;
    VisitFilesOfThread(thread_id, device_, node.inode(), [&](const FileDescriptor& file) {
      is_acquired |= TryAcquireInodeLock(file);
    });
  }
  const std::string path = GetInodePath(mount_point_, node);
  return is_acquired || TryAcquireInodeLock(FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC)));
}

Task<> AttributeRefresher::Stop() {
  is_stopped_ = true;
  co_await jobs_.Join();
}

FileDescriptor AttributeRefresher::OpenNode(KernelNode node) const {
  return OpenByNodeId(mount_point_, device_, node);
}

void AttributeRefresher::RunJob(Job& job, const Target& target) const {
  job.thread_id = gettid();
  const absl::Cleanup clear_thread_id = [&] { job.thread_id = 0; };
  const auto fetch_attributes = [&](const FileDescriptor& file) {
    job.is_fetching = true;
    job.outcome = FetchUntilCached(file);
    job.is_fetching = false;
  };
  FileDescriptor file = OpenByNodeId(mount_point_, device_, target.node);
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
Task<Outcome> AttributeRefresher::WaitUntilBlocked(const Job& job) {
  Duration lock_wait_duration{};
  for (Duration interval = kMinPollInterval; lock_wait_duration < kRootLockTimeout;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await runtime_.Sleep(interval);
    const pid_t thread_id = job.thread_id;
    if (job.is_fetching && IsBlockedOnPage(thread_id)) co_return Outcome::kCached;
    if (job.is_resolving_path && IsInUninterruptibleSleepOrExited(thread_id))
      lock_wait_duration += interval;
  }
  co_return Outcome::kFailed;
}

}  // namespace epochfs::fuse
