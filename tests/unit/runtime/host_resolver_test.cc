#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>

#include "runtime/disk.h"
#include "runtime/network.h"
#include "runtime/system_runtime.h"
#include "support/assertions.h"

namespace {

std::atomic<bool> is_resolver_blocked;
std::atomic<const char*> resolved_address;  // Null makes lookups fail.
std::atomic<int> lookup_count;

}  // namespace

// Replaces the C library's function in this program, to resolve the names "*.test".
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** entries) {
  if (std::string_view(host).ends_with(".test") && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    ++lookup_count;
    is_resolver_blocked.wait(true);
    host = resolved_address;
    if (host == nullptr) return EAI_AGAIN;
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service,
                                                                                   hints, entries);
}

namespace epochfs {
namespace {

class HostResolverTest : public testing::Test {
 protected:
  HostResolverTest() {
    resolved_address = "127.0.0.1";
    lookup_count = 0;
  }
  ~HostResolverTest() override { UnblockResolver(); }

  static void UnblockResolver() {
    is_resolver_blocked = false;
    is_resolver_blocked.notify_all();
  }

  Status ConnectToHost(const std::string& host, Duration timeout = 1min) {
    const auto connection = runtime_->Run(runtime_->RunWithTimeout(
        runtime_->network().Connect(ReplaceHost(listener_->GetAddress(), host)), timeout));
    if (!connection) return MakeError(ErrorCode::kTimeout, "no connection to host={}", host);
    if (!*connection) return std::unexpected(connection->error());
    return {};
  }

  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  std::unique_ptr<Listener> listener_ = runtime_->network().Listen("127.0.0.1:0").value();
};

TEST_F(HostResolverTest, ReconnectsWhileTheResolverFailsOrHangs) {
  ASSERT_OK(ConnectToHost("etcd.test"));
  resolved_address = nullptr;
  EXPECT_OK(ConnectToHost("etcd.test"));
  is_resolver_blocked = true;
  EXPECT_OK(ConnectToHost("etcd.test"));
}

TEST_F(HostResolverTest, RetriesAFailedLookup) {
  resolved_address = nullptr;
  EXPECT_ERROR(ConnectToHost("etcd.test"), ErrorCode::kUnavailable);
  resolved_address = "127.0.0.1";
  EXPECT_OK(ConnectToHost("etcd.test"));
}

TEST_F(HostResolverTest, FollowsAChangedAddress) {
  ASSERT_OK(ConnectToHost("etcd.test"));
  listener_ = runtime_->network().Listen("127.0.0.2:0").value();
  resolved_address = "127.0.0.2";
  const TimePoint deadline = runtime_->GetDeadline(1min);
  while (!ConnectToHost("etcd.test")) ASSERT_LT(runtime_->GetTime(), deadline);
}

TEST_F(HostResolverTest, AttemptsThatTimeOutShareOneLookup) {
  is_resolver_blocked = true;
  for (int attempt = 0; attempt < 5; ++attempt) {
    EXPECT_ERROR(ConnectToHost("etcd.test", 1ms), ErrorCode::kTimeout);
  }
  runtime_->Post(UnblockResolver);
  EXPECT_OK(ConnectToHost("etcd.test"));
  EXPECT_EQ(lookup_count, 1);
}

TEST_F(HostResolverTest, BlockedLookupsDoNotDelayDiskOperations) {
  is_resolver_blocked = true;
  for (int index = 0; index < 100; ++index) {
    EXPECT_ERROR(ConnectToHost(fmt::format("host{}.test", index), 1ms), ErrorCode::kTimeout);
  }
  EXPECT_TRUE(runtime_->Run(runtime_->RunWithTimeout(runtime_->disk().ListDirectory("/"), 1min)));
}

}  // namespace
}  // namespace epochfs
