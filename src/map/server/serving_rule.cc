#include "map/server/serving_rule.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <tuple>

#include "map/reachability/link_probe.h"

namespace epochfs {
namespace {

constexpr double kSuspectSeverity = 0.5;
constexpr double kLateProbeRatioLimit = 0.1;

using Servers = std::span<const ServerEvidence>;

// One server's share of one symptom.
struct Blame {
  double severity = 0;
  bool has_reached_limit = false;  // Also by the report of a lone client, or recently.
  bool is_outage = false;
  std::vector<size_t> peer_indexes;
};
using Blames = std::vector<Blame>;

double GetRatio(Duration duration, Duration limit) {
  return ToSeconds(duration) / ToSeconds(limit);
}

double GetSilenceSeverity(const LinkEvidence& link) {
  return GetRatio(link.silence, kSilenceLimit);
}

double GetLossSeverity(const LinkEvidence& link) {
  const double late_count = link.late_probe_count;
  return std::min(late_count / kLateProbeCountLimit,
                  late_count / std::max(link.probe_count, 1u) / kLateProbeRatioLimit);
}

// Returns the highest severity that two of `reports` reach for which `are_independent` holds.
template <typename Report>
double GetCorroboratedSeverity(const std::vector<Report>& reports, auto get_severity,
                               auto are_independent) {
  if (reports.empty()) return 0;
  const Report& strongest = *std::ranges::max_element(reports, {}, get_severity);
  double severity = 0;
  for (const Report& report : reports) {
    if (are_independent(strongest, report)) severity = std::max(severity, get_severity(report));
  }
  return severity;
}

Blames BlameByOwnStall(Servers servers, auto get_stall) {
  Blames blames;
  for (const ServerEvidence& server : servers)
    blames.push_back({.severity = GetRatio(get_stall(server), kStallLimit)});
  return blames;
}

double GetClientSilenceSeverity(const ClientEvidence& client) {
  return GetRatio(client.silence, kSilenceLimit);
}

double GetClientLossSeverity(const ClientEvidence& client) {
  return client.has_packet_loss ? 1 : 0;
}

Blames BlameByStorageSilence(Servers servers) {
  Blames blames;
  for (const ServerEvidence& server : servers) {
    blames.push_back({.severity = GetRatio(server.storage.silence, kStallLimit),
                      .is_outage = server.storage.silence >= kMinOutageDuration});
  }
  return blames;
}

Blames BlameByStorageLoss(Servers servers) {
  Blames blames;
  for (const ServerEvidence& server : servers) {
    const double severity = GetLossSeverity(server.storage);
    // At 20% loss, one median link falls below the limit by chance for a few seconds in a minute.
    blames.push_back({.severity = severity,
                      .has_reached_limit = server.was_faulty && severity >= kSuspectSeverity});
  }
  return blames;
}

Blames BlameByClients(Servers servers, bool has_one_client_host,
                      double (*get_severity)(const ClientEvidence&)) {
  const auto are_independent = [&](const ClientEvidence& first, const ClientEvidence& second) {
    return first.instance_id != second.instance_id &&
           (has_one_client_host || first.host != second.host);
  };
  Blames blames;
  for (const ServerEvidence& server : servers) {
    blames.push_back(
        {.severity = GetCorroboratedSeverity(server.clients, get_severity, are_independent),
         .has_reached_limit = std::ranges::any_of(
             server.clients, [&](const auto& client) { return get_severity(client) >= 1; }),
         .is_outage = std::ranges::any_of(
             server.clients, [&](const auto& client) { return get_severity(client) > 0; })});
  }
  return blames;
}

// One end of a bad link between two servers.
struct LinkEnd {
  size_t peer_index = 0;
  double severity = 0;
  bool is_reporter = false;
};

Blame BlameByLinkEnds(Servers servers, const std::vector<LinkEnd>& ends) {
  Blame blame;
  absl::btree_set<size_t> peer_indexes;
  std::vector<LinkEnd> accusations;
  for (const LinkEnd& end : ends) {
    peer_indexes.insert(end.peer_index);
    if (end.is_reporter) {
      blame.severity = std::max(blame.severity, end.severity);
    } else {
      accusations.push_back(end);
    }
  }
  const auto are_independent = [&](const LinkEnd& first, const LinkEnd& second) {
    return servers[first.peer_index].failure_domain != servers[second.peer_index].failure_domain;
  };
  const auto get_severity = [](const LinkEnd& end) { return end.severity; };
  blame.severity =
      std::max(blame.severity, GetCorroboratedSeverity(accusations, get_severity, are_independent));
  blame.peer_indexes.assign(peer_indexes.begin(), peer_indexes.end());
  return blame;
}

// A bad link does no harm once one of its ends has no shards. So this blames few servers that
// together have an end of every bad link: repeatedly the one with the most such links left.
// A bad link to storage counts as one more, but makes a server at most suspect.
Blames BlameByLinks(Servers servers, const std::vector<Verdict>& verdicts,
                    double (*get_severity)(const LinkEvidence&)) {
  const auto is_storage_link_bad = [&](size_t index) {
    return get_severity(servers[index].storage) >= kSuspectSeverity;
  };
  std::vector<std::vector<LinkEnd>> ends(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    for (const auto& [peer_index, link] : servers[index].peers) {
      const double severity = get_severity(link);
      if (severity < kSuspectSeverity || verdicts[index].health == ServerHealth::kFaulty ||
          verdicts[peer_index].health == ServerHealth::kFaulty) {
        continue;
      }
      ends[index].push_back({.peer_index = peer_index, .severity = severity, .is_reporter = true});
      ends[peer_index].push_back({.peer_index = index, .severity = severity});
    }
  }
  Blames blames(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    if (!ends[index].empty() && is_storage_link_bad(index))
      blames[index].severity = kSuspectSeverity;
  }
  while (true) {
    std::optional<size_t> best_index;
    std::tuple<size_t, bool, int> best_rank;
    for (size_t index = 0; index < servers.size(); ++index) {
      const Blame blame = BlameByLinkEnds(servers, ends[index]);
      const std::tuple rank(blame.peer_indexes.size() + (is_storage_link_bad(index) ? 1 : 0),
                            servers[index].was_faulty, -servers[index].active_shard_count);
      if (blame.severity < kSuspectSeverity || (best_index && rank <= best_rank)) continue;
      best_index = index;
      best_rank = rank;
    }
    if (!best_index) return blames;
    blames[*best_index] = BlameByLinkEnds(servers, std::exchange(ends[*best_index], {}));
    blames[*best_index].is_outage = get_severity == GetSilenceSeverity;
    for (const size_t peer_index : blames[*best_index].peer_indexes) {
      std::erase_if(ends[peer_index],
                    [&](const LinkEnd& end) { return end.peer_index == *best_index; });
    }
  }
}

// With more than `max_suspect_count` suspects, `symptom` changes no server's health.
void ApplyBlames(Symptom symptom, Blames blames, size_t max_suspect_count,
                 std::vector<Verdict>& verdicts) {
  const size_t suspect_count = std::ranges::count_if(
      blames, [](const Blame& blame) { return blame.severity >= kSuspectSeverity; });
  for (size_t index = 0; index < blames.size(); ++index) {
    Blame& blame = blames[index];
    Verdict& verdict = verdicts[index];
    if (blame.severity >= 1 || blame.has_reached_limit) {
      verdict.findings.push_back({symptom, std::move(blame.peer_indexes)});
    } else if (blame.is_outage) {
      verdict.brief_outages.push_back({symptom, std::move(blame.peer_indexes)});
    }
    if (blame.severity < kSuspectSeverity || suspect_count > max_suspect_count) continue;
    const ServerHealth health =
        blame.severity >= 1 ? ServerHealth::kFaulty : ServerHealth::kSuspect;
    if (health <= verdict.health) continue;
    verdict.health = health;
    verdict.cause = symptom;
  }
}

size_t CountAllButOne(size_t server_count) { return std::max<size_t>(server_count, 2) - 1; }

}  // namespace

std::vector<Verdict> JudgeServers(Servers servers, bool has_one_client_host) {
  std::vector<Verdict> verdicts(servers.size());
  const size_t count = servers.size();
  ApplyBlames(Symptom::kHungDisk,
              BlameByOwnStall(servers, [](const auto& server) { return server.disk_stall; }),
              CountAllButOne(count), verdicts);
  ApplyBlames(Symptom::kUnreachableStorage, BlameByStorageSilence(servers), CountAllButOne(count),
              verdicts);
  // The remaining servers must be able to carry all shards, so links exclude at most half.
  ApplyBlames(Symptom::kUnreachableForClients,
              BlameByClients(servers, has_one_client_host, GetClientSilenceSeverity),
              (count + 1) / 2, verdicts);
  ApplyBlames(Symptom::kUnreachablePeers, BlameByLinks(servers, verdicts, GetSilenceSeverity),
              (count + 1) / 2, verdicts);
  ApplyBlames(Symptom::kPacketLoss, BlameByLinks(servers, verdicts, GetLossSeverity), count / 2,
              verdicts);
  ApplyBlames(Symptom::kStoragePacketLoss, BlameByStorageLoss(servers), count / 2, verdicts);
  ApplyBlames(Symptom::kClientPacketLoss,
              BlameByClients(servers, has_one_client_host, GetClientLossSeverity), count / 2,
              verdicts);
  // If the shards on all servers stall, storage is at fault and a failover is useless.
  const size_t active_count = std::ranges::count_if(
      servers, [](const auto& server) { return server.shard_stall.has_value(); });
  ApplyBlames(
      Symptom::kStalledShard,
      BlameByOwnStall(servers, [](const auto& server) { return server.shard_stall.value_or(0s); }),
      CountAllButOne(active_count), verdicts);
  return verdicts;
}

}  // namespace epochfs
