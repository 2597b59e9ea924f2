#include "map/server/map_server.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "map/key_policy.h"
#include "map/leader_redirect.h"
#include "map/server/admin_service.h"
#include "map/server/cluster_upgrader.h"
#include "map/server/committer.h"
#include "map/server/instance_registry.h"
#include "map/server/key_service.h"
#include "map/server/lineage_service.h"
#include "map/server/segment_authority.h"
#include "map/server/server_monitor.h"
#include "map/server_ping.h"

namespace epochfs {
namespace {

constexpr Duration kNetworkCheckInterval = 500ms;
// After resigning, a server does not compete for this long, so that another one is elected.
constexpr Duration kCandidacyDelay = 2 * kLeaderTimeout;
// Covers a few reads that time out at a hung etcd member.
constexpr Duration kEtcdSilenceTimeout = 15s;
// Bounds the elections if the network of every map server is faulty.
constexpr Duration kMinResignationInterval = 10min;

// How Route serves a method.
struct RouteOptions {
  bool is_served_when_halted = false;
  // A successful response states nothing that a later leader could have made false.
  bool is_success_valid_after_term = false;
};
constexpr RouteOptions kServedWhenHalted{.is_served_when_halted = true};
constexpr RouteOptions kValidAfterTerm{.is_success_valid_after_term = true};

// The services of one term of leadership. Each running handler shares its ownership.
struct Term {
  Term(const RpcClient& rpc, Leadership leadership, const ServerOptions& server_options,
       const MapServerOptions& options, const LeaderWatcher& watcher)
      : term_id(1 + rpc.runtime().GetRandom(UINT64_MAX)),
        committer(rpc, std::move(leadership)),
        registry(rpc, committer),
        keys(rpc.pool().keyring(), committer, registry),
        monitor(rpc, committer, keys, server_options, options, watcher),
        upgrader(rpc, committer, registry, monitor, server_options.map_addresses),
        authority(rpc.runtime(), rpc.pool().keyring(), committer),
        admin(rpc, server_options.name, committer, monitor, registry, options) {}

  uint64_t term_id;
  Committer committer;
  InstanceRegistry registry;
  KeyService keys;
  ServerMonitor monitor;
  ClusterUpgrader upgrader;
  SegmentAuthority authority;
  LineageService lineage{committer};
  AdminService admin;
};

}  // namespace

class MapServer::Impl {
 public:
  Impl(Runtime& runtime, ServerOptions server_options, MapServerOptions options,
       std::unique_ptr<ConsensusStore> store)
      : server_options_(std::move(server_options)),
        options_(std::move(options)),
        store_(std::move(store)),
        pool_(runtime, server_options_.keyring),
        server_(runtime, server_options_.keyring, server_options_.name) {
    RegisterProbeMethod(server_, rpc_);
    server_.Register(kWatchTerm, std::bind_front(&Impl::WatchTerm, this));
    server_.Register(kGetServerVersion, std::bind_front(&Impl::GetServerVersion, this));
    server_.SetKeyPolicy(std::bind_front(&Impl::GetCurrentKeyState, this));
    Route(kWatchMap, &Term::registry, &InstanceRegistry::WatchMap, kValidAfterTerm);
    Route(kRegisterInstance, &Term::registry, &InstanceRegistry::RegisterInstance);
    Route(kEndInstance, &Term::registry, &InstanceRegistry::EndInstance, kValidAfterTerm);
    Route(kBlocklist, &Term::registry, &InstanceRegistry::BlocklistInstances);
    Route(kStartStorageNode, &Term::monitor, &ServerMonitor::HandleStorageStart);
    Route(kStartMetadataServer, &Term::monitor, &ServerMonitor::HandleMetadataStart);
    Route(kHeartbeat, &Term::monitor, &ServerMonitor::HandleHeartbeat, kValidAfterTerm);
    Route(kReportFailure, &Term::monitor, &ServerMonitor::HandleFailureReport, kValidAfterTerm);
    Route(kChangeNode, &Term::monitor, &ServerMonitor::ChangeNode);
    Route(kRegisterShardSegments, &Term::authority, &SegmentAuthority::RegisterSegments);
    Route(kReadManifest, &Term::authority, &SegmentAuthority::ReadManifest);
    Route(kSwapManifest, &Term::authority, &SegmentAuthority::SwapManifest);
    Route(kFindUnregisteredSegments, &Term::authority, &SegmentAuthority::FindUnregisteredSegments);
    Route(kCheckLineage, &Term::lineage, &LineageService::CheckLineage, kValidAfterTerm);
    Route(kGetSpaceUsage, &Term::admin, &AdminService::GetSpaceUsage);
    Route(kSetPoolQuota, &Term::admin, &AdminService::SetPoolQuota);
    Route(kSetPoolCoding, &Term::admin, &AdminService::SetPoolCoding);
    Route(kAddShards, &Term::admin, &AdminService::AddShards);
    Route(kUpgradeCluster, &Term::upgrader, &ClusterUpgrader::UpgradeCluster);
    Route(kCreateKey, &Term::keys, &KeyService::CreateKey);
    Route(kRevokeKey, &Term::keys, &KeyService::RevokeKey);
    Route(kListKeys, &Term::keys, &KeyService::ListKeys);
    Route(kGetBackupRecords, &Term::admin, &AdminService::GetBackup);
    Route(kGetClusterStatus, &Term::admin, &AdminService::GetStatus, kServedWhenHalted);
    Route(kRestoreState, &Term::admin, &AdminService::RestoreState, kServedWhenHalted);
  }

