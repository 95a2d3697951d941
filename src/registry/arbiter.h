#pragma once

// The arbiter of one local move: a registry that knows two hosts and one migration.
//
// It runs the registry's own code on keys in memory, so it decides just as etcd would, and has them
// kept before any answer shows them. One without keys has forgotten the migration. It says so, and
// never `abort`.

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "proto/calls.pb.h"
#include "registry/memory_store.h"

namespace caravan {

// Thread-safe.
class Arbiter {
 public:
  using Keys = std::map<std::string, std::string>;
  using Keep = std::function<Status(const Keys&)>;  // Durably.

  // Each end counts its agents from this, and an agent's first call shuts the earlier ones out.
  static constexpr uint64_t kFirstIncarnation = 1;

  // Those with which `move` can be opened.
  static Keys keys_for(const records::Migration& move, const std::string& source_address,
                       const std::string& destination_address);

  Arbiter() : Arbiter({}, [](const Keys&) { return ok(); }) {}
  Arbiter(const Keys& keys, Keep keep);

  // UNAVAILABLE if the keys cannot be kept. The call may take effect all the same.
  Result<calls::Answer> answer(const std::string& caller, calls::Request request);

 private:
  Status meet(const std::string& host, uint64_t incarnation) REQUIRES(mutex_);
  Status keep_changes() REQUIRES(mutex_);

  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  const Keep keep_;
  Mutex mutex_;
  Revision kept_ GUARDED_BY(mutex_) = Revision::kNone;
};

}  // namespace caravan
