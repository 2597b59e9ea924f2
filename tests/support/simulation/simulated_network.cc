#include "support/simulation/simulated_network.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

// A write blocks while the peer has not read this many earlier bytes.
constexpr uint64_t kWindowSize = 4 * kMiB;
constexpr DurationRange kConnectRetryInterval{200ms, 1s};
constexpr double kShortReadProbability = 0.02;
constexpr DurationRange kRetransmissionTimeout{200ms, 15s};

// A condition that is notified through its process's event loop, so a paused process stays paused.
class ProcessCondition {
 public:
  explicit ProcessCondition(SimulatedProcess& process) : process_(process) {}

  Condition::Awaiter Wait() { return condition_.Wait(); }
  // `elapsed` must not decrease between calls.
  void NotifyAt(Duration elapsed) {
    if (timer_.is_armed()) return;
    process_.StartTimer(timer_, process_.ToLocalTime(elapsed), [this] { condition_.NotifyAll(); });
  }
  bool has_waiters() const { return condition_.has_waiters(); }

 private:
  SimulatedProcess& process_;
  Condition condition_;
  Timer timer_;
};

}  // namespace

// One end of a connection. An empty Bytes in a queue is the end of the stream.
struct SimulatedNetwork::Socket {
  struct Packet {
    Duration arrival_time;
    Bytes data;
  };

  SimulatedProcess& process;
  Address address;
  Socket* peer = nullptr;
  bool is_closed = false;  // Closed locally, or lost with its machine.
  bool is_broken = false;  // The end of the peer's stream is in received_packets.
  bool is_blocked = false;
  uint64_t unread_byte_count = 0;  // Written here, and not yet read by the peer.
  std::vector<Bytes> unsent_buffers;
  std::deque<Packet> received_packets;
  ProcessCondition readable{process};
  ProcessCondition writable{process};
};

class SimulatedNetwork::SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(SimulatedNetwork& network, std::shared_ptr<Socket> socket)
      : network_(network), socket_id_(network.next_socket_id_++), socket_(std::move(socket)) {
    network_.open_sockets_.emplace(socket_id_, socket_.get());
  }

  ~SimulatedConnection() override {
    network_.open_sockets_.erase(socket_id_);
    socket_->received_packets.clear();
    if (std::exchange(socket_->is_closed, true)) return;
    socket_->unsent_buffers.emplace_back();
    network_.Transmit(*socket_);
  }

  Task<> WaitUntilReadable() override {
    while (!IsReadable()) {
      if (!socket_->received_packets.empty()) {
        socket_->readable.NotifyAt(socket_->received_packets.front().arrival_time);
      }
      co_await socket_->readable.Wait();
    }
  }

  Result<size_t> Read(std::span<char> buffer) override {
    RandomSource& random = network_.simulator_.random();
    if (random.DrawBoolean(kShortReadProbability)) {
      buffer = buffer.first(std::min<size_t>(buffer.size(), 1 + random.DrawInteger(100)));
    }
    size_t read_size = 0;
    while (read_size < buffer.size() && IsReadable()) {
      Bytes& data = socket_->received_packets.front().data;
      if (data.empty()) {
        if (read_size > 0) break;
        return MakeClosedError();
      }
      const size_t size = data.view().copy(&buffer[read_size], buffer.size() - read_size);
      read_size += size;
      data = data.Slice(size);
      if (data.empty()) socket_->received_packets.pop_front();
    }
    Socket& peer = *socket_->peer;
    peer.unread_byte_count -= read_size;
    if (peer.writable.has_waiters()) peer.writable.NotifyAt(network_.simulator_.elapsed());
    return read_size;
  }

  Task<Status> Write(std::span<const Bytes> buffers) override {
    while (socket_->unread_byte_count >= kWindowSize && !socket_->is_broken) {
      co_await socket_->writable.Wait();
    }
    if (!socket_->process.is_running()) co_await std::suspend_always();
    if (socket_->is_broken || socket_->is_closed) co_return MakeClosedError();
    for (const Bytes& buffer : buffers) {
      if (buffer.empty()) continue;
      socket_->unsent_buffers.push_back(buffer);
      socket_->unread_byte_count += buffer.size();
      network_.sent_byte_counts_[&socket_->process] += buffer.size();
    }
    ++network_.write_counts_[&socket_->process];
    ++network_.path_write_counts_[{&socket_->process, &socket_->peer->process}];
    network_.Transmit(*socket_);
    co_return {};
  }

  Address GetPeerAddress() const override { return socket_->peer->address; }

 private:
  bool IsReadable() const {
    return !socket_->received_packets.empty() &&
           socket_->received_packets.front().arrival_time <= network_.simulator_.elapsed();
  }
  std::unexpected<Error> MakeClosedError() const {
    return MakeError(ErrorCode::kUnavailable, "connection closed by peer={}", GetPeerAddress());
  }

  SimulatedNetwork& network_;
  uint64_t socket_id_;
  std::shared_ptr<Socket> socket_;  // Also keeps the peer's socket alive.
};

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, SimulatedProcess& process, Address address)
      : network_(network), process_(process), address_(std::move(address)) {
    network_.listeners_.emplace(address_, this);
  }
  ~SimulatedListener() override { network_.listeners_.erase(address_); }

  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    while (backlog_.empty()) co_await connected_.Wait();
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return connection;
  }

  Address GetAddress() const override { return address_; }
  SimulatedProcess& process() const { return process_; }

  // Adds a connection to the backlog, and returns the end that belongs to `client`.
  std::unique_ptr<Connection> EstablishConnection(SimulatedProcess& client) {
    struct SocketPair {
      SocketPair(SimulatedProcess& client, uint64_t client_port, const SimulatedListener& listener)
          : client_socket{.process = client,
                          .address = fmt::format("{}:{}", client.name(), client_port),
                          .peer = &server_socket},
            server_socket{.process = listener.process_,
                          .address = listener.address_,
                          .peer = &client_socket} {}
      Socket client_socket;
      Socket server_socket;
    };
    const auto pair = std::make_shared<SocketPair>(client, network_.next_ephemeral_port_++, *this);
    const auto make_connection = [&](Socket& socket) {
      return std::make_unique<SimulatedConnection>(network_,
                                                   std::shared_ptr<Socket>(pair, &socket));
    };
    backlog_.push_back(make_connection(pair->server_socket));
    connected_.NotifyAt(network_.simulator_.elapsed());
    return make_connection(pair->client_socket);
  }

 private:
  SimulatedNetwork& network_;
  SimulatedProcess& process_;
  Address address_;
  std::deque<std::unique_ptr<Connection>> backlog_;
  ProcessCondition connected_{process_};
};

