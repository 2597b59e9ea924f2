#include "map/server/serving_rule.h"

#include <gmock/gmock.h>

#include <functional>
#include <map>

namespace epochfs {
namespace {

constexpr LinkEvidence kSilent{.silence = kSilenceLimit};
constexpr LinkEvidence kLossy{.probe_count = 60, .late_probe_count = 12};

// Servers with one progressing shard each, in failure domains of their own.
struct Scenario {
  explicit Scenario(size_t server_count) {
    for (size_t index = 0; index < server_count; ++index) {
      servers.push_back(
          {.failure_domain = std::to_string(index), .active_shard_count = 1, .shard_stall = 0s});
    }
  }

  void AddReport(size_t reporter_index, size_t target_index, LinkEvidence link) {
    servers[reporter_index].peers.push_back({target_index, link});
  }
  void AddLink(size_t first_index, size_t second_index, LinkEvidence link) {
    AddReport(first_index, second_index, link);
    AddReport(second_index, first_index, link);
  }
  void AddAllLinks(size_t index, LinkEvidence link) {
    for (size_t other = 0; other < servers.size(); ++other) {
      if (other != index) AddLink(index, other, link);
    }
  }
  void AddComplaint(size_t index, uint64_t instance_id, std::string host,
                    Duration silence = kSilenceLimit) {
    servers[index].clients.push_back({InstanceId{instance_id}, std::move(host), silence});
  }

