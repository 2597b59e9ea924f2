#include "storage/store/index_checkpointer.h"

namespace epochfs {
namespace {

constexpr Duration kMinCheckpointInterval = 100ms;
constexpr Duration kCheckpointInterval = 20s;

}  // namespace

Task<Status> IndexCheckpointer::RunOnce() {
  const Lsn lsn = writer_.GetAppliedLsn();
  co_await runtime_.Sleep(kMinCheckpointInterval);
  co_await runtime_.WaitUntil(memory_exceeded_, runtime_.GetTime() + kCheckpointInterval);
  if (lsn <= index_.tail().checkpoint_lsn) co_return {};
  co_return co_await WriteCheckpoint(lsn);
}

void IndexCheckpointer::CheckMemory() {
  if (index_.dirty_bytes() > memory_budget_bytes_ / 2) memory_exceeded_.NotifyAll();
}

Task<Status> IndexCheckpointer::WriteCheckpoint(Lsn lsn) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  LogTail tail{.checkpoint_lsn = std::max(lsn, index_.tail().checkpoint_lsn)};
  for (const auto& [id, container] : containers_.containers()) {
    if (ToInteger(id) > tail.checkpoint_lsn) break;
    if (!container.is_sealed || container.last_lsn > tail.checkpoint_lsn) {
      tail.older_container_ids.push_back(id);
    }
  }
  index_.catalog().UpdateRows(containers_, index_.usage());
  CO_RETURN_IF_ERROR(co_await index_.WriteCheckpoint(std::move(tail)));
  runtime_.ReachTracePoint("storage.index_checkpointed");
  co_return {};
}

}  // namespace epochfs
