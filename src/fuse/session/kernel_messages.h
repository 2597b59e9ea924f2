// The parts of the FUSE protocol that the mount handles without libfuse.
#pragma once

#include <linux/fuse.h>
#include <unistd.h>

#include "base/bytes.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

// No request of the kernel has this opcode.
inline constexpr uint32_t kMarkerOpcode = 0;

// libfuse's limit for the data of a write, and a page for its headers.
inline size_t GetMaxMessageSize() { return size_t{257} * getpagesize(); }

// Returns a request as the kernel would send it, with one 64-bit argument.
inline Bytes MakeRequest(uint32_t opcode, uint64_t request_id, uint64_t argument = 0) {
  const struct {
    fuse_in_header header;
    uint64_t argument;
  } message{.header = {.len = sizeof(message), .opcode = opcode, .unique = request_id},
            .argument = argument};
  return Bytes::Copy({reinterpret_cast<const char*>(&message), sizeof(message)});
}

// `header` starts a whole request. Replaces FUSE_ROOT_ID by `root`.
inline void TranslateRoot(fuse_in_header& header, KernelNode root) {
  const auto translate = [&](uint64_t& node_id) {
    if (node_id == FUSE_ROOT_ID) node_id = root.id;
  };
  translate(header.nodeid);
  if (header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2)
    translate(reinterpret_cast<fuse_rename_in*>(&header + 1)->newdir);
}

}  // namespace epochfs::fuse
