// The rule that decides whether a metadata server which sends heartbeats also serves.
//
// Each symptom gives a server a severity, which is 1 at the symptom's limit. A server's own report
// counts against itself. The reports of others count only if two failure domains agree, so a lone
// reporter can move no shard but its own. From a severity of 0.5 the server is suspect, and from 1
// it is faulty, unless so many servers are suspect that the cause is elsewhere.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace epochfs {

// The limit for a pending disk operation, journal batch, checkpoint step or probe of storage.
inline constexpr Duration kStallLimit = 8s;
// The limit for an unanswered probe of a metadata server. A failover after it must precede the
// eviction of the clients that cannot reach that server.
inline constexpr Duration kSilenceLimit = 3s;

// A shorter silence of a link between servers is no episode of a recurring outage.
inline constexpr Duration kMinOutageDuration = kSilenceLimit / 2;

// In the order in which they explain a fault.
enum class Symptom : uint8_t {
  kHungDisk,
  kUnreachableStorage,
  kUnreachableForClients,
  kUnreachablePeers,
  kPacketLoss,  // To other metadata servers.
  kStoragePacketLoss,
  kClientPacketLoss,
  kStalledShard,
};

constexpr bool IsPacketLoss(std::optional<Symptom> symptom) {
  return symptom >= Symptom::kPacketLoss && symptom <= Symptom::kClientPacketLoss;
}

struct LinkEvidence {
  Duration silence{};
  uint32_t probe_count = 0;
  uint32_t late_probe_count = 0;
};

struct PeerEvidence {
  size_t server_index = 0;
  LinkEvidence link;
};

struct ClientEvidence {
  InstanceId instance_id{};
  std::string host;
  Duration silence{};
  bool has_packet_loss = false;
};

struct ServerEvidence {
  std::string failure_domain;
  int active_shard_count = 0;
  bool was_faulty = false;
  Duration disk_stall{};
  std::optional<Duration> shard_stall;  // The longest of its active shards, if it has any.
  LinkEvidence storage;
  std::vector<PeerEvidence> peers;      // Its own probes.
  std::vector<ClientEvidence> clients;  // Those that cannot reach it, or lose packets to it.
};

enum class ServerHealth : uint8_t { kHealthy, kSuspect, kFaulty };

// A symptom that has reached its limit, even if it moves no shard.
struct Finding {
  Symptom symptom{};
  std::vector<size_t> peer_indexes;  // The other ends of the affected links.

  bool operator==(const Finding&) const = default;
};

struct Verdict {
  ServerHealth health = ServerHealth::kHealthy;
  Symptom cause{};  // Unless it is healthy.
  std::vector<Finding> findings;
  std::vector<Finding> brief_outages;  // Below their limit. They matter only if they recur.
};

// Returns a verdict for each of `servers`, which are those that are up. A client's failure domain
// is its host, or the client itself if `has_one_client_host`.
std::vector<Verdict> JudgeServers(std::span<const ServerEvidence> servers,
                                  bool has_one_client_host);

}  // namespace epochfs
