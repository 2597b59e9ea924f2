// Prints a command's result on standard output.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/result.h"

namespace epochfs {

// Bytes that are not UTF-8 become U+FFFD, and "<key>_base64" has that member's exact value.
void PrintJson(const nlohmann::ordered_json& value);

// The first row is the header. Control characters are printed as '?'.
using Table = std::vector<std::vector<std::string>>;
void PrintTable(const Table& rows);

Status FlushStandardOutput();

}  // namespace epochfs
