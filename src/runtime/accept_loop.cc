#include "runtime/accept_loop.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr Duration kAuthenticationGracePeriod = 1s;

class AcceptLoop {
 public:
  AcceptLoop(Runtime& runtime, std::function<size_t()> get_max_count, ConnectionHandler handler)
      : runtime_(runtime), get_max_count_(std::move(get_max_count)), handler_(std::move(handler)) {}

  // The tasks that it spawns are newer, so `scope` destroys them before this object.
  Task<> AcceptConnections(Listener& listener, TaskScope& scope) {
    Backoff backoff(runtime_, 10ms, 1s);
    while (true) {
      while (IsFull()) {
        became_full_.NotifyAll();
        co_await connection_closed_.Wait();
      }
      if (auto connection = co_await listener.Accept()) {
        scope.Spawn(ServeConnection(*std::move(connection)));
        backoff.Reset();
      } else {
        LOG(kWarning, "{}", connection.error().message);
        co_await backoff.Wait();
      }
    }
  }

 private:
  bool IsFull() const { return connection_count_ >= get_max_count_(); }

  Task<> ServeConnection(std::unique_ptr<Connection> connection) {
    ++connection_count_;
    const absl::Cleanup release_descriptor = [this] {
      --connection_count_;
      connection_closed_.NotifyAll();
    };
    Event authenticated;
    co_await RunUntil(handler_(std::move(connection), authenticated),
                      WaitUntilDisplaced(authenticated));
  }

  Task<> WaitUntilDisplaced(const Event& authenticated) {
    co_await runtime_.Sleep(kAuthenticationGracePeriod);
    if (!authenticated.is_set() && !IsFull()) co_await became_full_.Wait();
    if (authenticated.is_set()) co_await std::suspend_always();
  }

  Runtime& runtime_;
  std::function<size_t()> get_max_count_;
  ConnectionHandler handler_;
  size_t connection_count_ = 0;
  Condition became_full_;
  Condition connection_closed_;
};

}  // namespace

Result<Address> StartAcceptLoop(Runtime& runtime, Network& network, TaskScope& scope,
                                const Address& address, std::function<size_t()> get_max_count,
                                ConnectionHandler handler) {
  ASSIGN_OR_RETURN(auto listener, network.Listen(address));
  Address bound_address = listener->GetAddress();
  auto loop = std::make_unique<AcceptLoop>(runtime, std::move(get_max_count), std::move(handler));
  scope.Spawn([&scope, listener = std::move(listener), loop = std::move(loop)] {
    return loop->AcceptConnections(*listener, scope);
  });
  return bound_address;
}

}  // namespace epochfs
