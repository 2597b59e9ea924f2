#include "metadata/tables/user_usage.h"

#include <google/protobuf/io/coded_stream.h>
#include <sys/stat.h>

#include "base/log.h"
#include "metadata/tables/inode_scan.h"
#include "metadata/tables/usage_table.h"
#include "metadata/tables/xattr_charges.h"
#include "protocol/quota_methods.h"

namespace epochfs {
namespace {

// An InodeScan whose value is the generation, which is odd during a count.
constexpr Partition kCountPartition{Table::kQuotaUsage, 4};
constexpr uint64_t kFirstGeneration = 1;
constexpr int kUserPageSize = 1024;

bool IsCounting(const InodeScan& scan) { return scan.value % 2 == 1; }

// What one inode adds to a row.
struct Charge {
  bool operator==(const Charge&) const = default;

  uint32_t uid = 0;
  int64_t bytes = 0;
  int64_t file_count = 0;
  int64_t orphan_count = 0;
};

Charge GetCharge(const pb::Attributes& inode) {
  // The stored link count of a split directory is only one term of a sum.
  const bool is_orphan = inode.link_count() == 0 && !S_ISDIR(inode.mode());
  return {.uid = inode.uid(),
          .bytes = static_cast<int64_t>(inode.allocated_bytes()),
          .file_count = 1,
          .orphan_count = is_orphan ? 1 : 0};
}

Charge SubtractCharge(const Charge& left, const Charge& right, uint32_t uid) {
  return {.uid = uid,
          .bytes = left.bytes - right.bytes,
          .file_count = left.file_count - right.file_count,
          .orphan_count = left.orphan_count - right.orphan_count};
}

// Parses only the attributes, which are the first field. The extents would cost allocations.
Result<Charge> LoadStoredCharge(Transaction& transaction, uint64_t inode_id) {
  ASSIGN_OR_RETURN(const auto value, transaction.Get({Table::kInode, inode_id}, ""));
  if (!value) return Charge();
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(value->data()),
                                               static_cast<int>(value->size()));
  constexpr int kWireTypeBitCount = 3;
  int size = 0;
  pb::Attributes attributes;
  CHECK(input.ReadTag() >> kWireTypeBitCount == pb::StoredInode::kAttributesFieldNumber &&
            input.ReadVarintSizeAsInt(&size) && size <= input.BytesUntilLimit() &&
            attributes.ParseFromArray(value->data() + input.CurrentPosition(), size),
        "inode={} does not start with its attributes", inode_id);
  return GetCharge(attributes);
}

pb::UnverifiedUsage GetUnverifiedUsage(const pb::QuotaUsage& usage, uint64_t generation) {
  if (usage.unverified().generation() == generation) return usage.unverified();
  const int64_t pending_count = usage.file_count() - usage.stored_file_count();
  pb::UnverifiedUsage unverified;
  unverified.set_generation(generation);
  unverified.set_bytes(usage.bytes());
  unverified.set_file_count(usage.stored_file_count());
  unverified.set_orphan_count(usage.orphan_count() - pending_count);
  return unverified;
}

bool IsZero(const auto& usage) {
  return usage.bytes() == 0 && usage.file_count() == 0 && usage.orphan_count() == 0;
}

void AddCharge(const Charge& delta, auto& usage) {
  usage.set_bytes(usage.bytes() + delta.bytes);
  usage.set_file_count(usage.file_count() + delta.file_count);
  usage.set_orphan_count(usage.orphan_count() + delta.orphan_count);
}

// Adds `delta` to the row of its user, to the unverified part of that row, or to both.
void ChangeRow(Transaction& transaction, const InodeScan& scan, const Charge& delta,
               bool should_change_total, bool should_change_unverified) {
  if (delta == Charge{.uid = delta.uid}) return;
  UpdateQuotaUsage(transaction, MakeUserQuotaId(delta.uid), [&](pb::QuotaUsage& usage) {
    if (IsCounting(scan)) {
      *usage.mutable_unverified() = GetUnverifiedUsage(usage, scan.value);
      if (should_change_unverified) AddCharge(delta, *usage.mutable_unverified());
    }
    if (should_change_total) {
      AddCharge(delta, usage);
      usage.set_stored_file_count(usage.stored_file_count() + delta.file_count);
    }
    if (!IsCounting(scan) ||
        (IsZero(usage) && usage.stored_file_count() == 0 && IsZero(usage.unverified())))
      usage.clear_unverified();
  });
}

void VerifyInode(Transaction& transaction, const pb::StoredInode& inode, InodeScan& scan) {
  const Charge charge = GetCharge(inode.attributes());
  ChangeRow(transaction, scan, SubtractCharge({}, charge, charge.uid),
            /*should_change_total=*/false, /*should_change_unverified=*/true);
}

// The errors of a page of rows, after a complete scan.
struct ErrorPage {
  std::vector<Charge> errors;
  std::optional<uint64_t> next_uid;
};

// The last page ends the count.
Result<ErrorPage> FinishRows(Transaction& transaction, uint64_t begin_uid, bool should_repair) {
  ASSIGN_OR_RETURN(const auto stored_scan, LoadInodeScan(transaction, kCountPartition));
  InodeScan scan = stored_scan.value_or(InodeScan());
  ErrorPage page;
  int row_count = 0;
  RETURN_IF_ERROR(
      ScanUserRows(transaction, begin_uid, [&](uint32_t uid, const pb::QuotaUsage& usage) {
        const pb::UnverifiedUsage error = GetUnverifiedUsage(usage, scan.value);
        if (!IsZero(error))
          page.errors.push_back({uid, error.bytes(), error.file_count(), error.orphan_count()});
        if (++row_count == kUserPageSize) page.next_uid = uint64_t{uid} + 1;
        return !page.next_uid;
      }));
  if (should_repair || scan.value == kFirstGeneration) {
    for (const Charge& error : page.errors) {
      ChangeRow(transaction, scan, SubtractCharge({}, error, error.uid),
                /*should_change_total=*/true, /*should_change_unverified=*/true);
    }
  }
  if (scan.value == kFirstGeneration) page.errors.clear();
  if (!page.next_uid) {
    ++scan.value;
    StoreInodeScan(transaction, kCountPartition, scan);
  }
  RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
  return page;
}

Task<Result<pb::VerifyUserUsageResponse>> FinishCount(const ShardContext& shard,
                                                      bool should_repair) {
  pb::VerifyUserUsageResponse response;
  response.set_is_finished(true);
  for (ErrorPage page{.next_uid = 0}; page.next_uid;) {
    const uint64_t begin_uid = *page.next_uid;
    CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(page, FinishRows(transaction, begin_uid, should_repair));
      return {};
    }));
    for (const Charge& error : page.errors) {
      if (response.differences_size() == kUserPageSize) break;
      pb::UserUsage& difference = *response.add_differences();
      difference.set_uid(error.uid);
      difference.set_bytes(error.bytes);
      difference.set_file_count(error.file_count);
    }
  }
  co_return response;
}

}  // namespace

