#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {

inline const Credentials& GetRootCredentials() { return Credentials::default_instance(); }

// Reads each thread's supplementary groups and user namespace once a second. An outdated entry
// grants nothing, because the kernel checks permissions too.
class CredentialCache {
 public:
  using Key = std::tuple<pid_t, uid_t, gid_t>;

  explicit CredentialCache(CallerInspector& inspector) : inspector_(inspector) {}

  Credentials GetCredentials(const Key& key, TimePoint now) {
    const auto [thread_id, uid, gid] = key;
    Credentials credentials;
    if (uid != 0) {
      if (now >= expiry_time_) {
        credentials_by_caller_.clear();
        expiry_time_ = now + 1s;
      }
      const auto [entry, is_new] = credentials_by_caller_.try_emplace(key);
      if (is_new) entry->second = inspector_.ReadGroupsAndIdMaps(thread_id, uid);
      credentials = entry->second;
    }
    credentials.set_uid(uid);
    credentials.set_gid(gid);
    return credentials;
  }
  void ExpireEntry(const Key& key) { credentials_by_caller_.erase(key); }

 private:
  CallerInspector& inspector_;
  absl::flat_hash_map<Key, Credentials> credentials_by_caller_;
  TimePoint expiry_time_;
};

}  // namespace epochfs::fuse
