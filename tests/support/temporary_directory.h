#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/log.h"

namespace epochfs {

// A new directory that is removed, with its content, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { CHECK(mkdtemp(path_.data()) != nullptr, "path={}", path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& path() const { return path_; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "epochfs-test-XXXXXX";
};

}  // namespace epochfs
