// Routes requests to the services of the shards that are active in this process. Methods are
// registered once per process, before any shard is active:
//   void FeedService::RegisterMethods(const ShardRoutes<FeedService>& routes) {  // Static.
//     routes.Add(kReadFeed, &FeedService::ReadFeed);
//   }
//   void ActiveShard::RegisterMethods(const ShardRoutes<ActiveShard>& routes) {  // Static.
//     FeedService::RegisterMethods(routes.Select(&ActiveShard::feed_));
//   }
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>

#include "map/map_follower.h"
#include "rpc/rpc_server.h"

namespace epochfs {

class JournalWriter;
class ShardServices;

class ShardRouter {
  struct RunningHandler : boost::intrusive::list_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    virtual ~RunningHandler() = default;
    virtual void CancelTask() = 0;
  };

 public:
  // Makes a shard's services reachable while it exists. Destroying it cancels the running handlers,
  // whose callers get kWrongServer. It must be destroyed before the RpcServer.
  class Target {
   public:
    Target(ShardRouter& router, ShardId shard_id, ShardServices& services,
           const JournalWriter& journal);
    ~Target();

    ShardServices& services() const { return services_; }
    // False during a long stall of the journal, in which the retries of requests would accumulate.
    bool IsAcceptingRequests() const;

    // Awaits a handler's task, or returns kWrongServer if the target is destroyed first.
    template <typename Response>
    class HandlerAwaiter final : public RunningHandler {
     public:
      HandlerAwaiter(Target& target, Task<Result<Response>> task)
          : shard_id_(target.shard_id_),
            cancellation_(target.cancelled_.Wait()),
            task_(std::move(task)) {
        target.handlers_.push_back(*this);
      }

      bool await_ready() const noexcept { return false; }
      std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
        cancellation_.await_suspend(caller);
        return task_->await_suspend(caller);
      }
      Result<Response> await_resume() {
        if (!task_) return MakeInactiveError(shard_id_);
        return task_->await_resume();
      }

     private:
      void CancelTask() override { task_.reset(); }

      ShardId shard_id_;
      Condition::Awaiter cancellation_;
      std::optional<Task<Result<Response>>> task_;
    };

    template <typename Response>
    Task<Result<Response>> RunHandler(Task<Result<Response>> task) {
      co_return co_await HandlerAwaiter<Response>(*this, std::move(task));
    }

   private:
    ShardRouter& router_;
    ShardId shard_id_;
    ShardServices& services_;
    const JournalWriter& journal_;
    boost::intrusive::list<RunningHandler, boost::intrusive::constant_time_size<false>> handlers_;
    Condition cancelled_;
  };

  // `server_name` is this process's name in the map.
  ShardRouter(RpcServer& server, MapFollower& map_follower, std::string server_name)
      : server_(server), map_follower_(map_follower), server_name_(std::move(server_name)) {}

  // `handler` has the signature Task<Result<Response>>(ShardServices&, CallContext&, Request&).
  template <typename Request, typename Response, typename Handler>
  void Register(const Method<Request, Response>& method, Handler handler) {
    server_.Register(
        method, [this, handler](CallContext& context, Request& request) -> Task<Result<Response>> {
          const ShardId shard_id = GetRequestShard(request);
          if (!IsAcceptingRequests(shard_id)) CO_RETURN_IF_ERROR(co_await WaitForTarget(shard_id));
          Target& target = *targets_.at(shard_id);
          co_return co_await Target::HandlerAwaiter<Response>(
              target, handler(target.services(), context, request));
        });
  }

  static std::unexpected<Error> MakeInactiveError(ShardId shard_id);

 private:
  static ShardId GetRequestShard(const auto& request) {
    if constexpr (requires { request.header().shard(); }) {
      return ShardId{request.header().shard()};
    } else if constexpr (requires { request.shard(); }) {
      return ShardId{request.shard()};
    } else {
      return ShardId{request.shard_id()};
    }
  }

  bool IsAcceptingRequests(ShardId shard_id) const;
  // Parks a request briefly if the map assigns the shard to this server.
  Task<Status> WaitForTarget(ShardId shard_id);

  RpcServer& server_;
  MapFollower& map_follower_;
  std::string server_name_;
  std::map<ShardId, Target*> targets_;
  Condition target_added_;
};

// Registers the methods of `Service`, of which each active shard has one.
template <typename Service>
class ShardRoutes {
 public:
  using ServiceGetter = std::function<Service&(ShardServices&)>;

  // For the subclass of ShardServices.
  explicit ShardRoutes(ShardRouter& router)
      : ShardRoutes(router,
                    [](auto& services) -> Service& { return static_cast<Service&>(services); }) {}
  ShardRoutes(ShardRouter& router, ServiceGetter get_service)
      : router_(router), get_service_(std::move(get_service)) {}

  // The request names its shard in header.shard, shard or shard_id. `handler` is a member function
  // Task<Result<Response>>(CallContext&, Request&), or a function that takes Service& first.
  template <typename Request, typename Response, typename Handler>
  void Add(const Method<Request, Response>& method, Handler handler) const {
    router_.Register(method, [get_service = get_service_, handler](
                                 ShardServices& services, CallContext& context, Request& request) {
      return std::invoke(handler, get_service(services), context, request);
    });
  }

  // Returns the routes of a part of the service. `member` is a pointer to a data member or to an
  // accessor, or a function from Service& to a reference.
  template <typename Member>
  auto Select(Member member) const {
    using Part = std::remove_reference_t<std::invoke_result_t<Member, Service&>>;
    return ShardRoutes<Part>(
        router_, [get_service = get_service_, member](ShardServices& services) -> Part& {
          return std::invoke(member, get_service(services));
        });
  }

 private:
  ShardRouter& router_;
  ServiceGetter get_service_;
};

}  // namespace epochfs
