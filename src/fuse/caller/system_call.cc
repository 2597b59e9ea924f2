#include "fuse/caller/system_call.h"

#include <absl/strings/str_split.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/text_file.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kWarningInterval = 1min;
constexpr Duration kMinSleepPollInterval = 10us;
constexpr Duration kMaxSleepPollInterval = 30s;
// The fields of /proc/TID/syscall: the number, six arguments, the stack and instruction pointers.
constexpr size_t kFieldCount = 9;
constexpr size_t kFlagsFieldIndex = 6;
constexpr size_t kStackPointerFieldIndex = 7;
// The descriptors are among the first three arguments. No 32-bit call with one of these numbers
// accesses a file's content.
constexpr std::array kSynchronousCalls{
    SYS_read,     SYS_pread64,  SYS_readv,           SYS_preadv,   SYS_preadv2,
    SYS_write,    SYS_pwrite64, SYS_writev,          SYS_pwritev,  SYS_pwritev2,
    SYS_sendfile, SYS_splice,   SYS_copy_file_range, SYS_ftruncate};
constexpr size_t kDescriptorArgumentCount = 3;

#ifdef __x86_64__
// The i386 numbers of the calls that write, with their 64-bit numbers. A 64-bit thread can have a
// low stack too, but none of its calls with one of these numbers takes a descriptor.
constexpr auto kWriteCallsOf32BitThreads = std::to_array<std::pair<uint64_t, uint64_t>>({
    {4, SYS_write},
    {146, SYS_writev},
    {181, SYS_pwrite64},
    {248, SYS_io_submit},
    {334, SYS_pwritev},
    {379, SYS_pwritev2},
});
#else
constexpr std::array<std::pair<uint64_t, uint64_t>, 0> kWriteCallsOf32BitThreads{};
#endif

std::optional<uint64_t> Translate32BitWriteCall(uint64_t number) {
  for (const auto& [number_32_bit, number_64_bit] : kWriteCallsOf32BitThreads) {
    if (number == number_32_bit) return number_64_bit;
  }
  return std::nullopt;
}

uint64_t ParseField(const std::string& field) { return std::stoull(field, nullptr, 0); }

}  // namespace

SystemCall ParseSystemCall(const std::string& text, pid_t thread_id, InodeId inode) {
  using enum SystemCall::Type;
  const std::vector<std::string> fields = absl::StrSplit(text, ' ');
  if (fields.size() != kFieldCount) return {};
  // A 32-bit thread, which has other call numbers, has a 32-bit stack pointer.
  const bool may_be_32_bit = ParseField(fields[kStackPointerFieldIndex]) <= UINT32_MAX;
  const std::optional<uint64_t> translated_number =
      may_be_32_bit ? Translate32BitWriteCall(ParseField(fields.front())) : std::nullopt;
  const uint64_t number = translated_number.value_or(ParseField(fields.front()));
  const bool is_32_bit = translated_number.has_value();
  // A worker of io_uring has no instruction pointer, and the arguments of an unrelated call.
  if (number == SYS_io_uring_enter || ParseField(fields.back()) == 0) return {.type = kIoUring};
  decltype(SystemCall::arguments) arguments{};
  std::ranges::transform(std::span(fields).subspan(1, arguments.size()), arguments.begin(),
                         ParseField);
  if (number == SYS_io_submit)
    return {.type = kAio, .arguments = arguments, .is_32_bit = is_32_bit};
  const auto refers_to_inode = [&](const std::string& argument) {
    return ReadFilePosition(thread_id, static_cast<int>(ParseField(argument)), inode).has_value();
  };
  // The other arguments of a 64-bit call with the same number can be leftovers of earlier calls.
  const size_t descriptor_count = is_32_bit ? 1 : kDescriptorArgumentCount;
  SystemCall call;
  const bool is_synchronous =
      std::ranges::count(kSynchronousCalls, number) != 0 &&
      std::ranges::any_of(std::span(fields).subspan(1, descriptor_count), refers_to_inode);
  if (!is_synchronous && may_be_32_bit) return call;
  if (is_synchronous) call.type = kSynchronous;
  if (is_synchronous && number == SYS_pwritev2)
    call.write_flags = static_cast<int>(ParseField(fields[kFlagsFieldIndex]));
  call.number = number;
  call.arguments = arguments;
  call.is_32_bit = is_32_bit;
  return call;
}

std::optional<SystemCall> TryReadSystemCall(Request& request, InodeId inode) {
  const std::string text = request.mount().system_call_files.ReadText(request.thread_id());
  if (text.starts_with("running")) return std::nullopt;
  return ParseSystemCall(text, request.thread_id(), inode);
}

Task<Result<SystemCall>> ReadSystemCall(Request& request, InodeId inode) {
  for (Duration delay = kMinSleepPollInterval;
       delay < kMaxSleepPollInterval && !request.is_answered(); delay *= 2) {
    if (const std::optional<SystemCall> call = TryReadSystemCall(request, inode)) co_return *call;
    co_await request.mount().runtime.Sleep(delay);
  }
  co_return MakeError(ErrorCode::kIo, "thread_id={} does not wait for its request",
                      request.thread_id());
}

std::optional<uint64_t> ReadFilePosition(pid_t thread_id, int descriptor, InodeId inode) {
  const auto info = ReadTextFile(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor));
  if (!info || !info->contains(fmt::format("\nino:\t{}\n", ToInteger(inode)))) return std::nullopt;
  return ParseField(info->substr(info->find('\t')));  // The first line is "pos:".
}

void LogRefusal(Request& request, InodeId inode, std::string_view reason) {
  MountState& mount = request.mount();
  const TimePoint now = mount.runtime.GetTime();
  if (now < mount.next_refusal_warning_time) return;
  mount.next_refusal_warning_time = now + kWarningInterval;
  LOG(kWarning, "refusing a call of thread_id={} on inode={}: {}", request.thread_id(), inode,
      reason);
}

}  // namespace epochfs::fuse
