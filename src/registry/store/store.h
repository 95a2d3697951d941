#pragma once

// What the registry needs of etcd: transactions over sorted keys, and leases.

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace caravan {

// Counts the transactions that have changed a store.
enum class Revision : int64_t { kNone };
enum class LeaseId : int64_t { kNone };

// The keys from `begin` up to, but without, `end`.
struct KeyRange {
  static KeyRange only(const std::string& key) { return between(key, key); }
  static KeyRange between(const std::string& first, const std::string& last) {
    return {first, last + '\0'};
  }
  static KeyRange under(const std::string& prefix) { return {prefix, prefix + '\xff'}; }

  // To etcd an end of "\0" means no end, so a range that runs backwards is never covered.
  bool covers(const KeyRange& other) const {
    return begin <= other.begin && other.begin <= other.end && other.end <= end;
  }

  std::string begin;
  std::string end;
};

// Keys as they were at one revision.
struct Snapshot {
  struct Entry {
    std::string value;
    LeaseId lease = LeaseId::kNone;
  };

  const Entry* find(const std::string& key) const;
  std::string value_of(const std::string& key) const;  // Empty if it is absent.
  bool has(const std::string& key) const { return entries.contains(key); }
  bool has(const std::string& key, const std::string& value) const;
  auto within(const KeyRange& range) const {
    return std::ranges::subrange(entries.lower_bound(range.begin), entries.lower_bound(range.end));
  }

  Revision revision = Revision::kNone;
  std::map<std::string, Entry> entries;
};

struct Condition {
  static Condition equals(const std::string& key, std::string value) {
    return {KeyRange::only(key), std::move(value)};
  }
  // No key that is in the range now was written after `revision`. Erasing goes unnoticed.
  static Condition not_written_since(KeyRange range, Revision revision) {
    return {std::move(range), std::nullopt, revision};
  }
  static Condition absent(KeyRange range) {
    return not_written_since(std::move(range), Revision::kNone);
  }

  KeyRange range;
  std::optional<std::string> value;
  Revision revision = Revision::kNone;
};

struct Write {
  static Write erase(std::string key) { return {std::move(key), std::nullopt}; }

  std::string key;
  std::optional<std::string> value;
  LeaseId lease = LeaseId::kNone;  // The key goes when its lease ends.
};

struct Read {
  KeyRange range;
  size_t limit = 0;                     // 0 is none.
  Revision revision = Revision::kNone;  // kNone is the latest.
};

// Some of the hosts, by all of these. listing.h has the use of it.
struct HostPick {
  std::map<std::string, std::string> labels;
  std::string neighbours_of;  // Those of that host's site, or all if it has none.
  size_t limit = 0;           // The first so many by name. 0 is all.
};

// All of this happens at one revision. Every condition, of the parts too, is judged before anything
// is written, and a key that is given a value may not be written again.
struct Transaction {
  // etcd's limit. It counts the longer of conditions and operations, in which a part is one, and a
  // part may hold only as many as its parent leaves over.
  static constexpr size_t kMaxOperations = 128;

  // Nests small parts so that 2,000 fit, beside up to 90 conditions.
  void add_parts(std::vector<Transaction> many);
  bool has_writes() const;  // In any part.

  std::vector<Condition> conditions;
  std::vector<Write> writes;       // Only if the conditions hold.
  std::vector<Transaction> parts;  // Likewise, each under further conditions of its own.
  std::vector<Read> reads;         // In either case, and after the writes.

  // etcd 3.4 can answer a plain read from the past after a pause. This sends one through the
  // replicated log, as any transaction with writes goes.
  bool ordered = false;
  // It is small, and guests may be waiting for it, so it is worth asking several members.
  bool urgent = false;
  // Its caller allows for a second run, so it needs no receipt, which a full etcd would refuse.
  bool repeatable = false;
  // For one read of the hosts' keys, and nothing else. The store may leave out all but those that
  // a HostEntry of these hosts is made of.
  std::optional<HostPick> pick;
};

// Thread-safe. After UNAVAILABLE a transaction may have happened, or may yet. A store may also try
// one more than once, so its conditions must make a second or a late run harmless, and `applied`
// may be false because an earlier run succeeded. receipts.h spares operators' programs that.
class Store {
 public:
  struct Reply : Snapshot {
    bool applied = false;
  };

  virtual ~Store() = default;

  virtual Result<Reply> transact(const Transaction& transaction) = 0;

  virtual Result<LeaseId> grant_lease(std::chrono::seconds ttl) = 0;
  // False if the lease has ended.
  virtual Result<bool> renew_lease(LeaseId lease) = 0;
  virtual Status revoke_lease(LeaseId lease) = 0;

  // What the revisions after one, and up to another, have written, in order. OUT_OF_RANGE if the
  // store cannot tell, as after a compaction or from afar.
  virtual Result<std::vector<Write>> changes(Revision after, Revision until);

  // Each of these reads whole ranges, a page at a time, at one revision. Only `glance` can be
  // stale.
  static constexpr size_t kPageKeys = 2000;
  Result<Snapshot> read(const std::vector<KeyRange>& ranges);
  Result<Snapshot> read_at(Revision revision, const std::vector<KeyRange>& ranges);
  Result<Snapshot> glance(const std::vector<KeyRange>& ranges);

 private:
  Result<Snapshot> read_pages(std::vector<KeyRange> ranges, Revision revision, bool ordered);
};

}  // namespace caravan
