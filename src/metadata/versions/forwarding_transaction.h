#pragma once

#include "shard/shard_store.h"

namespace epochfs {

// Passes every call to another Transaction. A subclass overrides those that it changes.
class ForwardingTransaction : public Transaction {
 public:
  using ScanVisitor = absl::FunctionRef<bool(std::string_view, std::string_view)>;

  Result<std::optional<std::string_view>> Get(Partition partition, std::string_view key) override {
    return base_.Get(partition, key);
  }
  Result<std::optional<std::string_view>> Peek(Partition partition, std::string_view key) override {
    return base_.Peek(partition, key);
  }
  void AddPeekBarrier() override { base_.AddPeekBarrier(); }
  Status Scan(Partition partition, std::string_view begin_key, ScanVisitor visitor) override {
    return base_.Scan(partition, begin_key, visitor);
  }
  void Put(Partition partition, std::string_view key, std::string value) override {
    base_.Put(partition, key, std::move(value));
  }
  void Delete(Partition partition, std::string_view key) override { base_.Delete(partition, key); }
  void DeclareNew(Partition partition) override { base_.DeclareNew(partition); }
  uint64_t AllocateId() override { return base_.AllocateId(); }
  uint64_t GetFirstUnissuedId() override { return base_.GetFirstUnissuedId(); }
  Status AddFeedRecord(pb::FeedRecord record) override {
    base_.caller() = caller();
    return base_.AddFeedRecord(std::move(record));
  }
  Status ReserveSpace() override { return base_.ReserveSpace(); }
  Status ReserveNameRemovalSpace() override { return base_.ReserveNameRemovalSpace(); }
  Status ReserveOverwriteSpace() override { return base_.ReserveOverwriteSpace(); }
  Status ReserveReclamationSpace() override { return base_.ReserveReclamationSpace(); }
  Status ReserveOptionalSpace() override { return base_.ReserveOptionalSpace(); }
  void DeclareDataRemoval() override { base_.DeclareDataRemoval(); }
  void DeclareSmallDataRemoval() override { base_.DeclareSmallDataRemoval(); }
  void DeclareGrowingRemoval() override { base_.DeclareGrowingRemoval(); }
  void ReleaseFeedRecords(uint64_t last_record) override { base_.ReleaseFeedRecords(last_record); }
  void DependOnEarlierWrites() override { base_.DependOnEarlierWrites(); }
  void DeferWrites() override { base_.DeferWrites(); }
  void OnCommit(std::move_only_function<void()> effect) override {
    base_.OnCommit(std::move(effect));
  }
  std::unexpected<Error> RetryAfter(Task<> wait) override {
    return base_.RetryAfter(std::move(wait));
  }

 protected:
  explicit ForwardingTransaction(Transaction& base) : base_(base) {}
  ~ForwardingTransaction() = default;

  Transaction& base() const { return base_; }

 private:
  Transaction& base_;
};

}  // namespace epochfs
