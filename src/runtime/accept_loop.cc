#include "runtime/accept_loop.h"

#include "runtime/backoff.h"

namespace epochfs {

Result<Address> StartAcceptLoop(Runtime& runtime, Network& network, TaskScope& scope,
                                const Address& address, ConnectionHandler handler) {
  ASSIGN_OR_RETURN(auto listener, network.Listen(address));
  Address bound_address = listener->GetAddress();
  scope.Spawn(
      [&runtime, &scope, listener = std::move(listener), handler = std::move(handler)]() -> Task<> {
        Backoff backoff(runtime, 10ms, 1s);
        while (true) {
          if (auto connection = co_await listener->Accept()) {
            scope.Spawn(handler(*std::move(connection)));
            backoff.Reset();
          } else {
            LOG(kWarning, "{}", connection.error().message);
            co_await backoff.Wait();
          }
        }
      });
  return bound_address;
}

}  // namespace epochfs
