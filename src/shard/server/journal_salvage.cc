#include "shard/server/journal_salvage.h"

#include <absl/container/flat_hash_map.h>

#include "map/cluster_map.h"
#include "shard/journal/journal_reader.h"
#include "shard/journal/journal_rollback.h"
#include "shard/replica/checkpoint_upload.h"
#include "shard/server/shard_methods.h"
#include "stream/stream_recovery.h"

namespace epochfs {
namespace {

constexpr Duration kQueryTimeout = 5s;

using Extents = google::protobuf::RepeatedPtrField<pb::Extent>;

// The parts of an image that the storage nodes still have.
class SurvivingImage {
 public:
  explicit SurvivingImage(const pb::ShardImage& image) : image_(image) {}

  Task<> Load(StorageClient& storage) {
    co_await LoadLengths(storage, image_.extents());
    for (const auto& file : image_.checkpoint().files())
      co_await LoadLengths(storage, file.extents());
    for (const auto& range : image_.compacted_ranges())
      co_await LoadLengths(storage, range.extents());
  }

  bool HasCheckpoint() const {
    return std::ranges::all_of(image_.checkpoint().files(), [&](const pb::Checkpoint::File& file) {
      return FindExtentGap(file.extents(), 0) >= file.size();
    });
  }

  // Returns the first journal offset, from `offset` on, that no replay can pass.
  uint64_t FindGap(uint64_t offset) const {
    for (const pb::CompactedRange& range : image_.compacted_ranges()) {
      if (range.begin_offset() < offset) continue;
      offset = FindExtentGap(image_.extents(), offset);
      if (offset < range.begin_offset() || FindExtentGap(range.extents(), 0) < range.batch_size()) {
        return offset;
      }
      offset = range.end_offset();
    }
    return FindExtentGap(image_.extents(), offset);
  }

 private:
  Task<> LoadLengths(StorageClient& storage, const Extents& extents) {
    for (const pb::Extent& extent : extents) {
      if (segment_lengths_.contains(extent.segment_id())) continue;
      const uint64_t length = co_await QuerySegmentLength(
          storage, {SegmentId{extent.segment_id()}, GroupId{extent.group_id()}});
      segment_lengths_[extent.segment_id()] = length;
    }
  }

  // `extents` are ascending.
  uint64_t FindExtentGap(const Extents& extents, uint64_t offset) const {
    for (const pb::Extent& extent : extents) {
      if (extent.offset() > offset) break;
      const uint64_t segment_length = segment_lengths_.at(extent.segment_id());
      const uint64_t stored_size =
          segment_length - std::min(segment_length, extent.segment_offset());
      offset = std::max(offset, extent.offset() + std::min(extent.length(), stored_size));
    }
    return offset;
  }

