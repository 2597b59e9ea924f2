#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs {

// A process that moves to the background once it has started, so that the command's caller still
// sees startup errors and their exit code.
class Daemon {
 public:
  // Returns only in the child. The parent exits with 0 at Detach, or with 1 if the child ends
  // first. No other thread may exist.
  static Result<Daemon> Fork(const std::string& log_path);

  // Leaves the terminal and the working directory, and appends further output to `log_path`.
  void Detach();

 private:
  FileDescriptor log_file_;
  FileDescriptor ready_pipe_;
};

}  // namespace epochfs
