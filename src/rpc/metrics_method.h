#pragma once

#include "proto/metrics.pb.h"
#include "rpc/method.h"

namespace epochfs {

// Served by every RpcServer.
inline constexpr Method<pb::GetMetricsRequest, pb::MetricTotals> kGetMetrics{
    {99, "GetMetrics", Role::kServer | Role::kAdmin}};

}  // namespace epochfs
