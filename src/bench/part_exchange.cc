#include "bench/part_exchange.h"

#include <absl/strings/numbers.h>

#include "bench/workloads/file_operations.h"

namespace epochfs::bench {
namespace {

constexpr Duration kPollInterval = 50ms;

std::string GetExchangeDirectoryPath(const RunContext& context) {
  return context.options.directory + "/parts";
}

// `topic` is "ready", "seed" or "result"; `part_index` is the sender.
std::string GetMessagePath(const RunContext& context, std::string_view topic, uint32_t part_index) {
  return fmt::format("{}/{}.{}", GetExchangeDirectoryPath(context), topic, part_index);
}

// Repeats `job` for as long as it fails with kNotFound.
Task<Status> RetryUntilFound(RunContext& context, Backend::Job job) {
  while (true) {
    const Status status = co_await context.backend.RunJob(0, job);
    if (!HasErrorCode(status, ErrorCode::kNotFound) || context.is_stop_requested) co_return status;
    co_await context.runtime.Sleep(kPollInterval);
  }
}

Task<Status> SendMessage(RunContext& context, std::string_view topic, std::string content) {
  const std::string path = GetMessagePath(context, topic, context.options.part_index);
  co_return co_await RetryUntilFound(context, [&](FileSystem& file_system) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.CreateFile(path + ".tmp"));
    CO_RETURN_IF_ERROR(co_await file->Write(0, Bytes::Copy(content)));
    CO_RETURN_IF_ERROR(co_await file->Close());
    co_return co_await file_system.Rename(path + ".tmp", path);
  });
}

Task<Result<std::string>> ReceiveMessage(RunContext& context, std::string_view topic,
                                         uint32_t part_index) {
  const std::string path = GetMessagePath(context, topic, part_index);
  std::string content;
  CO_RETURN_IF_ERROR(
      co_await RetryUntilFound(context, [&](FileSystem& file_system) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.OpenFileForReading(path));
        while (true) {
          CO_ASSIGN_OR_RETURN(const BytesList data, co_await file->Read(content.size(), kMiB));
          if (GetTotalSize(data) == 0) co_return co_await file->Close();
          content += Concatenate(data).view();
        }
      }));
  ++context.step_item_count;
  co_return content;
}

Task<Status> RemoveExchangeDirectory(const RunContext& context, FileSystem& file_system) {
  for (uint32_t index = 1; index < context.options.part_count; ++index) {
    CO_RETURN_IF_ERROR(co_await file_system.RemoveFile(GetMessagePath(context, "ready", index)));
    CO_RETURN_IF_ERROR(co_await file_system.RemoveFile(GetMessagePath(context, "result", index)));
  }
  CO_RETURN_IF_ERROR(co_await file_system.RemoveFile(GetMessagePath(context, "seed", 0)));
  co_return co_await file_system.RemoveDirectory(GetExchangeDirectoryPath(context));
}

// The options that must be the same in all parts for their sum to be meaningful.
std::string FormatCommonOptions(const BenchOptions& options) {
  return fmt::format(
      "case={} parts={} seconds={} warmup={} rate={} size={} fsync={} shared_directory={} "
      "shared_listing={} interval={} idle_first_part={}",
      options.bench_case.name, options.part_count, options.seconds, options.warmup_seconds,
      options.files_per_second, options.size_bytes, options.should_fsync,
      options.GetSharedDirectoryProbability(), !options.is_shared_listing_disabled,
      options.interval_seconds, options.is_first_part_idle);
}

}  // namespace

Task<Status> StartOtherParts(RunContext& context) {
  if (context.options.part_count == 1) co_return {};
  context.StartStep("ready parts");
  const std::string directory_path = GetExchangeDirectoryPath(context);
  CO_RETURN_IF_ERROR(co_await context.backend.RunJob(
      0, [&](FileSystem& file_system) { return file_system.MakeDirectory(directory_path); }));
  const std::string expected_options = FormatCommonOptions(context.options);
  for (uint32_t index = 1; index < context.options.part_count; ++index) {
    CO_ASSIGN_OR_RETURN(const std::string options,
                        co_await ReceiveMessage(context, "ready", index));
    if (options != expected_options) {
      co_return MakeError(ErrorCode::kInvalidArgument, "part {} has {}, but part 0 has {}", index,
                          options, expected_options);
    }
  }
  co_return co_await SendMessage(context, "seed", std::to_string(context.seed));
}

Task<Status> CollectOtherParts(RunContext& context) {
  if (context.options.part_count == 1) co_return {};
  context.StartStep("finished parts");
  for (uint32_t index = 1; index < context.options.part_count; ++index) {
    CO_ASSIGN_OR_RETURN(const std::string text, co_await ReceiveMessage(context, "result", index));
    CO_ASSIGN_OR_RETURN(const PartResult result, ParsePartResult(text));
    context.result.Merge(result);
  }
  co_return co_await context.backend.RunJob(
      0, [&](FileSystem& file_system) { return RemoveExchangeDirectory(context, file_system); });
}

Task<Status> JoinFirstPart(RunContext& context) {
  context.StartStep("waiting for part 0");
  CO_RETURN_IF_ERROR(co_await SendMessage(context, "ready", FormatCommonOptions(context.options)));
  CO_ASSIGN_OR_RETURN(const std::string seed, co_await ReceiveMessage(context, "seed", 0));
  if (absl::SimpleAtoi(seed, &context.seed)) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "part 0 sent the malformed seed {:?}", seed);
}

Task<Status> ReportToFirstPart(RunContext& context) {
  return SendMessage(context, "result", SerializePartResult(context.result));
}

}  // namespace epochfs::bench
