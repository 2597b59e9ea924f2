#include "fuse/pages/mapping_processes.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {
namespace {

bool SignalProcess(const FileDescriptor& process, int signal_number) {
  return syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0) == 0;
}

}  // namespace

void MappingProcesses::RecordPageRead(FileHandle file, pid_t thread_id) {
  const pid_t process_id = GetProcInspector().ReadProcessId(thread_id);
  if (process_id == 0 || process_id == getpid()) return;  // FillReadBuffer faults pages in.
  const auto has_exited = [](const auto& entry) {
    return !SignalProcess(entry.second.descriptor, /*signal_number=*/0);
  };
  if (const auto entry = processes_.find(process_id);
      entry == processes_.end() || has_exited(*entry)) {
    absl::erase_if(processes_, has_exited);
    processes_[process_id].descriptor =
        FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  }
  processes_[process_id].files.insert(file);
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
    if (process.files.contains(file)) SignalProcess(process.descriptor, signal_number);
  }
}

}  // namespace epochfs::fuse
