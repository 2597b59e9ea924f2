// Measures cached reads and getattrs on a mount, and serves the null file system that bounds them.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "base/file_descriptor.h"
#include "bench/run_context.h"
#include "bench/workloads/file_content.h"
#include "cli/command.h"
#include "fuse/session/kernel_session.h"

namespace epochfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kFileSize = 64 * kMiB;
constexpr uint64_t kNullFileSize = 512 * kMiB;
constexpr size_t kReadSize = 4 * kKiB;
constexpr uint64_t kContentSeed = 1;
constexpr fuse_ino_t kNullFileNode = 2;

struct Arguments {
  std::string path;
  uint32_t concurrency = 6;
  double seconds = 10;
  bool should_poll = false;
};

// Creates the file if it is missing, and loads it into the mount's cache.
Status PrepareFile(const std::string& path) {
  if (const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644));
      file.is_valid()) {
    const Bytes content = bench::GenerateContent(kContentSeed, 0, kFileSize);
    if (std::cmp_not_equal(write(file.get(), content.data(), kFileSize), kFileSize))
      return MakeSystemError(errno, path);
  }
  const FileDescriptor file(open(path.c_str(), O_RDONLY));
  if (std::cmp_not_equal(read(file.get(), MutableBytes(kFileSize).data(), kFileSize), kFileSize))
    return MakeError(ErrorCode::kIo, "cannot read {} bytes of path={}", kFileSize, path);
  return {};
}

// Returns the number of reads. Aborts the process at a wrong byte.
uint64_t ReadRandomBlocks(const std::string& path, TimePoint end_time) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY));
  const MutableBytes buffer(kReadSize, /*alignment=*/kReadSize);
  const uint64_t seed = getpid();
  uint64_t read_count = 0;
  for (; Clock::now() < end_time; ++read_count) {
    const uint64_t offset = bench::GetRandomWord(seed, read_count) * kReadSize % kFileSize;
    CHECK(std::cmp_equal(pread(file.get(), buffer.data(), kReadSize, offset), kReadSize) &&
              !bench::FindContentMismatch(kContentSeed, offset, {buffer.data(), kReadSize}),
          "wrong result at offset={} of path={}", offset, path);
  }
  return read_count;
}

// Returns the number of calls. Each is one FUSE_GETATTR.
uint64_t RepeatFstat(const std::string& path, TimePoint end_time) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY));
  uint64_t call_count = 0;
  for (struct stat attributes{}; Clock::now() < end_time; ++call_count)
    CHECK(fstat(file.get(), &attributes) == 0, "fstat of path={} failed", path);
  return call_count;
}

// Runs `repeat_call` in each process, and prints the total rate.
Status MeasureCallRate(const Arguments& arguments,
                       uint64_t (*repeat_call)(const std::string& path, TimePoint end_time)) {
  void* shared_memory =
      mmap(nullptr, sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared_memory == MAP_FAILED) return MakeSystemError(errno, "mmap");
  const std::atomic_ref call_count(*static_cast<uint64_t*>(shared_memory));
  const TimePoint end_time = Clock::now() + bench::FromSeconds(arguments.seconds);
  for (uint32_t index = 0; index < arguments.concurrency; ++index) {
    const pid_t child = fork();
    if (child < 0) return MakeSystemError(errno, "fork");
    if (child > 0) continue;
    call_count += repeat_call(arguments.path, end_time);
    _exit(0);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) return MakeError(ErrorCode::kIo, "a caller ended with status={}", status);
  }
  fmt::print("{:.0f} calls/s\n", static_cast<double>(call_count.load()) / arguments.seconds);
  return {};
}

Status RunRandomReads(const Arguments& arguments) {
  RETURN_IF_ERROR(PrepareFile(arguments.path));
  return MeasureCallRate(arguments, ReadRandomBlocks);
}

Status RunGetattrs(const Arguments& arguments) { return MeasureCallRate(arguments, RepeatFstat); }

struct stat MakeNullAttributes(fuse_ino_t node) {
  struct stat attributes{};
  attributes.st_ino = node;
  attributes.st_mode = node == kNullFileNode ? S_IFREG | 0444 : S_IFDIR | 0555;
  attributes.st_nlink = 1;
  attributes.st_size = kNullFileSize;
  return attributes;
}

// Every name is the same file in memory. Each thread answers the requests that it receives.
Status RunNullFileSystem(const Arguments& arguments) {
  static const Bytes kContent = bench::GenerateContent(kContentSeed, 0, kNullFileSize);
  fuse_lowlevel_ops operations{};
  operations.lookup = [](fuse_req_t request, fuse_ino_t /*parent*/, const char* /*name*/) {
    const fuse_entry_param entry{.ino = kNullFileNode, .attr = MakeNullAttributes(kNullFileNode)};
    fuse_reply_entry(request, &entry);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* /*file_info*/) {
    const struct stat attributes = MakeNullAttributes(node);
    fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info* file_info) {
    file_info->direct_io = 1;
    fuse_reply_open(request, file_info);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t /*node*/, size_t size, off_t offset,
                       fuse_file_info* /*file_info*/) {
    const auto data = kContent.view().substr(std::min<uint64_t>(offset, kNullFileSize), size);
    fuse_reply_buf(request, data.data(), data.size());
  };
  ASSIGN_OR_RETURN(const fuse::SessionPointer session,
                   fuse::MountSession(arguments.path, "fsname=null", operations, nullptr));
  if (!arguments.should_poll) fcntl(fuse_session_fd(session.get()), F_SETFL, 0);
  std::vector<std::jthread> threads(arguments.concurrency);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      fuse_buf buffer{};
      while (fuse_session_exited(session.get()) == 0) {
        if (fuse_session_receive_buf(session.get(), &buffer) > 0)
          fuse_session_process_buf(session.get(), &buffer);
      }
      std::free(buffer.mem);
    });
  }
  return {};
}

void AddCallerOptions(Command command, Arguments& arguments) {
  command.AddOption("--processes", &arguments.concurrency, "Concurrent callers").SetRange(1, 1024);
  command.AddOption("--seconds", &arguments.seconds, "Duration").SetRange(0.1, 3600);
}

void AddCommands(Command root) {
  Command reads = root.AddCommand("random-reads", "Read and verify cached 4 KiB blocks",
                                  "mount_benchmark random-reads /mnt/lab/blocks");
  Arguments& readers = reads.SetHandler(RunRandomReads);
  reads.AddOption("FILE", &readers.path, "Created with 64 MiB if it is missing").SetRequired();
  AddCallerOptions(reads, readers);

  Command getattrs = root.AddCommand("getattrs", "Repeat fstat of a file or directory",
                                     "mount_benchmark getattrs /mnt/null --processes 16");
  Arguments& callers = getattrs.SetHandler(RunGetattrs);
  getattrs.AddOption("PATH", &callers.path, "An existing file or directory").SetRequired();
  AddCallerOptions(getattrs, callers);

  Command null = root.AddCommand("serve-null", "Serve a file system with no back end until umount",
                                 "mount_benchmark serve-null /mnt/null --threads 1 --poll");
  Arguments& server = null.SetHandler(RunNullFileSystem);
  null.AddOption("MOUNT_POINT", &server.path, "An empty directory").SetRequired();
  null.AddOption("--threads", &server.concurrency, "Serving threads").SetRange(1, 1024);
  null.AddFlag("--poll", &server.should_poll, "Never block while waiting for a request");
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, epochfs::AddCommands);
}
