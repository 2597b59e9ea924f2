#include "fuse/caller/io_uring_queues.h"

#include <algorithm>
#include <map>

namespace epochfs::fuse {
namespace {

constexpr size_t kCacheLineSize = 64;
constexpr size_t kMaxEntryCount = 65'536;  // The kernel's limit, with entries of twice the size.

struct Ring {
  uint64_t header_address = 0;
  uint64_t entries_address = 0;
  size_t entry_count = 0;
};

// Leaves the unreadable elements zero.
template <typename Element>
std::vector<Element> ReadArray(const FileDescriptor& memory, uint64_t address, size_t count) {
  std::vector<Element> elements(count);
  std::ignore = pread(memory.get(), elements.data(), count * sizeof(Element), address);
  return elements;
}

// The offsets in the header of a ring depend only on the kernel.
io_uring_params ReadHeaderLayout() {
  io_uring_params layout{};
  const FileDescriptor ring(io_uring_setup(/*entries=*/1, &layout));
  return layout;
}

// Returns how many elements of `submissions` each entry may take. Only the ring's creator knows
// whether it has IORING_SETUP_SQE128. The second half of such an entry is zero, except in a
// command.
std::vector<size_t> ListEntryStrides(std::span<const IoUringQueues::Submission> submissions,
                                     size_t entry_count) {
  const auto is_used = [](const IoUringQueues::Submission& submission) {
    return std::ranges::any_of(std::as_bytes(std::span(&submission.entry, 1)),
                               [](std::byte value) { return value != std::byte{}; });
  };
  if (submissions.size() < 2 * entry_count) return {1};
  if (std::ranges::any_of(submissions.subspan(entry_count), is_used)) return {2};
  for (size_t index = 1; index < entry_count; index += 2) {
    if (is_used(submissions[index]) && submissions[index - 1].entry.opcode != IORING_OP_URING_CMD)
      return {1};
  }
  return {1, 2};
}

// The kernel advances the head of a queue only at the end of the call that submits its entries.
void MarkUnconsumed(const FileDescriptor& memory, uint64_t header_address,
                    std::span<IoUringQueues::Submission> submissions) {
  static const io_uring_params kLayout = ReadHeaderLayout();
  const auto read_field = [&](uint32_t offset) {
    return ReadArray<uint32_t>(memory, header_address + offset, 1).front();
  };
  const uint32_t head = read_field(kLayout.sq_off.head);
  const uint32_t unconsumed_count = read_field(kLayout.sq_off.tail) - head;
  const uint32_t entry_count = read_field(kLayout.sq_off.ring_entries);
  if (unconsumed_count == 0 || unconsumed_count > entry_count || entry_count > submissions.size())
    return;
  // An optional array after the completions maps positions to entries. Its offset is only that of
  // the default layout, so it merely tells whether any entry may be at another position.
  const size_t completions_end =
      kLayout.cq_off.cqes + (read_field(kLayout.cq_off.ring_entries) * sizeof(io_uring_cqe));
  const auto indexes = ReadArray<uint32_t>(
      memory, header_address + ((completions_end + kCacheLineSize - 1) & ~(kCacheLineSize - 1)),
      entry_count);
  const bool has_array = std::ranges::count(indexes, 0) != entry_count;
  const std::vector<size_t> strides = ListEntryStrides(submissions, entry_count);
  for (uint32_t position = head; position != head + unconsumed_count; ++position) {
    const uint32_t index = position % entry_count;
    for (const size_t stride : strides) submissions[index * stride].may_be_unconsumed = true;
    if (!has_array || indexes[index] == index) continue;
    for (auto& submission : submissions) submission.may_be_unconsumed = true;
    return;
  }
}

}  // namespace

std::vector<IoUringQueues::Submission> ReadSubmissions(const FileDescriptor& memory,
                                                       const std::vector<SharedMapping>& mappings) {
  std::map<uint64_t, Ring> rings;  // By inode number.
  for (const SharedMapping& mapping : mappings) {
    if (!mapping.is_io_uring) continue;
    Ring& ring = rings[mapping.inode_number];
    if (mapping.offset == IORING_OFF_SQ_RING) ring.header_address = mapping.start_address;
    if (mapping.offset != IORING_OFF_SQES) continue;
    ring.entries_address = mapping.start_address;
    ring.entry_count = std::min(
        (mapping.end_address - mapping.start_address) / sizeof(io_uring_sqe), kMaxEntryCount);
  }
  std::vector<IoUringQueues::Submission> submissions;
  for (const auto& [inode_number, ring] : rings) {
    for (const auto& entry :
         ReadArray<io_uring_sqe>(memory, ring.entries_address, ring.entry_count))
      submissions.push_back({.entry = entry});
    MarkUnconsumed(memory, ring.header_address, std::span(submissions).last(ring.entry_count));
  }
  return submissions;
}

}  // namespace epochfs::fuse
