#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochfs {

// Divides a process's descriptors among the uses whose number grows with the load or the data. A
// server ends if it cannot open one of its own files, so none of them may take the last descriptor.
// The shares leave 5/64 of the limit for the uses of a fixed size.
class DescriptorBudget {
 public:
  explicit DescriptorBudget(Runtime& runtime) : limit_(runtime.GetDescriptorLimit()) {}

  size_t incoming_connection_count() const { return GetShare(2); }
  size_t metrics_connection_count() const { return GetShare(64); }
  size_t outgoing_connection_count_per_lane() const { return GetShare(8); }
  size_t tunnel_count() const { return GetShare(32); }
  size_t container_count() const { return GetShare(16); }
  size_t database_file_count() const { return GetShare(16); }

 private:
  size_t GetShare(size_t divisor) const { return std::max<size_t>(limit_ / divisor, 1); }

  size_t limit_;
};

}  // namespace epochfs
