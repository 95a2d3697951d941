#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "registry/store/store.h"

namespace caravan {

struct Change {
  Revision revision;
  Write write;
};

// Every key of a store, at each revision of a stretch that ends with the latest. Not thread-safe.
class KeyHistory {
 public:
  // `keys` are all that exist at `revision`, in order, each with its latest write.
  KeyHistory(Revision revision, std::vector<Change> keys);

  Revision revision() const { return latest_; }
  void add(Change change);                // In order. Ask nothing in the middle of a revision.
  void forget_before(Revision revision);  // One that it has.

  // What etcd would answer to a transaction that has no writes. Empty if that needs a revision
  // which is not here.
  std::optional<Store::Reply> answer(const Transaction& transaction) const;
  Result<std::vector<Write>> changes(Revision after, Revision until) const;  // As Store's.

 private:
  struct Version {
    Revision written;
    std::optional<Snapshot::Entry> entry;  // Empty once it is erased.
  };
  using Keys = std::map<std::string, absl::InlinedVector<Version, 1>>;  // Oldest first.
  struct Event {
    Revision revision;
    Keys::iterator key;
  };

  template <typename Visit>
  void scan(const KeyRange& range, Revision revision, Visit visit) const;
  bool holds(const Condition& condition) const;
  bool gather(const Transaction& transaction, std::vector<const Read*>& reads) const;

  Keys keys_;
  std::deque<Event> events_;  // Those after `earliest_`.
  Revision earliest_;
  Revision latest_;
};

}  // namespace caravan
