#include "config/toml_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <deque>
#include <set>
#include <sstream>

#include "base/size.h"
#include "base/text_file.h"

namespace epochfs {
namespace {

struct Diagnostic {
  uint32_t line;
  std::string message;
};

struct Document;

}  // namespace

struct TomlTable::State {
  Document* document;
  const toml::table* table;
  std::set<std::string, std::less<>> requested_keys;
};

namespace {

constexpr size_t kMaxNameLength = 128;

struct Document {
  std::deque<TomlTable::State> tables;
  std::optional<Diagnostic> first_invalid_value;
  // Reported last, because a mistyped key is also a missing key.
  std::optional<Diagnostic> first_missing_key;
};

const toml::node* FindValue(TomlTable::State& state, std::string_view key, bool has_fallback) {
  state.requested_keys.emplace(key);
  const toml::node* const value = state.table->get(key);
  if (value == nullptr && !has_fallback) TomlTable(&state).ReportError(key, "the key is required");
  return value;
}

std::optional<Diagnostic> FindUnknownKey(const Document& document) {
  for (const TomlTable::State& state : document.tables) {
    for (const auto& [key, value] : *state.table) {
      if (state.requested_keys.contains(key.str())) continue;
      return Diagnostic{key.source().begin.line,
                        fmt::format("unknown key {:?}; expected one of: {}", key.str(),
                                    fmt::join(state.requested_keys, ", "))};
    }
  }
  return std::nullopt;
}

std::string FormatValue(const toml::node& value) {
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

bool IsValidAddress(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index == std::string::npos) return false;
  const std::string port_text = address.substr(colon_index + 1);
  uint32_t port = 0;
  return IsValidName(address.substr(0, colon_index)) &&
         std::ranges::all_of(port_text, absl::ascii_isdigit) &&
         absl::SimpleAtoi(port_text, &port) && port > 0 && port <= UINT16_MAX;
}

}  // namespace

bool IsValidName(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameLength && absl::ascii_isalnum(text.front()) &&
         std::ranges::all_of(text, [](char character) {
           return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
         });
}

std::string TomlTable::GetString(std::string_view key, const std::optional<std::string>& fallback) {
  const toml::node* const value = FindValue(*state_, key, fallback.has_value());
  if (value == nullptr) return fallback.value_or("");
  std::string text = value->value_exact<std::string>().value_or("");
  if (text.empty() || text.contains('\0')) {
    ReportError(key, "expected a non-empty string without NUL characters");
  }
  return text;
}

std::string TomlTable::GetName(std::string_view key, const std::optional<std::string>& fallback) {
  std::string name = GetString(key, fallback);
  if (name != fallback && !IsValidName(name)) {
    ReportError(key, fmt::format("expected at most {} letters, digits, '.', '_' or '-', got {:?}",
                                 kMaxNameLength, name));
  }
  return name;
}

std::string TomlTable::GetPath(std::string_view key, const std::optional<std::string>& fallback) {
  std::string path = GetString(key, fallback);
  if (path != fallback && path.starts_with('~')) {
    ReportError(key, fmt::format("`~` is not expanded in {:?}; write an absolute path, or {:?} for "
                                 "a directory of that name",
                                 path, "./" + path));
  }
  return path;
}

std::string TomlTable::GetChoice(std::string_view key, std::span<const std::string_view> choices,
                                 const std::optional<std::string>& fallback) {
  std::string choice = GetString(key, fallback);
  if (choice != fallback && std::ranges::count(choices, choice) == 0) {
    ReportError(key, fmt::format("expected one of {}, got {:?}", fmt::join(choices, ", "), choice));
  }
  return choice;
}

std::string TomlTable::GetAddress(std::string_view key,
                                  const std::optional<std::string>& fallback) {
  std::string address = GetString(key, fallback);
  if (address != fallback && !IsValidAddress(address)) {
    ReportError(key, fmt::format("expected \"host:port\", got {:?}", address));
  }
  return address;
}

bool TomlTable::GetBoolean(std::string_view key, bool fallback) {
  const toml::node* const value = FindValue(*state_, key, /*has_fallback=*/true);
  if (value == nullptr) return fallback;
  const std::optional<bool> boolean = value->value_exact<bool>();
  if (!boolean) ReportError(key, "expected true or false, got " + FormatValue(*value));
  return boolean.value_or(fallback);
}

uint32_t TomlTable::GetInteger(std::string_view key, uint32_t minimum, uint32_t maximum,
                               std::optional<uint32_t> fallback) {
  const toml::node* const value = FindValue(*state_, key, fallback.has_value());
  if (value == nullptr) return fallback.value_or(minimum);
  const std::optional<int64_t> number = value->value_exact<int64_t>();
  if (number && *number >= minimum && *number <= maximum) return static_cast<uint32_t>(*number);
  ReportError(key, fmt::format("expected an integer from {} to {}, got {}", minimum, maximum,
                               FormatValue(*value)));
  return minimum;
}

uint64_t TomlTable::GetSize(std::string_view key, uint64_t minimum,
                            std::optional<uint64_t> fallback) {
  const toml::node* const value = FindValue(*state_, key, fallback.has_value());
  if (value == nullptr) return fallback.value_or(minimum);
  const std::optional<int64_t> number = value->value_exact<int64_t>();
  const Result<uint64_t> size = ParseSize(number ? std::to_string(*number) : GetString(key));
  if (!size) {
    ReportError(key, size.error().message);
  } else if (*size < minimum) {
    ReportError(key, fmt::format("expected at least {}, got {}", FormatExactSize(minimum),
                                 FormatExactSize(*size)));
  }
  return size.value_or(minimum);
}

std::vector<TomlTable> TomlTable::GetTables(std::string_view key) {
  const toml::node* const value = FindValue(*state_, key, /*has_fallback=*/true);
  if (value == nullptr) return {};
  if (!value->is_array_of_tables()) {
    ReportError(key, fmt::format("expected [[{}]] tables", key));
    return {};
  }
  std::vector<TomlTable> tables;
  for (const toml::node& element : *value->as_array()) {
    tables.emplace_back(&state_->document->tables.emplace_back(
        State{.document = state_->document, .table = element.as_table()}));
  }
  return tables;
}

void TomlTable::ReportError(std::string_view key, std::string_view message) {
  const toml::node* const value = state_->table->get(key);
  std::optional<Diagnostic>& first = value != nullptr ? state_->document->first_invalid_value
                                                      : state_->document->first_missing_key;
  if (first) return;
  const toml::node* const source = value != nullptr ? value : state_->table;
  first = {std::max(source->source().begin.line, 1U), fmt::format("{}: {}", key, message)};
}

Status ReadTomlFile(const std::string& path, const std::function<void(TomlTable)>& read_root) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                     error.description());
  }
  Document document;
  document.tables.push_back({.document = &document, .table = &root});
  read_root(TomlTable(&document.tables.back()));
  for (const std::optional<Diagnostic>& diagnostic :
       {document.first_invalid_value, FindUnknownKey(document), document.first_missing_key}) {
    if (!diagnostic) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", path, diagnostic->line,
                     diagnostic->message);
  }
  return {};
}

std::string QuoteTomlString(std::string_view text) {
  return FormatValue(toml::value<std::string>(text));
}

}  // namespace epochfs