void SimulatedNetwork::Block(const SimulatedProcess& sender, const SimulatedProcess& receiver) {
  blocked_directions_.emplace(&sender, &receiver);
}

void SimulatedNetwork::Unblock(const SimulatedProcess& sender, const SimulatedProcess& receiver) {
  blocked_directions_.erase({&sender, &receiver});
  TransmitAll();
}

void SimulatedNetwork::Partition(const SimulatedProcess& first, const SimulatedProcess& second) {
  blocked_directions_.insert({{&first, &second}, {&second, &first}});
}

void SimulatedNetwork::Isolate(const SimulatedProcess& process) {
  isolated_processes_.insert(&process);
}

void SimulatedNetwork::Heal() {
  blocked_directions_.clear();
  isolated_processes_.clear();
  TransmitAll();
}

void SimulatedNetwork::Heal(const SimulatedProcess& process) {
  std::erase_if(blocked_directions_, [&](const auto& direction) {
    return direction.first == &process || direction.second == &process;
  });
  isolated_processes_.erase(&process);
  TransmitAll();
}

void SimulatedNetwork::ResetConnections(const SimulatedProcess& process) {
  for (const auto& [socket_id, socket] : open_sockets_) {
    if (&socket->process != &process && &socket->peer->process != &process) continue;
    socket->unsent_buffers.clear();
    socket->received_packets = {{.arrival_time = simulator_.elapsed()}};
    socket->is_broken = true;
    socket->readable.NotifyAt(simulator_.elapsed());
    socket->writable.NotifyAt(simulator_.elapsed());
  }
}

void SimulatedNetwork::BlockEstablishedConnections(const SimulatedProcess& first,
                                                   const SimulatedProcess& second) {
  for (const auto& [socket_id, socket] : open_sockets_) {
    if (&socket->process == &first && &socket->peer->process == &second)
      socket->is_blocked = socket->peer->is_blocked = true;
  }
}