  Task<Status> Run() {
    if (options_.shard_count == 0 || options_.shard_count > kMaxShardCount) {
      co_return MakeError(ErrorCode::kInvalidArgument, "shard_count={} is not between 1 and {}",
                          options_.shard_count, kMaxShardCount);
    }
    CO_RETURN_IF_ERROR(server_.Listen(server_options_.listen_address));
    TaskScope watch;
    watch.Spawn(watcher_.Run());
    while (true) {
      Error error = co_await RunTerm(co_await candidate_.AcquireLeadership());
      if (error.code == ErrorCode::kCorrupt) co_return std::unexpected(std::move(error));
      LOG(kWarning, "{} is no longer the map leader: {}", server_options_.name, error.message);
      if (const Duration delay = candidacy_time_ - rpc_.runtime().GetTime(); delay > 0s) {
        co_await rpc_.runtime().Sleep(delay);
      }
    }
  }

 private:
  // Serves `method` with `handler`, a member function of the current term's `service`.
  // A replaced leader has an old map, so a reply waits until a commit has confirmed the leadership
  // since the request arrived. An error also waits for the uncommitted edits on which it may rest.
  template <typename Request, typename Response, typename Service, typename Handler>
  void Route(const Method<Request, Response>& method, Service Term::* service, Handler handler,
             RouteOptions options = {}) {
    server_.Register(
        method, [=, this](CallContext& context, Request& request) -> Task<Result<Response>> {
          const std::shared_ptr<Term> term = term_;
          if (term == nullptr) {
            co_return MakeNotLeaderError(server_options_.name, watcher_.leader_address());
          }
          Committer& committer = term->committer;
          if (!options.is_served_when_halted) CO_RETURN_IF_ERROR(committer.CheckNotHalted());
          const uint64_t earlier_batch_count = committer.started_batch_count();
          Result<Response> result = co_await std::invoke(handler, *term.*service, context, request);
          const bool is_confirmed = options.is_success_valid_after_term ||
                                    committer.committed_batch_count() > earlier_batch_count;
          if (result ? !is_confirmed : !IsTransientError(result.error().code)) {
            CO_RETURN_IF_ERROR(co_await committer.Commit());
          }
          co_return result;
        });
  }

  Task<Result<pb::WatchTermResponse>> WatchTerm(const CallContext& context,
                                                const pb::WatchTermRequest& request) {
    Runtime& runtime = rpc_.runtime();
    const TimePoint deadline =
        runtime.GetDeadline(std::min<Duration>(request.max_wait_ms() * 1ms, kMaxWatchDuration));
    while ((term_ == nullptr || term_->term_id == request.known_term_id()) &&
           runtime.GetTime() < deadline) {
      co_await runtime.WaitUntil(term_started_, deadline);
    }
    pb::WatchTermResponse response;
    if (term_ == nullptr) co_return response;
    response.set_term_id(term_->term_id);
    if (request.should_list_metadata_addresses() && context.role == Role::kServer) {
      for (Address& address : term_->committer.committed_map().ListRelayAddresses())
        response.add_metadata_addresses(std::move(address));
    }
    co_return response;
  }

