#include "map/key_policy.h"

#include <gtest/gtest.h>

#include "map/map_relay.h"
#include "runtime/disk.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

class KeyEnforcerTest : public testing::Test {
 protected:
  KeyEnforcerTest() {
    process_.Start([this](Runtime& runtime) { return Serve(runtime); });
    simulator_.RunFor(1s);
  }

  Task<> Serve(Runtime& runtime) {
    ConnectionPool pool(runtime, keyring_);
    MapFollower follower(RpcClient(pool), {});
    follower_ = &follower;
    MapRelay relay(runtime, follower.history());
    RpcServer server(runtime, keyring_);
    relay.RegisterMethods(server);
    KeyEnforcer enforcer(follower, server);
    EXPECT_OK(co_await runtime.disk().CreateDirectories("/data"));
    co_await enforcer.UseMarkerFile("/data/has-keys");
    EXPECT_OK(server.Listen(process_.GetAddress(7000)));
    co_await std::suspend_always();
  }

  // Gives the server a map of `epoch` that lists only the key of `label`.
  void ApplyMap(uint64_t epoch, const KeyLabel& label, bool is_revoked) {
    pb::MapDelta delta;
    delta.set_format_version(kMapFormatVersion);
    delta.set_epoch(epoch);
    pb::KeyInfo& key = *delta.add_keys();
    key.set_name(label.GetDisplayName());
    key.set_fingerprint(keyring_.DeriveKeyring(label).ComputeFingerprint());
    key.set_revocation_epoch(is_revoked ? epoch : 0);
    pb::MapUpdate update;
    update.set_snapshot(delta.SerializeAsString());
    follower_->Apply(update);
    simulator_.RunFor(1s);
  }

  auto CallWithKey(const KeyLabel& label) {
    ConnectionPool pool(simulator_.driver(), keyring_.DeriveKeyring(label));
    return simulator_.Run(RpcClient(pool).Call(kWatchMap, process_.GetAddress(7000), {}));
  }

  const Keyring keyring_{Role::kServer, std::string(kKeySize, 'k')};
  MapFollower* follower_ = nullptr;
  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.AddProcess("server");
};

TEST_F(KeyEnforcerTest, NamedKeyIsAcceptedOnlyWhileTheMapListsIt) {
  const KeyLabel old_label{.role = Role::kClient, .name = "host", .creation_epoch = Epoch{5}};
  const KeyLabel new_label{.role = Role::kClient, .name = "host", .creation_epoch = Epoch{7}};
  EXPECT_ERROR(CallWithKey(old_label), ErrorCode::kUnavailable);
  ApplyMap(5, old_label, /*is_revoked=*/false);
  EXPECT_OK(CallWithKey(old_label));
  EXPECT_ERROR(CallWithKey(new_label), ErrorCode::kUnavailable);
  ApplyMap(7, new_label, /*is_revoked=*/false);
  EXPECT_ERROR(CallWithKey(old_label), ErrorCode::kBlocklisted);
  EXPECT_OK(CallWithKey(new_label));
  ApplyMap(8, {.role = Role::kConsumer}, /*is_revoked=*/true);  // As restored from an old backup.
  EXPECT_ERROR(CallWithKey(new_label), ErrorCode::kBlocklisted);
}

TEST_F(KeyEnforcerTest, RevokedSharedKeyIsRefusedAfterARestartWithoutAMap) {
  const KeyLabel label{.role = Role::kClient};
  EXPECT_OK(CallWithKey(label));
  ApplyMap(5, label, /*is_revoked=*/true);
  EXPECT_ERROR(CallWithKey(label), ErrorCode::kBlocklisted);
  process_.CutPower();
  process_.Restart();
  simulator_.RunFor(1s);
  EXPECT_ERROR(CallWithKey(label), ErrorCode::kUnavailable);
  EXPECT_OK(CallWithKey({.role = Role::kServer}));
}

}  // namespace
}  // namespace epochfs
