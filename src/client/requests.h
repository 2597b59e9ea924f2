// Constructors for the fields that many metadata requests share.
#pragma once

#include <string_view>

#include "client/client_types.h"

namespace epochfs {

// For a request that needs no permission. `uid` only names the user in the client's load report.
template <typename Request>
Request MakeUserRequest(uint32_t uid) {
  Request request;
  request.mutable_header()->mutable_credentials()->set_uid(uid);
  return request;
}

template <typename Request>
Request MakeInodeRequest(const Credentials& caller, InodeId inode_id) {
  Request request;
  *request.mutable_header()->mutable_credentials() = caller;
  request.set_inode(ToInteger(inode_id));
  return request;
}

template <typename Request>
Request MakeEntryRequest(const Credentials& caller, InodeId parent, std::string_view name) {
  Request request;
  *request.mutable_header()->mutable_credentials() = caller;
  request.set_parent(ToInteger(parent));
  request.set_name(name.data(), name.size());
  return request;
}

template <typename Request>
uint32_t GetUid(const Request& request) {
  return request.header().credentials().uid();
}

}  // namespace epochfs
