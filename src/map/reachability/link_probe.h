// Tests whether a server answers this process, in a way that neither its load nor one dead
// connection can fail.
#pragma once

#include <functional>
#include <optional>

#include "rpc/rpc_client.h"

namespace epochfs {

inline constexpr Duration kProbeRetryInterval = 1s;
inline constexpr Duration kProbeAttemptTimeout = 5s;

struct ProbeAnswer {
  // The time since the server's event loop was last delayed, or 0 if that is unknown.
  Duration uninterrupted_duration{};
  bool is_from_new_connection = false;  // Set by ProbeUntilAnswered.
};

// One attempt. Returns nullopt without an answer.
using ProbeSender = std::function<Task<std::optional<ProbeAnswer>>(ConnectionPool&)>;

// Has a payload that the server returns. It fills a jumbo frame, so that the probe fails on a path
// that drops only large packets.
CallOptions MakeProbeOptions();

// Sends kProbeLink. A refusal of the method or of the key is an answer too.
Task<std::optional<ProbeAnswer>> SendLinkProbe(ConnectionPool& pool, Address address);

// Makes an attempt on `pool`, and after each kProbeRetryInterval another one on a new connection.
// The attempts overlap, so that lost packets rarely fail all of them. Returns the first answer.
Task<ProbeAnswer> ProbeUntilAnswered(ConnectionPool& pool, ProbeSender send_probe);

}  // namespace epochfs
