#include "bench/backends/library_backend.h"

#include <algorithm>
#include <deque>

#include "bench/backends/library_file_system.h"
#include "bench/worker_loop.h"
#include "client/process_options.h"
#include "runtime/for_each.h"

namespace epochfs::bench {
namespace {

constexpr uint64_t kTotalDataCacheBytes = 4 * kGiB;
constexpr uint64_t kMinDataCacheBytes = 4 * kMiB;
// Each start fetches a map snapshot. Thousands at once overflow one host's network queues.
constexpr size_t kMaxConcurrentStartCount = 4;

// The clients of one event loop. The coordinator calls its methods.
class ClientGroup {
 public:
  explicit ClientGroup(SystemRuntime& coordinator) : loop_(coordinator) {}

  Task<Status> Start(Keyring keyring, ClientOptions options, uint32_t client_count,
                     bool has_private_connections) {
    return loop_.Run([=, this]() -> Task<Status> {
      while (clients_.size() < client_count) {
        if (has_private_connections || pools_.empty())
          pools_.emplace_back(loop_.runtime(), keyring);
        file_systems_.push_back(
            CreateLibraryFileSystem(clients_.emplace_back(pools_.back(), options)));
      }
      co_return co_await ForEachConcurrently(clients_, kMaxConcurrentStartCount,
                                             [](Client& client) { return client.Start(); });
    });
  }

  Task<Status> RunJob(size_t client_index, Backend::Job job) {
    return loop_.Run(
        [this, client_index, job = std::move(job)] { return job(*file_systems_[client_index]); });
  }

  // Destroys the clients. `should_stop` requires that Start succeeded.
  Task<> Shutdown(bool should_stop) {
    co_await loop_.Run([&]() -> Task<Status> {
      TaskScope stops;
      for (Client& client : clients_) {
        if (should_stop) stops.Spawn(client.Stop());
      }
      co_await stops.Join();
      file_systems_.clear();
      clients_.clear();
      pools_.clear();
      co_return {};
    });
  }

 private:
  WorkerLoop loop_;
  std::deque<ConnectionPool> pools_;
  std::deque<Client> clients_;
  std::vector<std::unique_ptr<FileSystem>> file_systems_;
};

// Client N is client N / group count of group N % group count.
class LibraryBackend final : public Backend {
 public:
  LibraryBackend(SystemRuntime& coordinator, uint32_t client_count, uint32_t thread_count)
      : client_count_(client_count) {
    while (groups_.size() < std::min(thread_count, client_count)) groups_.emplace_back(coordinator);
  }

  Task<Status> Start(const ClusterAccess& access, bool has_private_connections) {
    ClientOptions options = MakeProcessClientOptions(access.map_addresses);
    options.data_cache_bytes = std::clamp(kTotalDataCacheBytes / client_count_, kMinDataCacheBytes,
                                          options.data_cache_bytes);
    std::vector<Task<Status>> starts;
    for (size_t index = 0; index < groups_.size(); ++index) {
      const uint32_t group_size = (client_count_ - index + groups_.size() - 1) / groups_.size();
      starts.push_back(
          groups_[index].Start(access.keyring, options, group_size, has_private_connections));
    }
    const Status status = co_await WaitForAllToSucceed(std::move(starts));
    is_started_ = status.has_value();
    co_return status;
  }

  uint32_t client_count() const override { return client_count_; }

  Task<Status> RunJob(uint64_t client_index, Job job) override {
    client_index %= client_count_;
    return groups_[client_index % groups_.size()].RunJob(client_index / groups_.size(),
                                                         std::move(job));
  }

  Task<> Shutdown() override {
    TaskScope shutdowns;
    for (ClientGroup& group : groups_) shutdowns.Spawn(group.Shutdown(is_started_));
    co_await shutdowns.Join();
  }

 private:
  uint32_t client_count_;
  bool is_started_ = false;
  std::deque<ClientGroup> groups_;
};

}  // namespace

Task<Result<std::unique_ptr<Backend>>> StartLibraryBackend(SystemRuntime& coordinator,
                                                           ClusterAccess access,
                                                           uint32_t client_count,
                                                           uint32_t thread_count,
                                                           bool has_private_connections) {
  auto backend = std::make_unique<LibraryBackend>(coordinator, client_count, thread_count);
  const Status status = co_await backend->Start(access, has_private_connections);
  if (status) co_return backend;
  co_await backend->Shutdown();
  co_return std::unexpected(status.error());
}

}  // namespace epochfs::bench
