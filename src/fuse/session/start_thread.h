#pragma once

#include <system_error>
#include <thread>

#include "base/result.h"

namespace epochfs::fuse {

// Fails at a limit on tasks or memory, where the constructor of a thread throws.
template <typename Function>
Result<std::jthread> StartThread(Function function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error& error) {
    return MakeSystemError(error.code().value(), "start a thread");
  }
}

}  // namespace epochfs::fuse
