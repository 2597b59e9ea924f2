#include "etcd/admission.h"

#include <gtest/gtest.h>

#include "etcd/announcement.h"
#include "runtime/metrics_server.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

constexpr int kMemberCount = 5;

// Five members restart together. etcd-0 to etcd-2 already run etcd, without a quorum. etcd-4 has
// the next log.
class EtcdAdmissionTest : public testing::Test {
 protected:
  EtcdAdmissionTest() {
    for (int index = 0; index < kMemberCount; ++index) {
      const std::string name = fmt::format("etcd-{}", index);
      nodes_.push_back({.name = name,
                        .address = name + ":2379",
                        .listen_address = name + ":2379",
                        .peer_address = name + ":2380"});
    }
  }
  ~EtcdAdmissionTest() override { simulator_.Shutdown(); }

  // Returns whether etcd-4 starts within `timeout`.
  bool IsAdmitted(bool has_first_member_run, Duration timeout) {
    for (int index = 0; index < 3; ++index) {
      simulator_.AddProcess(nodes_[index].name).Start([=, this](Runtime& runtime) {
        return ServeMemberList(runtime, nodes_[index], index > 0 || has_first_member_run);
      });
    }
    simulator_.AddProcess(nodes_[3].name).Start([this](Runtime& runtime) -> Task<> {
      MetricsServer server(runtime, runtime.network(),
                           [] { return FormatAnnouncement(EtcdLogPosition{.term = 1}); });
      EXPECT_OK(server.Listen(nodes_[3].peer_address));
      co_await runtime.Sleep(1h);
    });
    simulator_.AddProcess(nodes_[4].name).Start([this](Runtime& runtime) -> Task<> {
      const EtcdMemberContext context{runtime, runtime.network(), nodes_, nodes_[4]};
      is_admitted_ = (co_await AdmitMemberWithData(context, {.position = {.term = 2}})).value();
    });
    return simulator_.RunUntil([this] { return is_admitted_; }, timeout);
  }

 private:
  static Task<> ServeMemberList(Runtime& runtime, NodeConfig node, bool has_run) {
    const std::string body =
        fmt::format(R"([{{"id": 1, "name": "{}", "peerURLs": ["https://{}"]{}}}])", node.name,
                    node.peer_address, has_run ? R"(, "clientURLs": [])" : "");
    const BytesList response = {Bytes::Copy(
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body))};
    const auto listener = runtime.network().Listen(node.peer_address).value();
    while (true) {
      const auto connection = (co_await listener->Accept()).value();
      co_await connection->WaitUntilReadable();
      std::ignore = co_await connection->Write(response);
      co_await runtime.Sleep(10ms);
    }
  }

  std::vector<NodeConfig> nodes_;
  bool is_admitted_ = false;
  Simulator simulator_;
};

TEST_F(EtcdAdmissionTest, MemberWaitsForARunningMajorityWithLogs) {
  EXPECT_FALSE(IsAdmitted(/*has_first_member_run=*/true, 100s));
}

TEST_F(EtcdAdmissionTest, JoinerWithoutALogIsNoPartOfTheMajority) {
  EXPECT_TRUE(IsAdmitted(/*has_first_member_run=*/false, 20s));
}

}  // namespace
}  // namespace epochfs