void ChargeOwner(Transaction& transaction, const pb::Attributes& inode, InodeChange change) {
  if (inode.is_partition()) return;
  const Charge charge = change == InodeChange::kDeletion ? Charge() : GetCharge(inode);
  const Result<Charge> previous =
      change == InodeChange::kCreation ? Charge() : LoadStoredCharge(transaction, inode.inode());
  if (!previous || *previous == charge) return;
  auto scan = LoadInodeScan(transaction, kCountPartition).value_or(std::nullopt);
  if (!scan) return;
  const bool is_pending = scan->IsPending(inode.inode());
  const auto add_delta = [&](const Charge& delta) {
    ChangeRow(transaction, *scan, delta, /*should_change_total=*/true, is_pending);
  };
  if (previous->uid == charge.uid) {
    add_delta(SubtractCharge(charge, *previous, charge.uid));
  } else {
    add_delta(SubtractCharge({}, *previous, previous->uid));
    add_delta(charge);
  }
  if (is_pending && change == InodeChange::kCreation) {
    ++scan->late_creation_count;
    StoreInodeScan(transaction, kCountPartition, *scan);
  }
}

// It counts as an orphan too, so that a refusal first waits for a possible abort.
void ChargePendingCreation(Transaction& transaction, uint32_t uid, int64_t delta) {
  UpdateQuotaUsage(transaction, MakeUserQuotaId(uid), [&](pb::QuotaUsage& usage) {
    AddCharge({.file_count = delta, .orphan_count = delta}, usage);
  });
}

Result<pb::ListUserUsageResponse> ListUserUsage(Transaction& transaction, uint64_t begin_uid) {
  ASSIGN_OR_RETURN(const auto scan, LoadInodeScan(transaction, kCountPartition));
  if (!scan || scan->value == kFirstGeneration) {
    return MakeError(ErrorCode::kBusy,
                     "the shards are still counting their inodes after `cluster upgrade`");
  }
  pb::ListUserUsageResponse response;
  RETURN_IF_ERROR(
      ScanUserRows(transaction, begin_uid, [&](uint32_t uid, const pb::QuotaUsage& row) {
        pb::UserUsage& usage = *response.add_usages();
        usage.set_uid(uid);
        usage.set_bytes(row.bytes());
        usage.set_file_count(row.stored_file_count());
        usage.set_reserved_bytes(row.reserved_bytes());
        return response.usages_size() < kUserPageSize;
      }));
  for (pb::UserUsage& usage : *response.mutable_usages()) {
    ASSIGN_OR_RETURN(const int64_t bytes,
                     LoadXattrBytes(transaction, MakeUserQuotaId(usage.uid())));
    usage.set_xattr_bytes(bytes);
  }
  response.set_is_end(response.usages_size() < kUserPageSize);
  return response;
}

Task<Result<pb::VerifyUserUsageResponse>> ContinueUserCount(const ShardContext& shard,
                                                            bool may_start_again,
                                                            bool should_repair) {
  pb::VerifyUserUsageResponse response;
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto stored_scan, LoadInodeScan(transaction, kCountPartition));
    const InodeScan scan = stored_scan.value_or(InodeScan());
    response.set_is_finished(!may_start_again && scan.value > kFirstGeneration);
    if (response.is_finished() || IsCounting(scan)) return {};
    StartInodeScan(transaction, kCountPartition, shard.shard_id, scan.value + 1);
    return transaction.ReserveOverwriteSpace();
  }));
  if (response.is_finished()) co_return response;
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await ScanNextInodes(shard, kCountPartition, VerifyInode));
  if (is_complete) co_return co_await FinishCount(shard, should_repair);
  shard.runtime.ReachTracePoint("user_usage.page_counted");
  co_return response;
}

}  // namespace epochfs
