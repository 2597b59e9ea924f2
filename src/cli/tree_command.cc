// `epochfs remove-tree` and `epochfs copy-tree`.
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <future>
#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "tree/copy_tree.h"
#include "tree/remove_tree.h"

namespace epochfs {
namespace {

using std::chrono::seconds;

struct TreeArguments {
  std::string path;
  std::optional<std::string> destination_path;  // None for a removal.
  uint32_t thread_count = 64;
  bool is_json = false;
};

std::string FormatProgress(const tree::Progress& progress, bool is_copy, double elapsed_seconds) {
  const uint64_t entry_count = progress.entry_count;
  const uint64_t unchanged_count = progress.unchanged_count;
  std::string text = fmt::format("{} {} entries", is_copy ? "Copied" : "Removed",
                                 entry_count - std::min(entry_count, unchanged_count));
  if (is_copy) text += fmt::format(" and {}", FormatSize(progress.byte_count));
  text += fmt::format(" in {:.1f} s", elapsed_seconds);
  if (unchanged_count > 0) text += fmt::format("; {} were up to date", unchanged_count);
  if (progress.error_count > 0) text += fmt::format("; {} failed", progress.error_count.load());
  return text;
}

Status RunTreeCommand(const TreeArguments& arguments) {
  rlimit descriptor_limit = {};  // A low limit makes the walk open directories repeatedly.
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  umask(0);

  // A terminal has one status line. A log gets a line at intervals that double up to a minute.
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const std::string_view erase_line = is_terminal ? "\r\033[K" : "";
  const bool is_copy = arguments.destination_path.has_value();
  tree::Progress progress{.report_error = [erase_line](const std::string& message) {
    fmt::print(stderr, "{}{}\n", erase_line, message);
  }};
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_seconds = [start_time] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  std::future<Status> outcome = std::async(std::launch::async, [&] {
    return is_copy ? tree::CopyTree(arguments.path, *arguments.destination_path,
                                    arguments.thread_count, progress)
                   : tree::RemoveTree(arguments.path, arguments.thread_count, progress);
  });
  for (seconds interval(1); outcome.wait_for(interval) != std::future_status::ready;) {
    fmt::print(stderr, "{}{}{}", erase_line,
               FormatProgress(progress, is_copy, get_elapsed_seconds()), is_terminal ? "" : "\n");
    if (!is_terminal) interval = std::min(interval * 2, seconds(60));
  }
  fmt::print(stderr, "{}", erase_line);
  RETURN_IF_ERROR(outcome.get());

  if (arguments.is_json) {
    PrintJson({{"entry_count", progress.entry_count.load()},
               {"unchanged_count", progress.unchanged_count.load()},
               {"byte_count", progress.byte_count.load()},
               {"error_count", progress.error_count.load()},
               {"seconds", get_elapsed_seconds()}});
  } else {
    fmt::print("{}\n", FormatProgress(progress, is_copy, get_elapsed_seconds()));
  }
  if (progress.error_count == 0) return {};
  return MakeError(ErrorCode::kIo,
                   "the {} is incomplete; repeat the command after correcting the errors above",
                   is_copy ? "copy" : "removal");
}

TreeArguments& SetTreeHandler(Command command) {
  TreeArguments& arguments = command.SetHandler(RunTreeCommand);
  command.AddOption("--threads", &arguments.thread_count, "How many calls to make at once")
      .SetRange(1, 1024);
  command.AddJsonFlag(&arguments.is_json);
  return arguments;
}

}  // namespace

void AddTreeCommands(Command root) {
  Command copy = root.AddCommand("copy-tree", "Copy a tree in parallel, or resume such a copy",
                                 "epochfs copy-tree /old/genomics /mnt/lab/groups/genomics/data");
  TreeArguments& copy_arguments = SetTreeHandler(copy);
  copy.AddOption("SOURCE", &copy_arguments.path, "A path on this host").SetRequired();
  copy.AddOption("DESTINATION", &copy_arguments.destination_path.emplace(),
                 "The path of the copy itself, on this host")
      .SetRequired();

  Command remove = root.AddCommand("remove-tree", "Remove a tree in parallel",
                                   "epochfs remove-tree /mnt/lab/scratch/run-17");
  remove.AddOption("PATH", &SetTreeHandler(remove).path, "A path on this host").SetRequired();
}

}  // namespace epochfs
