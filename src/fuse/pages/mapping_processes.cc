#include "fuse/pages/mapping_processes.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/descriptor_limit.h"

namespace epochfs::fuse {
namespace {

// Calls `visit` with a pidfd of the process and with its inode number, unless it has been reaped.
// Since Linux 6.9, which passthrough needs too, no other process ever gets that number.
void VisitProcess(pid_t process_id, absl::FunctionRef<void(int, uint64_t)> visit) {
  RunWithFreeDescriptors([&] {
    const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
    if (struct stat attributes{}; process.is_valid() && fstat(process.get(), &attributes) == 0)
      visit(process.get(), attributes.st_ino);
  });
}

}  // namespace

std::optional<ProcessIdentity> ProcessIdentity::Read(pid_t process_id) {
  std::optional<ProcessIdentity> identity;
  VisitProcess(process_id, [&](int /*descriptor*/, uint64_t inode_number) {
    identity = ProcessIdentity{process_id, inode_number};
  });
  return identity;
}

void ProcessIdentity::SendSignal(int signal_number) const {
  VisitProcess(process_id, [&](int descriptor, uint64_t current_inode_number) {
    if (current_inode_number == inode_number)
      syscall(SYS_pidfd_send_signal, descriptor, signal_number, nullptr, 0);
  });
}

void MappingProcesses::RecordPageRead(FileHandle file, pid_t thread_id) {
  const pid_t process_id = GetProcInspector().ReadProcessId(thread_id);
  if (process_id == 0 || process_id == getpid()) return;  // FillReadBuffer faults pages in.
  VisitProcess(process_id, [&](int /*descriptor*/, uint64_t inode_number) {
    if (const auto entry = processes_.find(process_id);
        entry == processes_.end() || entry->second.inode_number != inode_number) {
      absl::erase_if(processes_, [](const auto& other_entry) {
        return kill(other_entry.first, /*sig=*/0) != 0 && errno == ESRCH;
      });
      processes_[process_id] = {.inode_number = inode_number};
    }
    processes_[process_id].files.insert(file);
  });
}

void MappingProcesses::RecordClose(FileHandle file) {
  for (auto& [process_id, process] : processes_) process.files.erase(file);
  absl::erase_if(processes_, [](const auto& entry) { return entry.second.files.empty(); });
}

absl::flat_hash_set<pid_t> MappingProcesses::GetProcessIds() const {
  absl::flat_hash_set<pid_t> process_ids;
  for (const auto& [process_id, process] : processes_) process_ids.insert(process_id);
  return process_ids;
}

bool MappingProcesses::HasThread(pid_t thread_id) const {
  return !processes_.empty() && processes_.contains(GetProcInspector().ReadProcessId(thread_id));
}

void MappingProcesses::SendSignal(FileHandle file, int signal_number) const {
  for (const auto& [process_id, process] : processes_) {
    if (process.files.contains(file))
      ProcessIdentity{process_id, process.inode_number}.SendSignal(signal_number);
  }
}

}  // namespace epochfs::fuse
