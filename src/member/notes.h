#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <set>
#include <string>

#include "base/mutex.h"
#include "registry/recovery/stamps.h"
#include "security/credentials.h"

namespace caravan::member {

// What a member keeps beside etcd's data, and gives back to a registry that has lost it: the list
// of revoked certificates, and the names of the hosts that have registered through it. Thread-safe.
class Notes {
 public:
  // The keyring takes the noted revocations at once.
  Notes(const std::filesystem::path& folder, Store& store, Security security);

  // Before each call. The first that succeeds opens the generation.
  Status open(const std::function<Result<MemberStart>()>& describe_start);
  void note_host(const std::string& host);
  bool has_hosts_to_give_back();
  // Now and then, since a member that nobody calls hears of no revocation.
  Status tend();

 private:
  Status await_forgotten_hosts() REQUIRES(mutex_);
  Status keep_revocations() REQUIRES(mutex_);

  const std::filesystem::path hosts_file_;
  const std::filesystem::path revocations_file_;
  Store& store_;
  const Security security_;
  std::atomic<bool> open_ = false;
  std::atomic<size_t> revocations_seen_ = 0;

  Mutex mutex_;
  std::set<std::string> hosts_ GUARDED_BY(mutex_);
  std::string whole_in_etcd_ GUARDED_BY(mutex_);  // Its list, when that last lacked nothing.
  size_t revocations_kept_ GUARDED_BY(mutex_) = 0;
};

}  // namespace caravan::member
