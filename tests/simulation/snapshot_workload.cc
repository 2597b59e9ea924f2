#include "simulation/snapshot_workload.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "support/client_files.h"

namespace epochfs {
namespace {

void ExpectExactLinkCounts(const Tree& tree) {
  std::map<uint64_t, uint32_t> link_counts;
  for (const auto& [path, node] : tree) {
    link_counts[node.inode] += node.is_directory ? 2 : 1;
    if (node.is_directory && !path.empty())
      ++link_counts[tree.at(path.substr(0, path.rfind('/'))).inode];
  }
  for (const auto& [path, node] : tree)
    EXPECT_EQ(node.link_count, link_counts[node.inode]) << "path=" << path;
}

}  // namespace

Task<Status> SnapshotWorkload::RunStep(Client& client) {
  const uint64_t choice = random_.DrawInteger(16);
  if (choice < 3) return TakeSnapshot();
  if (choice > 6 || snapshots_.empty()) return ChangeFile(client);
  TakenSnapshot& snapshot = snapshots_[random_.DrawInteger(snapshots_.size())];
  return choice < 5 ? DeleteSnapshot(snapshot) : VerifySnapshot(client, snapshot);
}

Task<Status> SnapshotWorkload::VerifyState(Client& client) {
  for (TakenSnapshot& snapshot : snapshots_)
    CO_RETURN_IF_ERROR(co_await VerifySnapshot(client, snapshot));
  co_return {};
}

Task<Status> SnapshotWorkload::DeleteAllSnapshots() {
  for (TakenSnapshot& snapshot : snapshots_) snapshot.may_be_deleted = true;
  while (true) {
    CO_RETURN_IF_ERROR(co_await admin_.DeleteAllSnapshots());
    CO_ASSIGN_OR_RETURN(const auto list, co_await admin_.ListSnapshots());
    if (list.snapshots().empty()) co_return {};
    co_await simulator_.driver().Sleep(1s);
  }
}

template <typename T>
Task<Result<T>> SnapshotWorkload::RecordCall(FileHistory& file, std::vector<std::string> paths,
                                             std::string content, Task<Result<T>> call) {
  FileState& previous_state = file.states.back();
  file.states.push_back({std::move(paths), std::move(content), {.begin = simulator_.elapsed()}});
  Result<T> result = co_await call;
  if (result) previous_state.lifetime.end = simulator_.elapsed();
  co_return result;
}

Task<Status> SnapshotWorkload::ChangeFile(Client& client) {
  FileHistory& file = files_.emplace_back();
  file.states.emplace_back();
  for (size_t index = 0; index < file.paths.size(); ++index)
    file.paths[index] = fmt::format("{}/history-{}-{}", DrawDirectory(), files_.size(), index);
  const auto& [created, renamed, linked] = file.paths;
  CO_ASSIGN_OR_RETURN(
      const FileHandle handle,
      co_await RecordCall(file, {created}, "",
                          OpenFileHandle(client, created, O_RDWR | O_CREAT | O_EXCL)));
  const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(handle)); };
  uint64_t write_count = 0;
  const auto write_record = [&](uint64_t index) -> Task<Result<uint64_t>> {
    co_await SleepOccasionally();
    const std::string record = EncodeRecord(++write_count);
    std::string content = file.states.back().content;
    content.replace(index * kRecordSize, kRecordSize, record);
    co_return co_await RecordCall(
        file, file.states.back().paths, std::move(content),
        client.Write(handle, index * kRecordSize, Bytes::FromString(record)));
  };
  const auto change_names = [&](std::vector<std::string> paths, PathOperation operation) {
    return RecordCall(file, std::move(paths), file.states.back().content,
                      ExecuteOperation(client, GetSuperuser(), std::move(operation)));
  };
  CO_RETURN_IF_ERROR(co_await write_record(0));
  CO_RETURN_IF_ERROR(co_await write_record(1));
  CO_RETURN_IF_ERROR(co_await change_names({renamed}, RenamePath(created, renamed)));
  CO_RETURN_IF_ERROR(co_await write_record(0));
  CO_RETURN_IF_ERROR(co_await change_names({renamed, linked}, LinkPath(renamed, linked)));
  CO_RETURN_IF_ERROR(co_await write_record(2));
  CO_RETURN_IF_ERROR(co_await change_names({linked}, UnlinkPath(renamed)));
  co_await SleepOccasionally();
  if (random_.DrawInteger(4) == 0) co_return {};
  co_return co_await change_names({}, UnlinkPath(linked));
}

Task<Status> SnapshotWorkload::TakeSnapshot() {
  TakenSnapshot snapshot{.name = fmt::format("snapshot-{}", ++attempt_count_),
                         .creation = {.begin = simulator_.elapsed()}};
  const Result<pb::Snapshot> result = co_await admin_.CreateSnapshot(snapshot.name);
  if (HasErrorCode(result, ErrorCode::kBusy)) {  // The faults have outlasted its attempts.
    simulator_.driver().ReachTracePoint("workload.snapshot_refused");
    co_return {};
  }
  CO_RETURN_IF_ERROR(result);
  snapshot.creation.end = simulator_.elapsed();
  snapshots_.push_back(std::move(snapshot));
  co_return {};
}

Task<Status> SnapshotWorkload::DeleteSnapshot(TakenSnapshot& snapshot) {
  if (std::exchange(snapshot.may_be_deleted, true)) co_return {};
  co_return co_await admin_.DeleteSnapshot(snapshot.name);
}

Task<Status> SnapshotWorkload::VerifySnapshot(Client& client, TakenSnapshot& snapshot) {
  if (snapshot.may_be_deleted) co_return {};
  Result<Tree> tree = co_await ReadTree(client, "/.snapshots/" + snapshot.name);
  if (snapshot.may_be_deleted &&
      (HasErrorCode(tree, ErrorCode::kStale) || HasErrorCode(tree, ErrorCode::kNotFound))) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(tree);
  SCOPED_TRACE(snapshot.name);
  simulator_.driver().ReachTracePoint("workload.snapshot_verified");
  if (snapshot.tree) {
    EXPECT_EQ(*tree, *snapshot.tree);
    co_return {};
  }
  ExpectExactLinkCounts(*tree);
  ExpectOneInstant(snapshot, *tree);
  snapshot.tree = *std::move(tree);
  co_return {};
}

void SnapshotWorkload::ExpectOneInstant(const TakenSnapshot& snapshot, const Tree& tree) const {
  std::vector<Interval> instants{snapshot.creation};
  for (const FileHistory& file : files_) {
    std::vector<std::string> paths;
    std::ranges::copy_if(file.paths, std::back_inserter(paths),
                         [&](const std::string& path) { return tree.contains(path); });
    std::vector<Interval> remaining_instants;
    for (const FileState& state : file.states) {
      if (state.paths != paths || (!paths.empty() && state.content != tree.at(paths[0]).content))
        continue;
      for (const Interval& interval : instants) {
        const Interval overlap{std::max(interval.begin, state.lifetime.begin),
                               std::min(interval.end, state.lifetime.end)};
        if (overlap.begin <= overlap.end) remaining_instants.push_back(overlap);
      }
    }
    ASSERT_FALSE(remaining_instants.empty())
        << "no instant has the state of path=" << file.paths[0]
        << " with path_count=" << paths.size() << " and the states of the earlier files";
    instants = std::move(remaining_instants);
  }
}

}  // namespace epochfs
