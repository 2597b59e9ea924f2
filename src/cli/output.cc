#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace epochfs {

void PrintJson(const nlohmann::ordered_json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
}

void PrintTable(const Table& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column)
      widths[column] = std::max(widths[column], row.at(column).size());
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < widths.size(); ++column)
      line += fmt::format("{:<{}}  ", row[column], widths[column]);
    std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

Status FlushStandardOutput() {
  if (std::fflush(stdout) != 0) return MakeSystemError(errno, "write to standard output");
  return {};
}

}  // namespace epochfs
