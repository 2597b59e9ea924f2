#include "shard/journal/journal_manifest.h"

#include "map/cluster_map.h"
#include "runtime/backoff.h"
#include "shard/journal/batch_format.h"
#include "shard/journal/journal_reader.h"
#include "shard/keys.h"
#include "stream/stream_recovery.h"

namespace epochfs {
namespace {

Task<Result<pb::ShardManifest>> ReadManifest(const ShardWriter& writer) {
  pb::ReadManifestRequest request;
  request.set_shard_id(ToInteger(writer.shard_id));
  return writer.map_service.Call(kReadManifest, std::move(request));
}

Result<pb::JournalManifest> ParseBody(const pb::ShardManifest& manifest) {
  ASSIGN_OR_RETURN(auto body, ParseValue<pb::JournalManifest>(manifest.body()));
  if (!manifest.body().empty() && !kJournalFormats.IsKnown(body.format_version())) {
    return MakeError(ErrorCode::kUnsupported, "the journal has format_version={}; expected 1 to {}",
                     body.format_version(), kJournalFormatVersion);
  }
  return body;
}

bool IsJournalSegment(const pb::RegisteredSegment& segment, InstanceId writer_instance_id) {
  return InstanceId{segment.writer_instance_id()} == writer_instance_id &&
         StreamId{segment.stream_id()} == kJournalStreamId;
}

std::vector<pb::SegmentGrant> ListJournalSegments(const pb::ShardManifest& manifest,
                                                  InstanceId writer_instance_id) {
  std::vector<pb::SegmentGrant> grants;
  for (const pb::RegisteredSegment& segment : manifest.segments()) {
    if (!IsJournalSegment(segment, writer_instance_id)) continue;
    pb::SegmentGrant& grant = grants.emplace_back();
    grant.set_segment_id(segment.segment_id());
    grant.set_group_id(segment.group_id());
    grant.set_group_version(segment.group_version());
  }
  return grants;
}

}  // namespace

Task<Result<PreviousWriter>> JournalManifest::TakeOver(Salvage salvage) {
  for (Backoff backoff(writer_.runtime(), 20ms, 1s);; co_await backoff.Wait()) {
    const Result<pb::ShardManifest> manifest = co_await ReadManifest(writer_);
    if (!manifest) {
      LOG(kWarning, "shard={} cannot read its manifest: {}", writer_.shard_id,
          manifest.error().message);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const pb::JournalManifest body, ParseBody(*manifest));
    feature_level_ = kJournalFormats.GetLevel(body.format_version());
    if (!recovery_start_time_) recovery_start_time_ = writer_.runtime().GetTime();
    Result<PreviousWriter> previous_writer = co_await RecoverJournal(*manifest, body);
    if (!previous_writer) {
      LOG(kWarning, "shard={} cannot recover its journal: {}", writer_.shard_id,
          previous_writer.error().message);
      continue;
    }
    if (const Status status = co_await ApplyRollback(salvage); !status) {
      LOG(kError, "shard={} cannot continue after the loss: {}", writer_.shard_id,
          status.error().message);
      continue;
    }
    recovery_start_time_.reset();
    // A salvaged replica's takeover may be earlier or later than the manifest's last one.
    AddTakeover(1 + std::max(FindTakeover(body.image().takeovers(), UINT64_MAX).sequence(),
                             FindTakeover(takeovers_, UINT64_MAX).sequence()));
    writer_.runtime().ReachTracePoint("shard.journal_recovered");
    co_await Commit(checkpoint_, begin_offset_);
    writer_.runtime().ReachTracePoint("shard.takeover_committed");
    co_return previous_writer;
  }
}

Task<> JournalManifest::WaitForFeatureLevel(FeatureLevel level) const {
  while (feature_level_ < level) co_await committed_.Wait();
}

Duration JournalManifest::GetRecoveryDuration() const {
  return recovery_start_time_ ? writer_.runtime().GetTime() - *recovery_start_time_ : 0s;
}

Task<Result<PreviousWriter>> JournalManifest::RecoverJournal(const pb::ShardManifest& manifest,
                                                             const pb::JournalManifest& body) {
  const InstanceId previous_instance_id{body.writer_instance_id()};
  ShardSegmentAllocator tail_allocator = writer_.MakeAllocator(kTailCopyStreamId);
  rollback_offsets_ = body.image().rollback_offsets();
  LastRequest last_request{.writer_id = previous_instance_id};
  RecoveryRequest request{.stream_id = kJournalStreamId,
                          .segments = ListJournalSegments(manifest, previous_instance_id),
                          .committed_sequence = body.committed_sequence(),
                          .blocklist_epoch = writer_.takeover_epoch,
                          .should_skip_lost_writes = HasNewRollback(),
                          .tail_space_class = pb::SPACE_CLASS_JOURNAL,
                          .last_request = &last_request};
  CO_ASSIGN_OR_RETURN(const std::vector<StreamWrite> writes,
                      co_await RecoverStream(writer_.storage, std::move(request), &tail_allocator));
  const pb::ShardImage& image = body.image();
  journal_id_ = body.has_image() ? image.journal_id() : 1 + writer_.runtime().GetRandom(UINT64_MAX);
  const ClusterMap& map = writer_.storage.map();
  const bool is_new = !body.has_image() && map.FindShard(writer_.shard_id)->creation_epoch() != 0;
  initial_rollback_count_ = is_new ? map.rollback_count() : image.initial_rollback_count();
  end_offset_ = writes.empty() ? image.end_offset() : writes.back().end_offset();
  extents_ = {};
  for (const pb::Extent& extent : image.extents()) extents_.Insert(extent);
  compacted_ranges_ = image.compacted_ranges();
  takeovers_ = image.takeovers();
  checkpoint_ = image.checkpoint();
  begin_offset_ = image.begin_offset();
  for (const StreamWrite& write : writes) {
    for (const pb::Extent& extent : write.extents) extents_.Insert(extent);
  }
  co_return PreviousWriter{previous_instance_id, body.writer_address(), last_request.max_send_time};
}

void JournalManifest::AddTakeover(uint64_t sequence) {
  pb::JournalTakeover takeover;
  takeover.set_takeover_id(1 + writer_.runtime().GetRandom(UINT64_MAX));
  takeover.set_sequence(sequence);
  takeover.set_begin_offset(end_offset_);
  if (!takeovers_.empty() && takeovers_.rbegin()->begin_offset() == end_offset_) {
    takeovers_.RemoveLast();  // It wrote no batch.
  }
  takeovers_.Add(std::move(takeover));
}

bool JournalManifest::HasNewRollback() const {
  return std::cmp_less(rollback_offsets_.size(), writer_.storage.map().rollback_count());
}

// Recovery has used the groups' latest versions, so the map has each rollback that affects it.
Task<Status> JournalManifest::ApplyRollback(const Salvage& salvage) {
  if (!HasNewRollback()) co_return {};
  const uint64_t rollback_count = writer_.storage.map().rollback_count();
  // A long upload is no stall, but another server may succeed where this one fails.
  const std::optional<TimePoint> start_time = std::exchange(recovery_start_time_, std::nullopt);
  Result<std::optional<SalvagedState>> result = co_await salvage(BuildImage());
  recovery_start_time_ = start_time;
  CO_ASSIGN_OR_RETURN(std::optional<SalvagedState> state, std::move(result));
  if (state) {
    checkpoint_ = std::move(state->checkpoint);
    takeovers_.Clear();
    takeovers_.Add(std::move(state->takeover));
    begin_offset_ = end_offset_ = checkpoint_.journal_offset();
    extents_ = {};
    compacted_ranges_.Clear();
  }
  rollback_offsets_.Resize(static_cast<int>(rollback_count), end_offset_);
  co_return {};
}

void JournalManifest::AddWrite(const StreamWrite& write) {
  CHECK(write.offset() == end_offset_, "offset={} end_offset={}", write.offset(), end_offset_);
  for (const pb::Extent& extent : write.extents) extents_.Insert(extent);
  end_offset_ = write.end_offset();
  last_sequence_ = write.sequence;
  write_added_.NotifyAll();
}

void JournalManifest::AddFinishedSegments(const std::vector<SegmentId>& segment_ids) {
  finished_segment_ids_.insert(segment_ids.begin(), segment_ids.end());
}

void JournalManifest::AddCompactedRange(pb::CompactedRange range) {
  extents_.Erase(range.begin_offset(), range.end_offset() - range.begin_offset());
  compacted_ranges_.erase(std::ranges::lower_bound(compacted_ranges_, range.begin_offset(), {},
                                                   &pb::CompactedRange::begin_offset),
                          compacted_ranges_.end());
  compacted_ranges_.Add(std::move(range));
}

Task<> JournalManifest::Commit(pb::Checkpoint checkpoint, uint64_t begin_offset) {
  CHECK(begin_offset <= checkpoint.journal_offset() && checkpoint.journal_offset() <= end_offset_);
  checkpoint_ = std::move(checkpoint);
  begin_offset_ = begin_offset;
  if (begin_offset > 0) extents_.Erase(0, begin_offset);
  compacted_ranges_.erase(compacted_ranges_.begin(),
                          std::ranges::upper_bound(compacted_ranges_, begin_offset, {},
                                                   &pb::CompactedRange::end_offset));
  while (takeovers_.size() > 1 && takeovers_[1].begin_offset() < begin_offset) {
    takeovers_.erase(takeovers_.begin());
  }
  for (Backoff backoff(writer_.runtime(), 20ms, 1s);; co_await backoff.Wait()) {
    const Status status = co_await SwapManifest();
    if (status) co_return;
    LOG(kWarning, "shard={} cannot commit its manifest: {}", writer_.shard_id,
        status.error().message);
  }
}

pb::ShardImage JournalManifest::BuildImage(const pb::JournalPosition& position) const {
  pb::ShardImage image;
  image.set_journal_id(journal_id_);
  *image.mutable_rollback_offsets() = rollback_offsets_;
  *image.mutable_takeovers() = takeovers_;
  image.set_initial_rollback_count(initial_rollback_count_);
  if (position.journal_id() == journal_id_ && position.offset() >= begin_offset_ &&
      !IsInsideCompactedRange(compacted_ranges_, position.offset())) {
    image.set_begin_offset(std::min(position.offset(), end_offset_));
  } else {
    *image.mutable_checkpoint() = checkpoint_;
    image.set_begin_offset(begin_offset_);
  }
  image.set_end_offset(end_offset_);
  image.set_checkpoint_offset(checkpoint_.journal_offset());
  for (const pb::Checkpoint::File& file : checkpoint_.files()) {
    image.set_checkpoint_size_bytes(image.checkpoint_size_bytes() + file.size());
  }
  for (pb::Extent& extent :
       extents_.FindRange(image.begin_offset(), end_offset_ - image.begin_offset())) {
    *image.add_extents() = std::move(extent);
  }
  for (const pb::CompactedRange& range : compacted_ranges_) {
    if (range.end_offset() > image.begin_offset()) *image.add_compacted_ranges() = range;
  }
  return image;
}

uint64_t JournalManifest::GetCompactionSavings(uint64_t offset) const {
  uint64_t saved_bytes = 0;
  for (const pb::CompactedRange& range : compacted_ranges_) {
    if (range.begin_offset() < offset) continue;
    saved_bytes += range.end_offset() - range.begin_offset() - range.batch_size();
  }
  return saved_bytes;
}

std::vector<SegmentLocation> JournalManifest::FindUnreferencedSegments(
    const pb::ShardManifest& manifest, const pb::ShardImage& image) const {
  absl::flat_hash_set<uint64_t> referenced_ids;
  const auto add_references = [&](const auto& message) {
    for (const pb::Extent& extent : message.extents()) referenced_ids.insert(extent.segment_id());
  };
  add_references(image);
  std::ranges::for_each(image.checkpoint().files(), add_references);
  std::ranges::for_each(image.compacted_ranges(), add_references);
  std::vector<SegmentLocation> segments;
  for (const pb::RegisteredSegment& segment : manifest.segments()) {
    const SegmentId segment_id{segment.segment_id()};
    const bool may_get_writes = IsJournalSegment(segment, writer_.instance_id()) &&
                                !finished_segment_ids_.contains(segment_id);
    if (!may_get_writes && !referenced_ids.contains(segment.segment_id())) {
      segments.push_back({segment_id, GroupId{segment.group_id()}});
    }
  }
  return segments;
}

Task<Status> JournalManifest::SwapManifest() {
  CO_ASSIGN_OR_RETURN(const pb::ShardManifest manifest, co_await ReadManifest(writer_));
  pb::JournalManifest body;
  *body.mutable_image() = BuildImage();
  const FeatureLevel level = std::max(feature_level_, writer_.storage.map().feature_level());
  body.set_format_version(kJournalFormats.GetVersion(level));
  body.set_writer_instance_id(ToInteger(writer_.instance_id()));
  body.set_committed_sequence(last_sequence_);
  body.set_writer_address(writer_.address);
  std::vector<SegmentLocation> unreferenced = FindUnreferencedSegments(manifest, body.image());

  pb::SwapManifestRequest request;
  request.set_shard_id(ToInteger(writer_.shard_id));
  request.set_expected_version(manifest.version());
  request.set_body(body.SerializeAsString());
  for (const SegmentLocation& segment : unreferenced) {
    request.add_deregistered_segment_ids(ToInteger(segment.segment_id));
  }
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await writer_.map_service.Call(kSwapManifest, std::move(request)));
  for (const SegmentLocation& segment : unreferenced) {
    finished_segment_ids_.erase(segment.segment_id);
  }
  deletions_.Spawn(DeleteSegments(std::move(unreferenced), response.is_mirrored()));
  feature_level_ = level;
  committed_.NotifyAll();
  co_return {};
}

Task<> JournalManifest::DeleteSegments(std::vector<SegmentLocation> segments, bool is_mirrored) {
  // The map service answers this request only once a restore no longer needs the segments.
  pb::FindUnregisteredSegmentsRequest request;
  if (!segments.empty()) request.add_segment_ids(ToInteger(segments.front().segment_id));
  for (Backoff backoff(writer_.runtime(), 100ms, 5s); !is_mirrored;) {
    co_await backoff.Wait();
    is_mirrored =
        (co_await writer_.map_service.Call(kFindUnregisteredSegments, request)).has_value();
  }
  // A node that misses the request collects the deregistered segments by itself.
  std::ignore = co_await writer_.storage.DeleteSegments(std::move(segments));
}

}  // namespace epochfs
