#pragma once

#include <google/protobuf/empty.pb.h>
#include <google/protobuf/wrappers.pb.h>

#include "rpc/method.h"

namespace epochfs {

// Served by every RpcServer, whatever the length of its request queue. Returns its name, and the
// request's payload.
inline constexpr Method<google::protobuf::Empty, google::protobuf::StringValue> kPing{
    {98, "Ping", Role::kServer, Priority::kUrgent}};

}  // namespace epochfs
