// The remote procedures of the change feed. Each is idempotent, is served by the active server of
// the request's shard, and fails with kWrongServer anywhere else.
#pragma once

#include "base/result.h"
#include "proto/feed.pb.h"
#include "rpc/method.h"

namespace epochfs {

inline constexpr size_t kMaxConsumerNameLength = 64;
inline constexpr size_t kMaxConsumerCount = 256;
inline constexpr Duration kMaxFeedWait = 1s;
// From an instance's last renewal or acknowledgement, until another may acknowledge for its
// consumer.
inline constexpr Duration kConsumerLeaseDuration = 4s;
inline constexpr Duration kMaxConsumerLeaseWait = 2 * kConsumerLeaseDuration;
inline constexpr Role kFeedRoles = Role::kConsumer | Role::kAdmin | Role::kServer;

inline std::unexpected<Error> MakeUnknownConsumerError(std::string_view consumer_name) {
  return MakeError(ErrorCode::kNotFound, "consumer \"{}\" is not registered", consumer_name);
}

// Starts a consumer at the shard's next record. An existing consumer keeps its cursor.
// The consumer belongs to the caller's key, or to the key_name that an administrator passes. This
// and the next two methods fail with kNotPermitted for any other consumer key.
inline constexpr Method<pb::FeedConsumerRequest, pb::FeedConsumerResponse> kRegisterConsumer{
    {500, "RegisterConsumer", kFeedRoles}};

// Removes a consumer if it exists, which releases the records that only it retained.
inline constexpr Method<pb::FeedConsumerRequest, pb::FeedConsumerResponse> kDeregisterConsumer{
    {501, "DeregisterConsumer", kFeedRoles}};

// Durably advances a cursor; it never moves back. Fails with kNotFound for an unknown consumer, or
// kOutOfRange for a record beyond the end. Fails with kBusy if the cursor is bound to another index
// database, or if another instance holds the consumer's lease throughout kMaxConsumerLeaseWait
// or has taken it from the caller.
inline constexpr Method<pb::AcknowledgeFeedRequest, pb::FeedConsumerResponse> kAcknowledgeFeed{
    {502, "AcknowledgeFeed", kFeedRoles}};

inline constexpr Method<pb::GetFeedStatusRequest, pb::FeedStatus> kGetFeedStatus{
    {503, "GetFeedStatus", kFeedRoles}};

// A long poll of at most kMaxFeedWait. Fails with kNotFound for an unknown consumer, or kOutOfRange
// if every consumer has acknowledged start_record or if it is beyond the next record.
inline constexpr Method<pb::ReadFeedRequest, pb::ReadFeedResponse> kReadFeed{
    {504, "ReadFeed", kFeedRoles}};

// Has no effect unless the caller holds the consumer's lease.
inline constexpr Method<pb::FeedConsumerRequest, pb::FeedConsumerResponse> kRenewConsumerLease{
    {506, "RenewConsumerLease", kFeedRoles}};

// Ends the consumer's lease early if the caller holds it.
inline constexpr Method<pb::FeedConsumerRequest, pb::FeedConsumerResponse> kReleaseConsumerLease{
    {508, "ReleaseConsumerLease", kFeedRoles}};

// See feed/server/clock_exchange.h.
inline constexpr Method<pb::ExchangeClockRequest, pb::ExchangeClockResponse> kExchangeClock{
    {507, "ExchangeClock", Role::kServer}};

inline constexpr size_t kMaxLinkQueryCount = 256;

// Returns the names that the shard's directories had at the times of retained records.
inline constexpr Method<pb::GetDirectoryLinksRequest, pb::GetDirectoryLinksResponse>
    kGetDirectoryLinks{{505, "GetDirectoryLinks", kFeedRoles}};

}  // namespace epochfs
