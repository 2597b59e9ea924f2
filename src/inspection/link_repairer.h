#pragma once

#include <functional>
#include <set>

#include "inspection/inode_source.h"

namespace epochfs {

class Client;

// Makes `inode_ids`, the FsckReport::mislinked_inodes of a check, agree with their entries, and
// links those without a name into /lost+found. Clients may keep running, because the shards check
// each change again. Passes every change, and the failure of a single one, to `print_line`.
Task<Status> RepairLinks(InodeSource& source, const RpcClient& rpc, Client& client,
                         const std::set<InodeId>& inode_ids,
                         std::function<void(const std::string&)> print_line);

}  // namespace epochfs
