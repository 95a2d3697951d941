#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/mutex.h"
#include "base/status.h"
#include "proto/calls.pb.h"

namespace caravan {

records::Peer peer_of(const records::Host& host);

// A host's side of stamps.h. It stamps each request, and rejoins a registry that asks for it, so
// that the agent goes on as the same incarnation. Thread-safe.
class Membership {
 public:
  // Gets a request answered by some member, perhaps more than once, or fails with UNAVAILABLE.
  using Channel = std::function<Result<calls::Answer>(const calls::Request&)>;
  struct Hooks {
    std::function<void()> memo_changed = [] {};
    std::function<std::string()> revocations = [] { return ""; };  // To hand back, in PEM.
  };

  explicit Membership(Channel channel) : channel_(std::move(channel)) {}

  // Before any call: what the host's last agent kept.
  void take_over(records::Memo memo, Hooks hooks);
  records::Memo memo() const;
  uint64_t losses() const;  // How often this agent has had to leave one generation for another.
  uint64_t answered_syncs() const;
  void note_hook(const std::string& roll, bool running);
  void note_lost(const std::set<uint64_t>& uids);

  // With `seen`, the request rests on what was read at that revision. If the host has had to
  // rejoin, the answer says only that the request was overtaken.
  Result<calls::Answer> send(calls::Request request, std::optional<int64_t> seen);

 private:
  Result<calls::Answer> rejoin(const calls::Request& refused);
  bool take(const calls::Request& request, const calls::Answer& answer) REQUIRES(mutex_);

  const Channel channel_;
  Hooks hooks_;
  mutable Mutex mutex_;
  records::Memo memo_ GUARDED_BY(mutex_);
  std::string roster_ GUARDED_BY(mutex_);     // The edition that its neighbours are of.
  records::Host record_ GUARDED_BY(mutex_);   // As it has registered.
  int syncs_to_pass_ GUARDED_BY(mutex_) = 0;  // Before it asks for them again.
  int64_t seen_ GUARDED_BY(mutex_) = 0;       // The latest revision in any answer.
  uint64_t losses_ GUARDED_BY(mutex_) = 0;
  uint64_t answered_syncs_ GUARDED_BY(mutex_) = 0;
  bool replaced_ GUARDED_BY(mutex_) = false;
};

}  // namespace caravan
