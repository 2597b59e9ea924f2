#include "runtime/system/host_resolver.h"

#include <arpa/inet.h>
#include <netdb.h>

#include "runtime/compute_on_worker.h"
#include "runtime/system/fork_lock.h"

namespace epochfs {
namespace {

constexpr size_t kMaxConcurrentLookupCount = 64;
// Once a lookup is this old, callers use the host's previous address.
constexpr Duration kRefreshTimeout = 100ms;

// A child that inherits the lock of glibc's resolver hangs in its first lookup.
Result<in_addr> LookUpHostExcludingFork(const std::string& host) {
  Result<in_addr> address;
  RETURN_IF_ERROR(RunExcludingFork([&] { address = LookUpHost(host); }));
  return address;
}

}  // namespace

Result<in_addr> LookUpHost(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries)) {
    return MakeError(ErrorCode::kUnavailable, "resolve {}: {}", host, gai_strerror(error));
  }
  const in_addr address = reinterpret_cast<const sockaddr_in*>(entries->ai_addr)->sin_addr;
  freeaddrinfo(entries);
  return address;
}

HostResolver::HostResolver(SystemRuntime& runtime)
    : runtime_(runtime), workers_(runtime, kMaxConcurrentLookupCount) {}

Task<Result<in_addr>> HostResolver::ResolveHost(std::string host) {
  if (in_addr address{}; inet_pton(AF_INET, host.c_str(), &address) == 1) co_return address;
  HostState& state = hosts_[host];
  if (!state.lookup_start_time) lookups_.Spawn(RunLookup(std::move(host), state));
  const bool has_address = state.address && state.address->has_value();
  co_await runtime_.WaitUntil(state.lookup_ended, has_address
                                                      ? *state.lookup_start_time + kRefreshTimeout
                                                      : TimePoint::max());
  co_return *state.address;
}

Task<> HostResolver::RunLookup(std::string host, HostState& state) {
  state.lookup_start_time = runtime_.GetTime();
  Result<in_addr> address =
      co_await ComputeOnWorker(workers_, std::bind_front(LookUpHostExcludingFork, host));
  if (address || !state.address || !state.address->has_value()) state.address = std::move(address);
  state.lookup_start_time.reset();
  state.lookup_ended.NotifyAll();
}

}  // namespace epochfs
