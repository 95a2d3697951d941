#include "registry/drainers.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/ids.h"
#include "registry/keys.h"
#include "registry/validation.h"

namespace caravan {
namespace {

constexpr std::chrono::seconds kLongestLease = 10s;

using Conditions = std::vector<Condition>;

Condition absent(const std::string& key) { return Condition::absent(KeyRange::only(key)); }

// It goes with the lease, and holds its drainer's name.
std::string holder_key(LeaseId lease) { return fmt::format("/caravan-leases/{}", raw(lease)); }

// Each method gives the conditions on which the write may be made.
class Judge {
 public:
  Judge(Store& store, const Principal& drainer, const Write& write)
      : store_(store), drainer_(drainer), write_(write) {}

  Result<Conditions> verdict() const {
    const std::string& key = write_.key;
    const std::vector<std::string> parts = absl::StrSplit(key, '/');
    if (parts.size() < 4 || !write_.value) return denial();
    const std::string& subject = parts[3];  // As in /caravan/hosts/SUBJECT/cordoned.
    const std::string& last = parts.back();
    if (key == keys::placing(last) || key == keys::proviso("turn/" + last)) return turn(last);
    if (write_.lease != LeaseId::kNone) return denial();
    if (key == keys::cordoned(subject)) return cordon(subject);
    if (key == keys::events() + last) return event();
    if (key == keys::outcome(subject) && write_.value == keys::kAbort && is_no_round(subject))
      return Conditions{Condition::absent(KeyRange::under(keys::migration(subject)))};
    if (key == keys::final_status(subject) && is_own_refusal(subject)) return refusal(subject);
    if (key == keys::claim(subject, last)) return refusal(last);
    return denial();
  }

 private:
  static bool is_no_round(const std::string& id) {
    return check_name("migration", id).ok() && id.find('.') == std::string::npos;
  }

  Status denial() const { return needs_an_operator(drainer_); }

  Result<Conditions> turn(const std::string& host) const {
    ASSIGN_OR_RETURN(const bool own, is_drainers_lease(store_, drainer_, write_.lease));
    if (!own) return denial();
    return Conditions{absent(keys::placing(host))};
  }

  Result<Conditions> cordon(const std::string& host) const {
    const KeyRange order = KeyRange::only(write_.key);
    const KeyRange hold = KeyRange::only(keys::held(host));
    const KeyRange record = KeyRange::only(keys::host_record(host));
    ASSIGN_OR_RETURN(const Snapshot found, store_.read({order, hold, record}));
    const Conditions unchanged = {Condition::not_written_since(order, found.revision),
                                  Condition::not_written_since(hold, found.revision)};
    const auto author = [](const std::string& text) { return text.substr(0, text.find('\n')); };
    const std::string own = keys::kBy + drainer_.name;
    const std::string before = found.value_of(write_.key);
    if (!found.has(record.begin)) return denial();
    if (found.has(write_.key, *write_.value)) return unchanged;
    if (before.starts_with(keys::kBy) && author(before) != own) {
      return error(Code::kPermissionDenied, "{} was cordoned {}, and {} can change only its own",
                   host, printable(author(before)), describe(drainer_));
    }
    const bool lifts = write_.value == keys::kNo && !found.has(hold.begin);
    if (lifts || author(*write_.value) == own) return unchanged;
    return denial();
  }

  Result<Conditions> event() const {
    const Result<api::Event> event = decode<api::Event>(write_.key, *write_.value);
    if (!event.ok() || event->who() != drainer_.name) return denial();
    return Conditions{absent(write_.key)};
  }

  bool is_own_refusal(const std::string& id) const {
    api::Migration status;
    return status.ParseFromString(*write_.value) && status.id() == id &&
           status.state() == api::Migration::REFUSED && status.started_by() == drainer_.name;
  }

  // Of a migration that no host has opened, and none can commit.
  Result<Conditions> refusal(const std::string& id) const {
    if (!is_no_round(id)) return denial();
    return Conditions{absent(keys::migration_record(id)), absent(keys::final_status(id)),
                      Condition::equals(keys::outcome(id), keys::kAbort)};
  }

  Store& store_;
  const Principal& drainer_;
  const Write& write_;
};

}  // namespace

Result<Transaction> confine_to_drainer(Store& store, const Principal& drainer,
                                       Transaction transaction) {
  if (std::ranges::any_of(transaction.parts, &Transaction::has_writes) ||
      transaction.writes.size() > Transaction::kMaxOperations)
    return needs_an_operator(drainer);
  for (const Write& write : transaction.writes) {
    ASSIGN_OR_RETURN(const Conditions more, Judge(store, drainer, write).verdict());
    transaction.conditions.insert(transaction.conditions.end(), more.begin(), more.end());
  }
  return transaction;
}

Result<LeaseId> grant_drainers_lease(Store& store, const Principal& drainer,
                                     std::chrono::seconds ttl) {
  if (ttl > kLongestLease) return needs_an_operator(drainer);
  ASSIGN_OR_RETURN(const LeaseId lease, store.grant_lease(ttl));
  RETURN_IF_ERROR(store.transact({.writes = {{holder_key(lease), drainer.name, lease}}}).status());
  return lease;
}

Result<bool> is_drainers_lease(Store& store, const Principal& drainer, LeaseId lease) {
  ASSIGN_OR_RETURN(const Snapshot found, store.read({KeyRange::only(holder_key(lease))}));
  return found.has(holder_key(lease), drainer.name);
}

}  // namespace caravan
