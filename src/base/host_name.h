#pragma once

#include <sys/utsname.h>

#include <string>

namespace epochfs {

inline std::string GetHostName() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

}  // namespace epochfs
