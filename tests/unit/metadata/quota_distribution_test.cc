#include "metadata/quotas/quota_distribution.h"

#include <gtest/gtest.h>

#include <random>

namespace epochfs {
namespace {

constexpr uint64_t kQuotaCount = 5;
constexpr uint32_t kShardCount = 3;

TEST(QuotaDistributionTest, AllowancesAdmitTheRequestAndStayWithinEveryLimit) {
  for (uint32_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    const auto draw_below = [&](uint64_t bound) {
      return static_cast<uint32_t>(generator() % bound);
    };
    QuotaMap quotas;
    std::vector<pb::CollectUsageResponse> usages(kShardCount);
    for (uint64_t quota_id = 1; quota_id <= kQuotaCount; ++quota_id) {
      quotas[quota_id].set_parent_id(draw_below(quota_id));
      quotas[quota_id].set_byte_limit(200 + draw_below(1000));
      for (auto& usage : usages) usage.add_usages()->set_bytes(draw_below(10));
    }
    pb::RequestAllowanceRequest request;
    request.set_quota_id(1 + draw_below(kQuotaCount));
    request.set_requester_shard(draw_below(kShardCount));
    request.set_bytes(draw_below(1200));
    const QuotaDistribution distribution(quotas, usages);
    while (!distribution.CanAdmit(request)) request.set_bytes(request.bytes() - 1);

    const auto shards = distribution.DivideAllowances(request);
    std::map<uint64_t, int64_t> allowed_bytes;
    for (const pb::SetAllowancesRequest& shard : shards) {
      for (int index = 0; index < shard.quota_ids_size(); ++index) {
        for (const uint64_t quota_id : ListEnclosingQuotas(quotas, shard.quota_ids(index)))
          allowed_bytes[quota_id] += shard.allowances(index).max_bytes();
      }
    }
    for (const auto& [quota_id, quota] : quotas)
      ASSERT_LE(allowed_bytes.at(quota_id), quota.byte_limit());
    const int index = static_cast<int>(request.quota_id()) - 1;
    ASSERT_GE(shards[request.requester_shard()].allowances(index).max_bytes(),
              usages[request.requester_shard()].usages(index).bytes() + request.bytes());
  }
}

TEST(QuotaDistributionTest, OnlyOrphansOfAnExceededQuotaDelayARefusal) {
  // Quota 1 encloses 2, which is full, and 3.
  for (const int orphan_index : {0, 1, 2}) {
    QuotaMap quotas;
    pb::CollectUsageResponse usage;
    for (uint64_t quota_id = 1; quota_id <= 3; ++quota_id) {
      quotas[quota_id].set_parent_id(quota_id == 1 ? 0 : 1);
      quotas[quota_id].set_byte_limit(quota_id == 2 ? 10 : 100);
      usage.add_usages()->set_bytes(10);
    }
    usage.mutable_usages(orphan_index)->set_orphan_count(1);
    pb::RequestAllowanceRequest request;
    request.set_quota_id(2);
    request.set_bytes(1);
    EXPECT_EQ(QuotaDistribution(quotas, {usage}).MayAdmitWithoutOrphans(request),
              orphan_index == 1);
  }
}

}  // namespace
}  // namespace epochfs