size_t SimulatedNetwork::GetConnectionCount(const SimulatedProcess& process) const {
  return std::ranges::count_if(
      open_sockets_, [&](const auto& entry) { return &entry.second->process == &process; });
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::Listen(SimulatedProcess& process,
                                                           Address address) {
  if (address.starts_with("0.0.0.0:")) address.replace(0, address.find(':'), process.name());
  if (address.ends_with(":0")) {
    address.replace(address.size() - 1, 1, std::to_string(next_ephemeral_port_++));
  }
  if (listeners_.contains(address)) {
    return MakeError(ErrorCode::kBusy, "address={} is in use", address);
  }
  return std::make_unique<SimulatedListener>(*this, process, std::move(address));
}

Task<Result<std::unique_ptr<Connection>>> SimulatedNetwork::Connect(SimulatedProcess& process,
                                                                    Address address) {
  while (true) {
    co_await process.Sleep(2 * simulator_.random().DrawDuration(latency_));
    const auto listener = listeners_.find(address);
    const bool is_listening = listener != listeners_.end();
    const SimulatedProcess* host =
        is_listening ? &listener->second->process()
                     : simulator_.FindProcess(address.substr(0, address.rfind(':')));
    if (host == nullptr || (CanReach(process, *host) && CanReach(*host, process))) {
      if (is_listening && host->is_running()) {
        co_return listener->second->EstablishConnection(process);
      }
      co_return MakeError(ErrorCode::kConnectionRefused, "connection to {} refused", address);
    }
    co_await process.Sleep(simulator_.random().DrawDuration(kConnectRetryInterval));
  }
}

bool SimulatedNetwork::CanReach(const SimulatedProcess& sender,
                                const SimulatedProcess& receiver) const {
  if (!sender.has_power() || !receiver.has_power()) return false;
  return &sender == &receiver ||
         !(isolated_processes_.contains(&sender) || isolated_processes_.contains(&receiver) ||
           blocked_directions_.contains({&sender, &receiver}));
}

Duration SimulatedNetwork::DrawLinkDelay(const auto& faults_by_key, const auto& key) {
  const auto entry = faults_by_key.find(key);
  if (entry == faults_by_key.end()) return {};
  const LinkFaults& faults = entry->second;
  RandomSource& random = simulator_.random();
  Duration delay = random.DrawDuration({0s, faults.max_extra_latency});
  for (Duration timeout = kRetransmissionTimeout.min;
       timeout < kRetransmissionTimeout.max && random.DrawBoolean(faults.loss_probability);
       timeout *= 2) {
    delay += timeout;
  }
  return delay;
}

Duration SimulatedNetwork::EnqueuePacket(const SimulatedProcess& sender,
                                         const SimulatedProcess& receiver) {
  const Duration now = simulator_.elapsed();
  Duration delay{};
  for (const auto& [process, peer] : {std::pair(&sender, &receiver), {&receiver, &sender}}) {
    const auto entry = packet_queues_.find(process);
    if (entry == packet_queues_.end()) continue;
    PacketQueue& queue = entry->second;
    queue.drain_time = std::max(queue.drain_time, now) + queue.packet_durations[peer];
    delay += queue.drain_time - now;
  }
  return delay;
}

void SimulatedNetwork::Transmit(Socket& sender) {
  Socket& receiver = *sender.peer;
  if (sender.unsent_buffers.empty() || sender.is_blocked ||
      !CanReach(sender.process, receiver.process))
    return;
  if (receiver.is_closed) {  // The receiver's kernel answers with a reset.
    sender.unsent_buffers.clear();
    receiver.unsent_buffers.assign(1, Bytes());
    if (!sender.is_closed) Transmit(receiver);
    return;
  }
  Duration arrival_time = simulator_.elapsed() + simulator_.random().DrawDuration(latency_);
  for (const Socket* socket : {&sender, &receiver})
    arrival_time += DrawLinkDelay(link_faults_, &socket->process);
  arrival_time += DrawLinkDelay(path_faults_, std::pair(&sender.process, &receiver.process));
  arrival_time += EnqueuePacket(sender.process, receiver.process);
  if (!receiver.received_packets.empty()) {
    arrival_time = std::max(arrival_time, receiver.received_packets.back().arrival_time);
  }
  for (Bytes& buffer : sender.unsent_buffers) {
    if (receiver.is_broken) break;
    receiver.is_broken = buffer.empty();
    receiver.received_packets.push_back({.arrival_time = arrival_time, .data = std::move(buffer)});
  }
  sender.unsent_buffers.clear();
  receiver.readable.NotifyAt(receiver.received_packets.front().arrival_time);
  if (receiver.is_broken) receiver.writable.NotifyAt(arrival_time);
}

void SimulatedNetwork::TransmitAll() {
  for (const auto& [socket_id, socket] : open_sockets_) {
    Transmit(*socket->peer);
    Transmit(*socket);
  }
}

void SimulatedNetwork::DropSockets(const SimulatedProcess& process) {
  for (const auto& [socket_id, open_socket] : open_sockets_) {
    for (Socket* socket : {open_socket, open_socket->peer}) {
      if (&socket->process != &process) continue;
      socket->is_closed = true;
      socket->unsent_buffers.clear();
    }
  }
}

}  // namespace epochfs
