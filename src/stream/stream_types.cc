#include "stream/stream_types.h"

#include "stream/extent_map.h"

namespace epochfs {

void StreamWrite::CoalesceExtents() {
  size_t last_index = 0;
  for (size_t index = 1; index < extents.size(); ++index) {
    if (!TryCoalesceExtents(extents[last_index], extents[index])) {
      extents[++last_index] = extents[index];
    }
  }
  extents.resize(last_index + 1);
}

}  // namespace epochfs
