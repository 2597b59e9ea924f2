#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/utf8.h"

namespace epochfs {
namespace {

// Gives each member that is not UTF-8 a second member, "<key>_base64".
void AddBase64Members(nlohmann::ordered_json& value) {
  if (!value.is_structured()) return;
  nlohmann::ordered_json members = nlohmann::ordered_json::object();
  for (auto&& item : value.items()) {
    AddBase64Members(item.value());
    const auto* text = item.value().get_ptr<const std::string*>();
    if (text != nullptr && !IsValidUtf8(*text))
      members[item.key() + "_base64"] = absl::Base64Escape(*text);
  }
  if (value.is_object()) value.update(members);
}

}  // namespace

void PrintJson(const nlohmann::ordered_json& value) {
  nlohmann::ordered_json output = value;
  AddBase64Members(output);
  fmt::print("{}\n", output.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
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