  const pb::ShardImage& image_;
  absl::flat_hash_map<uint64_t, uint64_t> segment_lengths_;  // By segment id.
};

// The manifest of an old backup lacks the takeovers that followed it.
bool HasLaterTakeover(const pb::JournalPosition& position, const pb::ShardImage& image) {
  return position.offset() > image.end_offset() &&
         position.takeover().sequence() >
             FindTakeover(image.takeovers(), image.end_offset()).sequence();
}

bool CanContinueFrom(const pb::JournalPosition& position, const pb::ShardImage& image) {
  return position.journal_id() == image.journal_id() && position.offset() >= image.begin_offset() &&
         !HasRolledBackBatches(position, image.rollback_offsets()) &&
         (!HasDivergentBatches(position, image.takeovers(), image.begin_offset()) ||
          HasLaterTakeover(position, image)) &&
         !IsInsideCompactedRange(image.compacted_ranges(), position.offset());
}

// Makes `image` end with its last complete batch before `gap_offset`.
Task<Status> CutImage(StorageClient& storage, pb::ShardImage& image, uint64_t gap_offset) {
  auto& ranges = *image.mutable_compacted_ranges();
  ranges.erase(std::ranges::lower_bound(ranges, gap_offset, {}, &pb::CompactedRange::begin_offset),
               ranges.end());
  image.set_end_offset(gap_offset);
  for (uint64_t offset = image.begin_offset(); offset < image.end_offset();) {
    std::vector<Bytes> batches;
    const Result<uint64_t> next_offset =
        co_await ReadJournalBatches(storage, image, offset, batches);
    if (HasErrorCode(next_offset, ErrorCode::kCorrupt)) {
      image.set_end_offset(offset);
    } else {
      CO_ASSIGN_OR_RETURN(offset, next_offset);
    }
  }
  co_return {};
}

// False if only a restore of the map has caused the rollback, or the shard is newer than the loss.
bool HasNewAcceptedLoss(const ClusterMap& map, const pb::ShardImage& image) {
  return std::ranges::any_of(map.pool(PoolId::kMetadata).accepted_losses(), [&](const auto& loss) {
    return loss.rollback_count() > image.initial_rollback_count() &&
           std::cmp_greater(loss.rollback_count(), image.rollback_offsets_size());
  });
}

struct RemoteReplica {
  Address address;
  uint64_t offset = 0;
};

// Returns the replica with the highest offset that `image` can continue from, among all other
// servers: one that has lost its role keeps its replica. The offset is 0 if none exists. After an
// accepted loss, fails while a server is down.
Task<Result<RemoteReplica>> FindNewestRemoteReplica(const ShardWriter& writer, RpcClient& rpc,
                                                    const pb::ShardImage& image) {
  std::vector<Address> addresses;
  for (const auto& [name, server] : writer.storage.map().metadata_servers()) {
    if (server.address() == writer.address) continue;
    if (server.is_up()) {
      addresses.push_back(server.address());
    } else if (HasNewAcceptedLoss(writer.storage.map(), image)) {
      co_return MakeError(
          ErrorCode::kUnavailable,
          "{0} is down and may have a newer replica; start it, or run `epochfs node remove {0}`",
          name);
    }
  }
  pb::FollowJournalRequest request;
  request.set_shard_id(ToInteger(writer.shard_id));
  RemoteReplica newest;
  for (const Address& address : addresses) {
    CO_ASSIGN_OR_RETURN(
        const pb::JournalPosition position,
        co_await rpc.Call(kGetReplicaPosition, address, request, {.timeout = kQueryTimeout}));
    if (CanContinueFrom(position, image) && position.offset() > newest.offset) {
      newest = {address, position.offset()};
    }
  }
  co_return newest;
}

// If `replica` is ahead of `end_offset`, asks its server to take the shard over, and fails.
Task<Status> YieldToNewerReplica(const ShardWriter& writer, RpcClient& rpc,
                                 const RemoteReplica& replica, uint64_t end_offset) {
  if (replica.offset <= end_offset) co_return {};
  pb::ConfirmWriterStoppedRequest request;
  request.set_shard_id(ToInteger(writer.shard_id));
  request.set_writer_instance_id(ToInteger(writer.instance_id()));
  CO_RETURN_IF_ERROR(
      co_await rpc.Call(kRequestTakeover, replica.address, request, {.timeout = kQueryTimeout}));
  co_return MakeError(ErrorCode::kUnavailable,
                      "this server reaches offset={}, but the replica at address={} has offset={}",
                      end_offset, replica.address, replica.offset);
}

}  // namespace

Task<Result<std::optional<SalvagedState>>> SalvageJournal(const ShardWriter& writer, RpcClient& rpc,
                                                          LocalReplica& replica,
                                                          pb::ShardImage image) {
  const pb::ShardImage recorded_image = image;
  SurvivingImage remains(recorded_image);
  co_await remains.Load(writer.storage);
  CO_ASSIGN_OR_RETURN(const RemoteReplica newest,
                      co_await FindNewestRemoteReplica(writer, rpc, recorded_image));
  const bool has_replica = CanContinueFrom(replica.position(), image);
  const uint64_t replica_offset = has_replica ? replica.position().offset() : 0;
  const bool has_checkpoint = remains.HasCheckpoint();
  if (has_checkpoint && remains.FindGap(image.begin_offset()) >= image.end_offset() &&
      replica_offset <= image.end_offset()) {
    CO_RETURN_IF_ERROR(co_await YieldToNewerReplica(writer, rpc, newest, image.end_offset()));
    co_return std::nullopt;
  }
  if (!has_checkpoint && !has_replica) {
    CO_RETURN_IF_ERROR(co_await YieldToNewerReplica(writer, rpc, newest, 0));
    co_return MakeError(
        ErrorCode::kUnavailable,
        "its checkpoint is lost, and this server has no replica at or after offset={}; "
        "start the metadata server that served it last",
        image.begin_offset());
  }
  if (has_replica && HasLaterTakeover(replica.position(), image)) {
    image.clear_takeovers();
    *image.add_takeovers() = replica.position().takeover();
  }
  // A replica that is ahead of the checkpoint also gets at least as far as the checkpoint does.
  const uint64_t checkpoint_offset = has_checkpoint ? image.checkpoint().journal_offset() : 0;
  image.set_begin_offset(std::max(replica_offset, checkpoint_offset));
  CO_RETURN_IF_ERROR(
      co_await CutImage(writer.storage, image, remains.FindGap(image.begin_offset())));
  CO_RETURN_IF_ERROR(co_await YieldToNewerReplica(writer, rpc, newest, image.end_offset()));
  do {
    CO_RETURN_IF_ERROR(co_await replica.CatchUp(image));
  } while (replica.position().offset() < image.end_offset());
  LOG(kError,
      "shard={} has lost stored metadata, and continues from offset={}; its journal ended at "
      "offset={}",
      writer.shard_id, image.end_offset(), recorded_image.end_offset());
  UploadProgress progress;
  CO_ASSIGN_OR_RETURN(pb::Checkpoint checkpoint,
                      co_await UploadCheckpoint(
                          writer, replica, {},
                          writer.storage.map().ComputePoolCapacity(PoolId::kMetadata), progress));
  co_return SalvagedState{std::move(checkpoint), replica.position().takeover()};
}

}  // namespace epochfs
