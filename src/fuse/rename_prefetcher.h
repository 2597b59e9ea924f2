#pragma once

#include <string>
#include <string_view>

#include "client/client.h"

namespace epochfs::fuse {

// Programs publish a file by renaming NAME.tmp or NAME.part to NAME, and the kernel looks NAME up
// while it holds the directory's lock. After such a rename, this class looks NAME up as soon as a
// file with the same suffix is created, so that a grant answers the kernel's lookup.
class RenamePrefetcher {
 public:
  explicit RenamePrefetcher(Client& client) : client_(client) {}

  // Call it for a rename within one directory.
  void RecordRename(std::string_view name, std::string_view new_name) {
    suffix_ = name.starts_with(new_name) ? name.substr(new_name.size()) : "";
  }

  void RecordCreate(const Credentials& caller, InodeId parent, std::string_view name) {
    if (suffix_.empty() || name == suffix_ || !name.ends_with(suffix_)) return;
    name.remove_suffix(suffix_.size());
    lookups_.Spawn(LookUpName(caller, parent, std::string(name)));
  }

 private:
  Task<> LookUpName(Credentials caller, InodeId parent, std::string name) {
    std::ignore = co_await client_.Lookup(caller, parent, name);
  }

  Client& client_;
  std::string suffix_;
  TaskScope lookups_;
};

}  // namespace epochfs::fuse