  std::vector<ServerEvidence> servers;
  bool has_one_client_host = false;
};

struct RuleCase {
  std::string name;
  // A character for each server: '.' healthy, 's' suspect, 'F' faulty, and 'n' healthy with a
  // finding for `epochfs status`.
  std::string expected_verdicts;
  Symptom expected_symptom;
  std::function<void(Scenario&)> add_evidence;
  // The first finding of each server that has another one than expected_symptom, by its index.
  std::map<size_t, Symptom> other_first_findings = {};
};

std::vector<RuleCase> ListOwnReportCases() {
  using enum Symptom;
  return {
      {"NoEvidence", "....", {}, [](Scenario&) {}},
      {"HungDisk", ".F..", kHungDisk,
       [](Scenario& scenario) { scenario.servers[1].disk_stall = kStallLimit; }},
      {"DiskAtHalfOfTheLimit", ".s..", kHungDisk,
       [](Scenario& scenario) { scenario.servers[1].disk_stall = kStallLimit / 2; }},
      {"SlowDisk", "....", {}, [](Scenario& scenario) { scenario.servers[1].disk_stall = 1s; }},
      {"AllDisksHung", "nn", kHungDisk,
       [](Scenario& scenario) {
         scenario.servers[0].disk_stall = scenario.servers[1].disk_stall = 1min;
       }},
      {"TwoServersWithoutStorage", "FF.", kUnreachableStorage,
       [](Scenario& scenario) {
         for (const size_t index : {0, 1}) {
           scenario.servers[index].storage.silence = kStallLimit;
           scenario.servers[index].shard_stall = kStallLimit;
         }
       }},
      {"StalledShard", "F.", kStalledShard,
       [](Scenario& scenario) { scenario.servers[0].shard_stall = 1min; }},
      {"OnlyShardStalled", "F.", kStalledShard,
       [](Scenario& scenario) {
         scenario.servers[0].shard_stall = 1min;
         scenario.servers[1].shard_stall.reset();
       }},
      {"AllShardsStalledBesideASpareServer", "n..", kStalledShard,
       [](Scenario& scenario) {
         scenario.servers[0].shard_stall = 1min;
         scenario.servers[1].shard_stall = kStallLimit / 2;
         scenario.servers[2].shard_stall.reset();
       }},
  };
}

std::vector<RuleCase> ListClientCases() {
  constexpr Symptom kSymptom = Symptom::kUnreachableForClients;
  return {
      {"OneClient", "n...", kSymptom,
       [](Scenario& scenario) { scenario.AddComplaint(0, 1, "a", 1h); }},
      {"OneClientWithTwoAddresses", "n...", kSymptom,
       [](Scenario& scenario) {
         scenario.AddComplaint(0, 1, "a");
         scenario.AddComplaint(0, 1, "b");
       }},
      {"ClientsOfOneHost", "n...", kSymptom,
       [](Scenario& scenario) {
         for (uint64_t id = 1; id < 100; ++id) scenario.AddComplaint(0, id, "a");
       }},
      {"ClientsOfTheOnlyHost", "F...", kSymptom,
       [](Scenario& scenario) {
         scenario.has_one_client_host = true;
         scenario.AddComplaint(0, 1, "a");
         scenario.AddComplaint(0, 2, "a");
       }},
      {"ClientsOfTwoHosts", "F...", kSymptom,
       [](Scenario& scenario) {
         scenario.AddComplaint(0, 1, "a");
         scenario.AddComplaint(0, 2, "b");
       }},
      {"SecondHostWithABriefSilence", "n...", kSymptom,
       [](Scenario& scenario) {
         scenario.AddComplaint(0, 1, "a", 1h);
         scenario.AddComplaint(0, 2, "b", 1s);
       }},
      {"ClientsCutOffFromMostServers", "nnn.", kSymptom,
       [](Scenario& scenario) {
         for (const size_t index : {0, 1, 2}) {
           scenario.AddComplaint(index, 1, "a");
           scenario.AddComplaint(index, 2, "b");
         }
       }},
  };
}

std::vector<RuleCase> ListPeerCases() {
  constexpr Symptom kSymptom = Symptom::kUnreachablePeers;
  return {
      {"PairLosesTheEndWithFewerShards", ".F..", kSymptom,
       [](Scenario& scenario) {
         scenario.AddLink(0, 1, kSilent);
         scenario.servers[0].active_shard_count = 2;
       }},
      {"PairKeepsItsFaultyEnd", "F...", kSymptom,
       [](Scenario& scenario) {
         scenario.AddLink(0, 1, kSilent);
         scenario.servers[0].active_shard_count = 2;
         scenario.servers[0].was_faulty = true;
       }},
      {"PairOfTheOnlyServers", "F.", kSymptom,
       [](Scenario& scenario) { scenario.AddLink(0, 1, kSilent); }},
      {"LoneReporterMovesOnlyItsOwnShards", ".F..", kSymptom,
       [](Scenario& scenario) {
         scenario.AddReport(1, 0, kSilent);
         scenario.servers[0].was_faulty = true;
       }},
      {"ReporterThatAccusesAll", "...F", kSymptom,
       [](Scenario& scenario) {
         for (const size_t index : {0, 1, 2}) scenario.AddReport(3, index, kSilent);
       }},
      {"ReportersOfTwoDomains", "..F.", kSymptom,
       [](Scenario& scenario) {
         scenario.AddReport(0, 2, kSilent);
         scenario.AddReport(1, 2, kSilent);
       }},
      {"ReportersOfOneDomain", "FF..", kSymptom,
       [](Scenario& scenario) {
         scenario.servers[1].failure_domain = scenario.servers[0].failure_domain;
         scenario.AddReport(0, 2, kSilent);
         scenario.AddReport(1, 2, kSilent);
       }},
      {"PartitionLosesItsSmallerSide", "...FF", kSymptom,
       [](Scenario& scenario) {
         for (const size_t index : {0, 1, 2}) {
           scenario.AddLink(index, 3, kSilent);
           scenario.AddLink(index, 4, kSilent);
         }
       }},
      {"HungDiskExplainsALink", ".F..", Symptom::kHungDisk,
       [](Scenario& scenario) {
         scenario.AddLink(0, 1, kSilent);
         scenario.servers[1].disk_stall = kStallLimit;
       }},
  };
}

std::vector<RuleCase> ListLossCases() {
  constexpr Symptom kSymptom = Symptom::kPacketLoss;
  return {
      {"LossyServer", "..F.", kSymptom,
       [](Scenario& scenario) { scenario.AddAllLinks(2, kLossy); }},
      {"FewLateProbes", "....", kSymptom,
       [](Scenario& scenario) {
         scenario.AddAllLinks(2, {.probe_count = 2, .late_probe_count = 2});
       }},
      {"SmallShareOfLateProbes", "....", kSymptom,
       [](Scenario& scenario) {
         scenario.AddAllLinks(2, {.probe_count = 100, .late_probe_count = 4});
       }},
      {"StorageLinkDecidesBetweenTwoServers", ".F", kSymptom,
       [](Scenario& scenario) {
         scenario.AddLink(0, 1, kLossy);
         scenario.servers[1].storage = kLossy;
       }},
      {"OneServerLosesPacketsToStorage", ".F..", Symptom::kStoragePacketLoss,
       [](Scenario& scenario) { scenario.servers[1].storage = kLossy; }},
      {"MostServersLosePacketsToStorage", "nnn.", Symptom::kStoragePacketLoss,
       [](Scenario& scenario) {
         for (const size_t index : {0, 1, 2}) scenario.servers[index].storage = kLossy;
       }},
      {"OneClientHostLosesPackets", ".n..", Symptom::kClientPacketLoss,
       [](Scenario& scenario) {
         scenario.servers[1].clients = {
             {.instance_id = InstanceId{1}, .host = "a", .has_packet_loss = true},
             {.instance_id = InstanceId{2}, .host = "a", .has_packet_loss = true}};
       }},
      {"TwoClientHostsLosePackets", ".F..", Symptom::kClientPacketLoss,
       [](Scenario& scenario) {
         scenario.servers[1].clients = {
             {.instance_id = InstanceId{1}, .host = "a", .has_packet_loss = true},
             {.instance_id = InstanceId{2}, .host = "b", .has_packet_loss = true}};
       }},
      {"LossEverywhere", "nnn.", kSymptom,
       [](Scenario& scenario) {
         for (const size_t index : {0, 1, 2, 3}) scenario.AddAllLinks(index, kLossy);
       }},
      {"LossEverywhereWithTwoServers",
       "nn",
       kSymptom,
       [](Scenario& scenario) {
         scenario.AddLink(0, 1, kLossy);
         scenario.servers[0].storage = scenario.servers[1].storage = kLossy;
       },
       {{1, Symptom::kStoragePacketLoss}}},
  };
}

char FormatVerdict(const Verdict& verdict) {
  if (verdict.health == ServerHealth::kHealthy) return verdict.findings.empty() ? '.' : 'n';
  return verdict.health == ServerHealth::kSuspect ? 's' : 'F';
}

class ServingRuleTest : public testing::TestWithParam<RuleCase> {};

TEST_P(ServingRuleTest, GivesTheExpectedVerdicts) {
  const RuleCase& rule_case = GetParam();
  Scenario scenario(rule_case.expected_verdicts.size());
  rule_case.add_evidence(scenario);
  std::string verdicts;
  for (const Verdict& verdict : JudgeServers(scenario.servers, scenario.has_one_client_host)) {
    verdicts += FormatVerdict(verdict);
    if (verdict.health != ServerHealth::kHealthy)
      EXPECT_EQ(verdict.cause, rule_case.expected_symptom);
    if (verdicts.back() == 'n' || verdicts.back() == 'F') {
      const auto other = rule_case.other_first_findings.find(verdicts.size() - 1);
      EXPECT_EQ(verdict.findings.at(0).symptom, other != rule_case.other_first_findings.end()
                                                    ? other->second
                                                    : rule_case.expected_symptom);
    }
  }
  EXPECT_EQ(verdicts, rule_case.expected_verdicts);
}

std::string GetCaseName(const testing::TestParamInfo<RuleCase>& info) { return info.param.name; }

INSTANTIATE_TEST_SUITE_P(OwnReports, ServingRuleTest, testing::ValuesIn(ListOwnReportCases()),
                         GetCaseName);
INSTANTIATE_TEST_SUITE_P(Clients, ServingRuleTest, testing::ValuesIn(ListClientCases()),
                         GetCaseName);
INSTANTIATE_TEST_SUITE_P(Peers, ServingRuleTest, testing::ValuesIn(ListPeerCases()), GetCaseName);
INSTANTIATE_TEST_SUITE_P(Loss, ServingRuleTest, testing::ValuesIn(ListLossCases()), GetCaseName);

}  // namespace
}  // namespace epochfs
