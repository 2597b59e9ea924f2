// Measures the lower bound of a durable write: one loopback round trip to each of three polling
// threads, which each make one synced direct write. It has no checksum, cipher, index or mark.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <thread>

#include "base/file_descriptor.h"
#include "bench/workloads/file_content.h"
#include "cli/command.h"

namespace epochfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kReplicaCount = 3;
constexpr size_t kAlignment = 4 * kKiB;

struct Arguments {
  std::string directory;
  uint32_t size_kib = 4;
  uint32_t commit_count = 2000;
  bool should_extend = false;
};

struct Replica {
  FileDescriptor client_socket;
  FileDescriptor server_socket;
  FileDescriptor file;
};

void SendAll(const FileDescriptor& socket, std::string_view data) {
  CHECK(std::cmp_equal(send(socket.get(), data.data(), data.size(), 0), data.size()),
        "send of size={} failed with errno={}", data.size(), errno);
}

void ReceiveWithPolling(const FileDescriptor& socket, char* buffer, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t result = recv(socket.get(), buffer + offset, size - offset, MSG_DONTWAIT);
    CHECK(result > 0 || (result < 0 && errno == EAGAIN), "recv failed with errno={}", errno);
    offset += std::max<ssize_t>(result, 0);
  }
}

void WriteAll(const FileDescriptor& file, std::string_view data, uint64_t offset) {
  CHECK(std::cmp_equal(pwrite(file.get(), data.data(), data.size(), offset), data.size()),
        "pwrite at offset={} failed with errno={}", offset, errno);
}

Status ConnectSockets(Replica& replica) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  replica.client_socket = FileDescriptor(socket(AF_INET, SOCK_STREAM, 0));
  if (bind(listener.get(), generic_address, address_size) != 0 || listen(listener.get(), 1) != 0 ||
      getsockname(listener.get(), generic_address, &address_size) != 0 ||
      connect(replica.client_socket.get(), generic_address, address_size) != 0) {
    return MakeSystemError(errno, "loopback connection");
  }
  replica.server_socket = FileDescriptor(accept(listener.get(), nullptr, nullptr));
  constexpr int kEnabled = 1;
  for (const int descriptor : {replica.client_socket.get(), replica.server_socket.get()}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &kEnabled, sizeof(kEnabled)) != 0)
      return MakeSystemError(errno, "TCP_NODELAY");
  }
  return {};
}

Result<Replica> CreateReplica(const Arguments& arguments) {
  Replica replica;
  RETURN_IF_ERROR(ConnectSockets(replica));
  replica.file = FileDescriptor(
      open(arguments.directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600));
  if (!replica.file.is_valid()) return MakeSystemError(errno, arguments.directory);
  if (arguments.should_extend) return replica;
  const MutableBytes filler(kMiB, kAlignment);
  std::fill_n(filler.data(), kMiB, 1);
  const uint64_t file_size = uint64_t{arguments.commit_count} * arguments.size_kib * kKiB;
  for (uint64_t offset = 0; offset < file_size; offset += kMiB)
    WriteAll(replica.file, {filler.data(), kMiB}, offset);
  return replica;
}

void ServeCommits(const Replica& replica, size_t size, uint32_t commit_count) {
  const MutableBytes buffer(size, kAlignment);
  for (uint64_t index = 0; index < commit_count; ++index) {
    ReceiveWithPolling(replica.server_socket, buffer.data(), size);
    WriteAll(replica.file, {buffer.data(), size}, index * size);
    SendAll(replica.server_socket, "1");
  }
}

Status RunCommits(const Arguments& arguments) {
  const size_t size = arguments.size_kib * kKiB;
  std::array<Replica, kReplicaCount> replicas;
  for (Replica& replica : replicas) {
    ASSIGN_OR_RETURN(replica, CreateReplica(arguments));
  }
  std::vector<std::jthread> threads;
  threads.reserve(kReplicaCount);
  for (const Replica& replica : replicas)
    threads.emplace_back(ServeCommits, std::cref(replica), size, arguments.commit_count);
  const Bytes content = bench::GenerateContent(/*seed=*/1, 0, size);
  const Clock::time_point start_time = Clock::now();
  for (uint32_t index = 0; index < arguments.commit_count; ++index) {
    for (const Replica& replica : replicas) SendAll(replica.client_socket, content.view());
    char reply = 0;
    for (const Replica& replica : replicas) ReceiveWithPolling(replica.client_socket, &reply, 1);
  }
  const std::chrono::duration<double, std::micro> duration = Clock::now() - start_time;
  fmt::print("{:.0f} us per commit\n", duration.count() / arguments.commit_count);
  return {};
}

void AddCommands(Command root) {
  Command run = root.AddCommand("run", "Time sequential commits to three replicas",
                                "commit_benchmark run /var/tmp --size-kib 128 --extend");
  Arguments& arguments = run.SetHandler(RunCommits);
  run.AddOption("DIRECTORY", &arguments.directory, "On the disk to measure").SetRequired();
  run.AddOption("--size-kib", &arguments.size_kib, "Of a write; a multiple of 4").SetRange(4, 4096);
  run.AddOption("--count", &arguments.commit_count, "Commits").SetRange(1, 1000000);
  run.AddFlag("--extend", &arguments.should_extend, "Append, instead of overwriting filled files");
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, epochfs::AddCommands);
}