  Task<Result<pb::ServerVersion>> GetServerVersion(const CallContext& /*context*/,
                                                   const pb::GetServerVersionRequest& /*request*/) {
    pb::ServerVersion response;
    response.set_name(server_options_.name);
    response.set_software_version(server_options_.software_version);
    response.set_feature_level(ToInteger(kHighestFeatureLevel));
    response.set_is_etcd_unreachable(candidate_.GetTimeWithoutEtcd() > kEtcdSilenceTimeout);
    co_return response;
  }

  KeyState GetCurrentKeyState(const KeyIdentity& key) const {
    // Without a term, this server has neither a map nor any state to protect.
    if (term_ == nullptr) return KeyState::kAccepted;
    // The map of a halted service may lack keys and revocations.
    if (!key.label.is_shared() && !term_->committer.CheckNotHalted()) return KeyState::kUnknown;
    return GetKeyState(term_->committer.committed_map(), key);
  }

  Task<> CloseConnectionsOfRevokedKeys(Term& term) {
    while (true) {
      server_.CloseRefusedConnections();
      co_await term.committer.keys_changed().Wait();
    }
  }

  Task<> ResignOnNetworkFault(Term& term) {
    Runtime& runtime = rpc_.runtime();
    while (runtime.GetTime() < next_resignation_time_ || !term.monitor.HasNetworkFault()) {
      co_await runtime.Sleep(kNetworkCheckInterval);
    }
    runtime.ReachTracePoint("map.leader_resigned");
    next_resignation_time_ = runtime.GetDeadline(kMinResignationInterval);
    candidacy_time_ = runtime.GetDeadline(kCandidacyDelay);
    term.committer.EndTerm("it cannot reach servers that may be running; check its network");
  }

  Task<Error> RunTerm(Leadership leadership) {
    const auto term =
        std::make_shared<Term>(rpc_, std::move(leadership), server_options_, options_, watcher_);
    Committer& committer = term->committer;
    if (Status status = co_await committer.Load(); !status) co_return std::move(status).error();
    LOG(kInfo, "{} is the map leader at epoch={}", server_options_.name,
        committer.history().epoch());
    rpc_.runtime().ReachTracePoint("map.leader_elected");
    if (committer.history().epoch() == Epoch{}) {
      committer.editor().SetHistoryId(1 + rpc_.runtime().GetRandom(UINT64_MAX));
      committer.editor().SetFeatureLevel(options_.feature_level);
      for (uint32_t index = 0; index < options_.shard_count; ++index) {
        committer.editor().AddShard();
        committer.EditManifest(ShardId{index});
      }
      committer.RequestCommit();
    }
    term->keys.InheritRevocations();
    TaskScope tasks;
    tasks.Spawn(term->monitor.Run());
    tasks.Spawn(term->registry.Run());
    tasks.Spawn(term->admin.ExportMetrics());
    tasks.Spawn(ResignOnNetworkFault(*term));
    term_ = term;
    term_started_.NotifyAll();
    tasks.Spawn(CloseConnectionsOfRevokedKeys(*term));
    const absl::Cleanup end_term = [this] { term_ = nullptr; };
    co_return co_await committer.Run();
  }

  ServerOptions server_options_;
  MapServerOptions options_;
  std::unique_ptr<ConsensusStore> store_;
  ConnectionPool pool_;
  RpcClient rpc_{pool_};
  std::shared_ptr<Term> term_;  // Null unless this server is the leader.
  Condition term_started_;
  LeaderWatcher watcher_{rpc_};
  Candidate candidate_{rpc_.runtime(), *store_, watcher_, server_options_.address};
  TimePoint candidacy_time_;
  TimePoint next_resignation_time_;
  RpcServer server_;
};

MapServer::MapServer(Runtime& runtime, ServerOptions server_options, MapServerOptions options,
                     std::unique_ptr<ConsensusStore> store)
    : impl_(std::make_unique<Impl>(runtime, std::move(server_options), std::move(options),
                                   std::move(store))) {}

MapServer::~MapServer() = default;

Task<Status> MapServer::Run() { return impl_->Run(); }

}  // namespace epochfs
