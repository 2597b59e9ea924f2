// Strong identifier types. They compare and hash, but never convert implicitly.
#pragma once

#include <cstdint>
#include <type_traits>
#include <utility>

namespace epochfs {

enum class Epoch : uint64_t {};       // Cluster map version. Epoch{0} precedes the first map.
enum class InstanceId : uint64_t {};  // One start of a client or server. Increasing; 0 is none.
enum class NodeId : uint32_t {};      // A storage node, across its restarts. 0 is none.
enum class GroupId : uint32_t {};     // A replica group of three storage nodes. Never reused.
enum class ShardId : uint32_t {};     // A metadata shard, numbered from 0.
enum class InodeId : uint64_t {};     // Never reused. Names its shard: see MakeInodeId.
enum class SegmentId : uint64_t {};   // Never reused. Names its authority: see MakeSegmentId.
enum class StreamId : uint64_t {};    // Never reused within its authority.

enum class PoolId : uint8_t { kData = 0, kMetadata = 1, kFeed = 2 };

// Inode ids stay below 2^53, so that JSON parsers with double-precision numbers read them exactly.
inline constexpr int kInodeCounterBits = 43;
inline constexpr uint64_t kMaxInodeCounter = (uint64_t{1} << kInodeCounterBits) - 1;
inline constexpr int kSegmentCounterBits = 52;
inline constexpr uint32_t kMaxShardCount = 1024;
// The authority of journal and checkpoint segments: the map service.
inline constexpr ShardId kMapServiceAuthority{kMaxShardCount};

constexpr InodeId MakeInodeId(ShardId shard, uint64_t counter) {
  return InodeId{uint64_t{std::to_underlying(shard)} << kInodeCounterBits | counter};
}
constexpr ShardId GetShard(InodeId inode_id) {
  return static_cast<ShardId>(std::to_underlying(inode_id) >> kInodeCounterBits);
}
constexpr uint64_t GetCounter(InodeId inode_id) {
  return std::to_underlying(inode_id) & kMaxInodeCounter;
}
constexpr SegmentId MakeSegmentId(ShardId authority, uint64_t counter) {
  return SegmentId{uint64_t{std::to_underlying(authority)} << kSegmentCounterBits | counter};
}
constexpr ShardId GetAuthority(SegmentId segment_id) {
  return static_cast<ShardId>(std::to_underlying(segment_id) >> kSegmentCounterBits);
}

static_assert(MakeInodeId(ShardId{kMaxShardCount - 1}, kMaxInodeCounter) < InodeId{1ULL << 53});

inline constexpr InodeId kRootInodeId = MakeInodeId(ShardId{0}, 1);

// Returns the integer value of an id, for protocol messages and arithmetic.
template <typename Id>
  requires std::is_scoped_enum_v<Id>
constexpr auto ToInteger(Id id) {
  return std::to_underlying(id);
}

// Lets fmt print every scoped enum of this namespace as its integer value.
template <typename Id>
  requires std::is_scoped_enum_v<Id>
constexpr uint64_t format_as(Id id) {  // NOLINT(readability-identifier-naming)
  return static_cast<uint64_t>(id);
}

}  // namespace epochfs
