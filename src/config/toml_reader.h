// Typed, validated reading of TOML files. Keeps toml++ out of other source files.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace epochfs {

// Accepts at most 128 letters, digits, '.', '_' and '-', starting with a letter or digit.
bool IsValidName(std::string_view text);

// A handle to one table, valid during ReadTomlFile. A getter without a `fallback` requires its key.
// After an error, a getter returns a placeholder, and ReadTomlFile fails.
class TomlTable {
 public:
  struct State;
  explicit TomlTable(State* state) : state_(state) {}

  // A value in the file must not be empty.
  std::string GetString(std::string_view key, const std::optional<std::string>& fallback = {});
  // A string that does not start with '~', which only a shell expands.
  std::string GetPath(std::string_view key, const std::optional<std::string>& fallback = {});
  // A string that IsValidName accepts.
  std::string GetName(std::string_view key, const std::optional<std::string>& fallback = {});
  // A string that equals one of `choices`.
  std::string GetChoice(std::string_view key, std::span<const std::string_view> choices,
                        const std::optional<std::string>& fallback = {});
  // A "host:port" string.
  std::string GetAddress(std::string_view key, const std::optional<std::string>& fallback = {});
  uint32_t GetInteger(std::string_view key, uint32_t minimum, uint32_t maximum,
                      std::optional<uint32_t> fallback = {});
  bool GetBoolean(std::string_view key, bool fallback);
  // An integer, or a string that ParseSize accepts.
  uint64_t GetSize(std::string_view key, uint64_t minimum, std::optional<uint64_t> fallback = {});
  // The elements of the array of tables [[key]], if any.
  std::vector<TomlTable> GetTables(std::string_view key);

  // Records an error at the line of `key`, or of this table if it has no such key.
  void ReportError(std::string_view key, std::string_view message);

 private:
  State* state_;
};

// Parses `path` and passes its root table to `read_root`. Returns "<path>:<line>: <cause>" for a
// syntax error, an invalid value, a key that `read_root` did not request, or a missing key.
Status ReadTomlFile(const std::string& path, const std::function<void(TomlTable)>& read_root);

// Returns `text` as a TOML string literal.
std::string QuoteTomlString(std::string_view text);

}  // namespace epochfs
