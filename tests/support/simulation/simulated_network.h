#pragma once

#include <map>
#include <set>
#include <utility>

#include "runtime/network.h"
#include "support/simulation/random_source.h"

namespace epochfs {

class SimulatedProcess;
class Simulator;

// Applies to each write that a process sends or receives.
struct LinkFaults {
  Duration max_extra_latency{};
  // TCP retransmits after a timeout that doubles with each loss, and later writes wait behind it.
  double loss_probability = 0;
};

// TCP between simulated processes. As in TCP, a partition loses no bytes of a connection: they
// arrive after it heals, even if the sender has closed the connection or crashed meanwhile.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  // The one-way delay of each write.
  void SetLatency(DurationRange latency) { latency_ = latency; }
  void SetLinkFaults(const SimulatedProcess& process, LinkFaults faults) {
    link_faults_[&process] = faults;
  }
  void ClearLinkFaults(const SimulatedProcess& process) { link_faults_.erase(&process); }
  // Applies only to the writes of `sender` to `receiver`.
  void SetPathFaults(const SimulatedProcess& sender, const SimulatedProcess& receiver,
                     LinkFaults faults) {
    path_faults_[{&sender, &receiver}] = faults;
  }
  void ClearPathFaults() { path_faults_.clear(); }
  // Each write between the two processes occupies the one queue of `process` for `duration`, as on
  // a host whose packet rate is limited.
  void SetPacketDuration(const SimulatedProcess& process, const SimulatedProcess& peer,
                         Duration duration) {
    packet_queues_[&process].packet_durations[&peer] = duration;
  }
  // A one-way partition. Connecting needs both directions.
  void Block(const SimulatedProcess& sender, const SimulatedProcess& receiver);
  void Unblock(const SimulatedProcess& sender, const SimulatedProcess& receiver);
  // Blocks both directions.
  void Partition(const SimulatedProcess& first, const SimulatedProcess& second);
  // Partitions `process` from all others.
  void Isolate(const SimulatedProcess& process);
  // Ends every partition, or those that involve `process`.
  void Heal();
  void Heal(const SimulatedProcess& process);
  // Breaks the established connections of `process` at both ends, and drops the bytes in transit.
  void ResetConnections(const SimulatedProcess& process);
  // They never deliver bytes again, as behind a firewall that has lost its state. New ones work.
  void BlockEstablishedConnections(const SimulatedProcess& first, const SimulatedProcess& second);

  uint64_t GetSentByteCount(const SimulatedProcess& process) { return sent_byte_counts_[&process]; }
  uint64_t GetWriteCount(const SimulatedProcess& process) { return write_counts_[&process]; }
  uint64_t GetWriteCount(const SimulatedProcess& sender, const SimulatedProcess& receiver) {
    return path_write_counts_[{&sender, &receiver}];
  }
  // Counts the connections that `process` has open.
  size_t GetConnectionCount(const SimulatedProcess& process) const;

 private:
  friend class SimulatedProcess;
  struct Socket;
  class SimulatedConnection;
  class SimulatedListener;
  struct PacketQueue {
    std::map<const SimulatedProcess*, Duration> packet_durations;  // By peer.
    Duration drain_time{};
  };

  Result<std::unique_ptr<Listener>> Listen(SimulatedProcess& process, Address address);
  Task<Result<std::unique_ptr<Connection>>> Connect(SimulatedProcess& process, Address address);
  bool CanReach(const SimulatedProcess& sender, const SimulatedProcess& receiver) const;
  // Returns 0 unless `faults_by_key` has `key`.
  Duration DrawLinkDelay(const auto& faults_by_key, const auto& key);
  // Returns the time until a packet has passed the queues of both processes.
  Duration EnqueuePacket(const SimulatedProcess& sender, const SimulatedProcess& receiver);
  void Transmit(Socket& sender);
  void TransmitAll();
  void DropSockets(const SimulatedProcess& process);

  Simulator& simulator_;
  DurationRange latency_{50us, 300us};
  std::set<std::pair<const SimulatedProcess*, const SimulatedProcess*>> blocked_directions_;
  std::set<const SimulatedProcess*> isolated_processes_;
  std::map<const SimulatedProcess*, uint64_t> sent_byte_counts_;
  std::map<const SimulatedProcess*, uint64_t> write_counts_;
  std::map<const SimulatedProcess*, LinkFaults> link_faults_;
  std::map<std::pair<const SimulatedProcess*, const SimulatedProcess*>, LinkFaults> path_faults_;
  std::map<std::pair<const SimulatedProcess*, const SimulatedProcess*>, uint64_t>
      path_write_counts_;
  std::map<const SimulatedProcess*, PacketQueue> packet_queues_;
  std::map<Address, SimulatedListener*> listeners_;
  std::map<uint64_t, Socket*> open_sockets_;  // In creation order, for determinism.
  uint64_t next_socket_id_ = 0;
  uint64_t next_ephemeral_port_ = 32768;
};

}  // namespace epochfs
